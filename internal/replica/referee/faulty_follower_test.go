package referee_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// faultyFollower sends forged messages as a replica that otherwise follows the protocol.
type faultyFollower struct {
	*refereetest.Cluster
	identityKey signature.PublicKey
	// issued is a key whose unanimous session closed long ago.
	issued *query.Key
	// omitsPossession makes forgeOutcome act as for a key that its dealers did not create.
	omitsPossession bool
}

func runWithFaultyFollower(t *testing.T, runTest func(*faultyFollower)) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.Loop.Advance(10 * time.Minute)
	runTest(&faultyFollower{c, c.Followers[0].GetIdentityKey(), c.GetKey(c.Leader, "vault"), false})
}

func (f *faultyFollower) signAlone(digest protocol.Digest) []protocol.Approval {
	return slices.DeleteFunc(ledgertest.SignAsReplicas(f.Genesis, digest, protocol.RefereeCount),
		func(approval protocol.Approval) bool { return f.Genesis.Referees[approval.Signer].Key != f.identityKey })
}

// signAsQuorum is for control cases, which show that a forgery lacks nothing but signatures.
func (f *faultyFollower) signAsQuorum(digest protocol.Digest) []protocol.Approval {
	return ledgertest.SignAsReplicas(f.Genesis, digest, 3)
}

// interceptStream returns the next stream request of victim, and makes its receiver the faulty replica.
// That equals a successful redirection of the stream.
func (f *faultyFollower) interceptStream(victim signature.PublicKey) (request message.OutcomeRequest) {
	f.Intercept = func(m *refereetest.Message) {
		// An audit has an even StreamID.
		if sent, isRequest := m.Content.(*message.CertifiedOutcomeRequest); isRequest && m.From == victim &&
			sent.StreamID%2 == 1 {
			f.identityKey, request, m.IsDropped = m.To, sent.OutcomeRequest, true
		}
	}
	f.WaitUntil("the operator requests outcomes", time.Minute, func() bool { return request.StreamID != 0 })
	f.Intercept = nil
	return request
}

// sendOutcome sends outcome as the next ledger entry, under a checkpoint with the approvals of signDigest.
func (f *faultyFollower) sendOutcome(
	victim signature.PublicKey, outcome *protocol.Outcome, signDigest func(protocol.Digest) []protocol.Approval,
) {
	request := f.interceptStream(victim)
	view := f.Leader.GetView()
	outcome.LedgerIndex = view.Size

	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indices []int64) (hashes []tlog.Hash, err error) {
		for _, index := range indices {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	appendEntry := func(index uint64, entry []byte) {
		stored = append(stored, protocoltest.Require(tlog.StoredHashes(int64(index), entry, reader))...)
	}
	for index := range view.Size {
		appendEntry(index, protocoltest.Require(view.GetEntry(index)))
	}
	entry := wire.Encode(&record.Record{Body: &record.Issue{SessionID: outcome.Descriptor.SessionID,
		Key: *outcome.Record}})
	appendEntry(view.Size, entry)
	size, pinnedSize := int64(view.Size+1), int64(request.PinnedSize)
	inclusionProof := protocoltest.Require(tlog.ProveRecord(size, size-1, reader))
	slices.Reverse(inclusionProof) // A batch proof lists the subtrees from left to right.
	forged := message.CertifiedOutcomes{
		Checkpoint: record.Checkpoint{Size: view.Size + 1,
			Root: protocol.Digest(protocoltest.Require(tlog.TreeHash(size, reader)))},
		Claims:           [][]byte{wire.Encode(record.NewOutcomeClaim(outcome, entry))},
		BatchProof:       record.NewProof(inclusionProof),
		PinnedRoot:       protocol.Digest(protocoltest.Require(tlog.TreeHash(pinnedSize, reader))),
		ConsistencyProof: record.NewProof(protocoltest.Require(tlog.ProveTree(size, pinnedSize, reader))),
	}
	forged.Checkpoint.Approvals = signDigest(forged.Checkpoint.ComputeDigest(f.Genesis.ClusterID))
	f.SendMessage(f.identityKey, victim,
		&message.CertifiedOutcomeBatch{Request: request, Through: view.Size, CertifiedOutcomes: forged})
	f.Loop.Advance(10 * refereetest.NetworkDelay)
}

// forgeOutcome returns a disputed key of victim and three unadmitted dealers. The victim has a share only if it
// decrypts recovery data of the follower's choice.
func (f *faultyFollower) forgeOutcome(victim protocol.Member) *protocol.Outcome {
	g := group.Ed25519Group
	generator := g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(1))
	descriptor := protocol.Descriptor{ClusterID: f.Genesis.ClusterID, Version: f.Genesis.ProtocolVersion,
		SessionID: protocol.SessionID{1}, Curve: group.Ed25519, Threshold: 3, Members: []protocol.Member{victim}}
	dealerKeys := []*signature.PrivateKey{protocoltest.NewKey("a"), protocoltest.NewKey("b"), protocoltest.NewKey("c")}
	for _, dealerKey := range dealerKeys {
		descriptor.Members = append(descriptor.Members,
			protocol.Member{SigningKey: dealerKey.GetPublicKey(), ExchangeKey: generator.Append(nil)})
	}
	session := protocoltest.Require(protocol.NewSession(&descriptor))
	key := &protocol.KeyRecord{OffsetProof: dealerKeys[0].ProveVRF(nil)}
	var dealings []*protocol.ParsedDealing
	for index, dealerKey := range dealerKeys {
		header := protocol.Header{Dealer: protocol.Index(index + 2), Constant: generator.Append(nil)}
		header.Signature = dealerKey.Sign(session.ComputeHeaderDigest(&header))
		key.Headers = append(key.Headers, header)
		dealings = append(dealings, &protocol.ParsedDealing{Dealing: &protocol.Dealing{Header: header},
			Possession: vss.ProvePossession(g, session.ComputePossessionLabel(header.Dealer), g.NewScalar().SetUint64(1),
				header.Constant)})
	}
	if !f.omitsPossession {
		key.Possession = protocoltest.Require(session.AggregatePossession(dealings))
	}
	// The victim's share equals its ciphertext, the sum of the constants, plus the offset. So every chunk decrypts to 0.
	sum := g.NewScalar().SetUint64(uint64(len(dealerKeys)))
	constant := g.NewPoint().MultiplyBase(g.NewScalar().Add(sum, protocoltest.Require(session.DeriveOffset(key))))
	key.PublicKey, key.Ciphertexts = constant.AppendPublic(nil), slices.Repeat(sum.Append(nil), len(descriptor.Members))
	key.Commitments = group.AppendPoints(nil, []group.Point{constant, generator, g.NewPoint().Negate(generator)})
	receipt := protocol.Receipt{Dealer: 2, Recipients: protocol.NewIndexRange(1),
		PadTags: make([]byte, protocol.PadTagSize)}
	receipt.Signature = dealerKeys[0].Sign(session.ComputeReceiptDigest(&key.Headers[0], &receipt))
	recoveryData := &protocol.RecoveryData{Groups: []protocol.RecoveryDataGroup{{
		Dealers: key.GetQualified(), Recipients: receipt.Recipients, Ciphertexts: make([]byte, group.ScalarSize),
		Points: slices.Concat(slices.Repeat(generator.Append(nil), pve.ChunkCount),
			slices.Repeat(victim.EncryptionKey, pve.ChunkCount)),
	}}}
	key.Dispute = &protocol.DisputeRecord{Receipts: []protocol.Receipt{receipt},
		RecoveryDataDigest: recoveryData.ComputeDigest()}
	return &protocol.Outcome{Descriptor: descriptor, Record: key, RecoveryData: recoveryData}
}

// forgeReshare returns a generation of the issued key in which none of its holders is a member.
func (f *faultyFollower) forgeReshare() *protocol.Outcome {
	dealerKey := protocoltest.NewKey("unadmitted")
	members := []protocol.Member{{SigningKey: dealerKey.GetPublicKey()}}
	descriptor := protocol.Descriptor{Generation: 1, Members: members,
		Previous: &protocol.PreviousGeneration{Members: members}}
	session := &protocol.Session{Descriptor: &descriptor, Context: descriptor.ComputeContext()}
	header := protocol.Header{Dealer: 1}
	header.Signature = dealerKey.Sign(session.ComputeHeaderDigest(&header))
	key := &protocol.KeyRecord{PublicKey: f.issued.Record.PublicKey}
	key.Headers = []protocol.Header{header}
	return &protocol.Outcome{Descriptor: descriptor, Record: key}
}

// queryDecryption reports whether victim reveals that it has decrypted the recovery data of a forged outcome.
func (f *faultyFollower) queryDecryption(
	victim protocol.Member, signDigest func(protocol.Digest) []protocol.Approval,
) bool {
	outcome := f.forgeOutcome(victim)
	f.sendOutcome(victim.SigningKey, outcome, signDigest)
	challenge := &message.PossessionChallenge{Nonce: protocol.Digest{1}, SessionID: outcome.Descriptor.SessionID,
		PublicKey: outcome.Record.PublicKey}
	f.Sent = nil
	// The victim ignores the sender of a refused batch for one minute, so the second challenge follows that.
	for range 2 {
		f.SendMessage(f.identityKey, victim.SigningKey, challenge)
		f.Loop.Advance(70 * time.Second)
	}
	return slices.ContainsFunc(refereetest.ListSent[*message.PossessionProof](f.Cluster),
		func(proof *message.PossessionProof) bool {
			return proof.Nonce == challenge.Nonce && len(proof.Proof) > 0
		})
}

func (f *faultyFollower) requireUnchangedHolders() {
	f.Helper()
	for _, n := range f.Operators {
		if status := n.GetStatus(); status.Membership != "active" || status.ShareCount != 1 ||
			status.RecoveringShareCount+status.LostShareCount > 0 {
			f.Fatalf("the status is %+v, expected an active operator with one share", status)
		}
	}
	if !f.HasEpochs(1) {
		f.Fatal("a key file does not hold exactly epoch 1")
	}
	f.RequireSharing(f.ExportShares(f.issued.Record.PublicKey), f.issued.Record.PublicKey, 0, len(f.Operators))
}

// Otherwise the replicas could present a pinned key's justifications under a descriptor without the pin.
func TestOperatorDecryptsOnlyForAKeyThatTheDescribedSessionCreated(t *testing.T) {
	runWithFaultyFollower(t, func(f *faultyFollower) {
		f.omitsPossession = true
		if f.queryDecryption(f.issued.Descriptor.Members[0], f.signAsQuorum) {
			f.Fatal("the member recovered a share although the dealers proved no possession")
		}
	})
}

// A key extraction needs the justifications of a closed session as ciphertexts, and an operator that reveals whether
// a modified ciphertext decrypts.
func TestFollowerObtainsNeitherJustificationsNorADecryptionOracle(t *testing.T) {
	runWithFaultyFollower(t, func(f *faultyFollower) {
		descriptor := f.issued.Descriptor
		update := &message.DisputeUpdate{Recipients: protocol.NewIndexRange(1), Signed: &protocol.SignedDescriptor{
			Descriptor: *descriptor, Approvals: f.signAlone(protocol.ComputeApprovalDigest(descriptor.ComputeContext()))}}
		// The follower has kept the approval of a dispute that it ran.
		update.Approval = protocoltest.ApproveRunner(f.Genesis, descriptor,
			protocol.FindParty(f.Genesis.Referees, f.identityKey))
		for _, dealer := range descriptor.Members {
			f.SendMessage(f.identityKey, dealer.SigningKey, &message.LeaderAnnouncement{Term: f.Leader.GetLeadership().Term})
			f.SendMessage(f.identityKey, dealer.SigningKey, update)
		}
		f.Loop.Advance(5 * time.Second)
		f.RequireEqual("the number of justifications",
			len(refereetest.ListSent[*message.JustificationSubmission](f.Cluster)), 0)

		for index, victim := range descriptor.Members {
			if f.queryDecryption(victim, f.signAlone) {
				f.Fatalf("member %d decrypted the recovery data of one replica", index+1)
			}
		}
		f.requireUnchangedHolders()
		if !f.queryDecryption(descriptor.Members[0], f.signAsQuorum) {
			f.Fatal("the control case with three signatures yields no proof of possession")
		}
	})
}

func TestFollowerErasesNothingWithAForgedReshareAndRegistration(t *testing.T) {
	runWithFaultyFollower(t, func(f *faultyFollower) {
		reshare := f.forgeReshare()
		for _, holder := range f.Genesis.Operators {
			f.sendOutcome(holder.SigningKey, reshare, f.signAlone)
			// Without the other replicas' reports, the holder follows each false announcement.
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LeaderReport](m) }
			for range 2 {
				f.SendMessage(f.identityKey, holder.SigningKey, &message.LeaderAnnouncement{Term: f.Leader.GetLeadership().Term})
				f.SendMessage(f.identityKey, holder.SigningKey,
					&message.Registration{Membership: message.MembershipRetired, RetiredEpoch: 1})
				f.Loop.Advance(70 * time.Second)
			}
		}
		f.requireUnchangedHolders()
		f.sendOutcome(f.Genesis.Operators[0].SigningKey, reshare, f.signAsQuorum)
		f.RequireEqual("ShareCount in the control case with three signatures", int(f.Operators[0].GetStatus().ShareCount), 0)
	})
}

func TestFollowerCannotCommitItsOwnPublicKey(t *testing.T) {
	runWithFaultyFollower(t, func(f *faultyFollower) {
		g, forged := group.Ed25519Group, *f.issued.Record
		forged.PublicKey = g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(2)).AppendPublic(nil)
		// In the previous release, type 81 held a context and an optional record, which the leader committed.
		response := slices.Concat([]byte{81}, make([]byte, len(protocol.Digest{})), []byte{1}, wire.Encode(&forged))
		if _, err := message.Decode(response); !errors.Is(err, message.ErrUnknownType) {
			f.Fatalf("decoding message type 81 returned %v, expected ErrUnknownType", err)
		}

		approvals, replacedCount := make(map[protocol.SessionID][]protocol.Approval), 0
		f.Intercept = func(m *refereetest.Message) {
			switch content := m.Content.(type) {
			case *message.Assignment:
				descriptor := &content.Signed.Descriptor
				approvals[descriptor.SessionID] = f.signAlone(
					protocol.ComputeVerificationDigest(descriptor.ComputeContext(), f.Genesis.VRFKey, &forged))
				f.SendMessage(f.identityKey, m.From, &message.SessionResult{SessionID: descriptor.SessionID, Record: forged,
					Verifications: approvals[descriptor.SessionID]})
			case *message.KeyVerification:
				if m.From == f.identityKey {
					content.Signature = approvals[content.SessionID][0].Signature
					replacedCount++
				}
			}
		}
		for number := range 2 * len(f.Followers) {
			vaultID := fmt.Sprint("vault-", number)
			f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, vaultID), 5*time.Second))
			f.Loop.Advance(time.Second)
			for _, replica := range f.Replicas {
				key := f.GetKey(replica, vaultID)
				session := protocoltest.Require(protocol.NewSession(key.Descriptor))
				f.RequireSuccess(session.VerifyKeyRecord(key.Record, f.Genesis.VRFKey))
			}
		}
		if replacedCount == 0 {
			f.Fatal("the follower sent no verification, expected at least one")
		}
	})
}
