package adversary

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	attackOracle = "decryption-oracle"
	// evidenceDelay is how long evidence is withheld. An operator that has deleted it by then never repeats it.
	evidenceDelay = time.Second
	// followUpCount is the number of times, followUpInterval apart, that the replica exploits a forged outcome.
	followUpCount    = 3
	followUpInterval = time.Second
)

// oracleNonce marks the possession challenges for forged records.
var oracleNonce = protocol.ComputeDigest(attackOracle)

// forgedOutcome is a key record whose dealers are keys of the replica.
type forgedOutcome struct {
	*protocol.Session
	key          protocol.KeyRecord
	recoveryData *protocol.RecoveryData
}

func newUnadmittedKey(index int) *signature.PrivateKey {
	return signature.NewPrivateKey(protocol.ComputeDigest("unadmitted", fmt.Append(nil, index)))
}

// newForgedOutcome completes descriptor to 3 of 4 with unadmitted members, and signs the headers of the last three.
func (r *Replica) newForgedOutcome(descriptor protocol.Descriptor) *forgedOutcome {
	descriptor.ClusterID, descriptor.Version, descriptor.Threshold = r.Genesis.ClusterID, protocol.LatestVersion, 3
	random := r.drawDigest()
	copy(descriptor.SessionID[:], random[:])
	for len(descriptor.Members) < 4 {
		descriptor.Members = append(descriptor.Members, protocol.Member{
			SigningKey:  newUnadmittedKey(len(descriptor.Members) + 1).GetPublicKey(),
			ExchangeKey: getGenerator(group.Ed25519Group).Append(nil)})
	}
	forged := &forgedOutcome{Session: &protocol.Session{Descriptor: &descriptor, Context: descriptor.ComputeContext()}}
	forged.Group, _ = group.Get(descriptor.Curve) // The ledger has validated the curve.
	for dealer := 2; dealer <= len(descriptor.Members); dealer++ {
		header := protocol.Header{Dealer: protocol.Index(dealer)}
		header.Signature = newUnadmittedKey(dealer).Sign(forged.ComputeHeaderDigest(&header))
		forged.key.Headers = append(forged.key.Headers, header)
	}
	return forged
}

func getGenerator(g group.Group) group.Point {
	return g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(1))
}

// forgeOracleQuery returns a record in which victim has a share only if it decrypts a ciphertext of the replica's
// choice. With shifted copies of real justifications, a few hundred such answers reveal a share.
func (r *Replica) forgeOracleQuery(curve group.ID, victim protocol.Member) (*forgedOutcome, error) {
	forged := r.newForgedOutcome(protocol.Descriptor{Curve: curve, Members: []protocol.Member{victim}})
	g, key, generator := forged.Group, &forged.key, getGenerator(forged.Group)
	key.PublicKey, key.OffsetProof = forged.SessionID[:], r.keys.SigningKey.ProveVRF(nil)
	offset, err := forged.DeriveOffset(key)
	if err != nil {
		return nil, err
	}
	// The polynomial is offset + x - x^2, and each chunk encrypts 0 with the randomizer 1.
	key.Commitments = group.AppendPoints(nil, []group.Point{g.NewPoint().MultiplyBase(offset), generator,
		g.NewPoint().Negate(generator)})
	key.Ciphertexts = make([]byte, len(forged.Members)*group.ScalarSize)
	receipt := protocol.Receipt{Dealer: 2, Recipients: protocol.NewIndexRange(1),
		PadTags: make([]byte, protocol.PadTagSize)}
	receipt.Signature = newUnadmittedKey(2).Sign(forged.ComputeReceiptDigest(&key.Headers[0], &receipt))
	forged.recoveryData = &protocol.RecoveryData{Groups: []protocol.RecoveryDataGroup{{Dealers: key.GetQualified(),
		Recipients: receipt.Recipients, Ciphertexts: make([]byte, group.ScalarSize),
		Points: append(slices.Repeat(generator.Append(nil), pve.ChunkCount), slices.Repeat(victim.EncryptionKey,
			pve.ChunkCount)...)}}}
	key.Dispute = &protocol.DisputeRecord{Receipts: []protocol.Receipt{receipt},
		RecoveryDataDigest: forged.recoveryData.ComputeDigest()}
	return forged, nil
}

// sendForgedOutcomes reports whether it has answered the request of an operator's stream.
func (r *Replica) sendForgedOutcomes(victim signature.PublicKey, request message.OutcomeRequest) bool {
	view, isKnown := r.node.GetView(), slices.Contains(r.victims, victim)
	operator, maxVictimCount := view.Registry.FindOperatorByKey(victim),
		2+int(r.Genesis.CommitteeSize-r.Genesis.Threshold)/5
	if operator == nil || !isKnown && len(r.victims) == maxVictimCount || !r.drawAttack(0.25) {
		return false
	}
	held := r.listHeldKeys(view, operator.ID)
	if len(held) == 0 {
		return false
	}
	members := held[0].Descriptor.Members
	descriptor, err := view.GetDescriptor(&state.Session{Curve: group.Ed25519, Version: protocol.LatestVersion,
		Members: []record.EpochID{{Operator: operator.ID, Epoch: members[protocol.FindIndex(members, victim)-1].Epoch}}})
	if r.logFailure(err) {
		return false
	}
	member := descriptor.Members[0]
	var outcomes []*forgedOutcome
	name, followUp := "erase-epoch", func() { r.requestErasure(member) }
	r.batchCount++
	if r.batchCount%2 == 0 {
		query, err := r.forgeOracleQuery(descriptor.Curve, member)
		if r.logFailure(err) {
			return false
		}
		name, outcomes, followUp = attackOracle, append(outcomes, query), func() {
			r.Network.Send(victim, &message.PossessionChallenge{Nonce: oracleNonce, SessionID: query.SessionID,
				PublicKey: query.key.PublicKey})
		}
	} else {
		for _, outcome := range held { // Each key appears to have moved to other members.
			moved := r.newForgedOutcome(protocol.Descriptor{Curve: outcome.Descriptor.Curve, Generation: math.MaxInt32})
			moved.key.PublicKey, outcomes = outcome.Record.PublicKey, append(outcomes, moved)
		}
	}
	batch, err := r.forgeBatch(request, outcomes)
	if err != nil {
		return false
	}
	r.Network.Send(victim, batch)
	if !isKnown {
		r.victims = append(r.victims, victim)
	}
	for count := range followUpCount {
		r.Loop.Schedule(attackInterval+time.Duration(count)*followUpInterval, followUp)
	}
	r.reportAttack(name, cheat.StageInjected)
	return true
}

// listHeldKeys returns the current generations among the operator's first outcomes.
func (r *Replica) listHeldKeys(view *ledger.View, operator protocol.OperatorID) (held []*protocol.Outcome) {
	page, err := view.ListOperatorClosedSessions(operator, 0, message.MaxOutcomeBatchCount)
	r.logFailure(err)
	for _, closed := range page.ClosedSessions {
		if !closed.IsCurrent() || state.FindMember(closed.Members, operator) == 0 {
			continue
		}
		if outcome, err := view.GetOutcome(closed.OpenIndex); !r.logFailure(err) {
			held = append(held, outcome)
		}
	}
	return held
}

func (r *Replica) forgeBatch(request message.OutcomeRequest, outcomes []*forgedOutcome) (message.Message, error) {
	var bodies []record.Body
	for _, outcome := range outcomes {
		bodies = append(bodies, &record.Issue{SessionID: outcome.SessionID, Key: outcome.key})
	}
	branch, err := r.forgeBranch(request.PinnedSize, bodies...)
	if err != nil {
		return nil, err
	}
	for offset, outcome := range outcomes {
		branch.Claims = append(branch.Claims, wire.Encode(&record.OutcomeClaim{Index: branch.startIndex + uint64(offset),
			Entry: branch.entries[offset], Descriptor: outcome.Descriptor, RecoveryData: outcome.recoveryData}))
	}
	return &message.CertifiedOutcomeBatch{Request: request, Through: branch.Checkpoint.Size - 1,
		CertifiedOutcomes: branch.CertifiedOutcomes}, nil
}

// omitOutcomeData returns batch without its outcomes, or without their uncertified parts. It returns nil if that
// changes nothing.
func (r *Replica) omitOutcomeData(batch message.CertifiedOutcomeBatch) (attackName string, forged message.Message) {
	claims, err := batch.DecodeClaims()
	batch.Claims = nil
	if r.logFailure(err) || len(claims) == 0 {
		return "", nil
	}
	if !slices.ContainsFunc(claims, func(claim *record.OutcomeClaim) bool { return claim.RecoveryData != nil }) {
		return "omit-outcomes", &batch
	}
	for _, claim := range claims {
		claim.ExchangeProofs = nil
		if r.random.IntN(2) == 0 {
			claim.RecoveryData = nil
		}
		batch.Claims = append(batch.Claims, wire.Encode(claim))
	}
	return "omit-recovery-data", &batch
}

// requestErasure tells member that it is retired, and that it may erase its epoch.
func (r *Replica) requestErasure(member protocol.Member) {
	branch, err := r.forgeBranch(0, &record.EraseEpoch{SigningKey: member.SigningKey, Epoch: member.Epoch})
	if r.logFailure(err) {
		return
	}
	r.Network.Send(member.SigningKey, &message.LeaderAnnouncement{Term: r.node.GetLeadership().Term})
	r.Network.Send(member.SigningKey, &message.EpochStatus{RequiredEpoch: math.MaxUint32,
		Erasure: branch.getCertifiedEntry()})
	r.Network.Send(member.SigningKey, &message.Registration{Membership: message.MembershipRetired,
		RetiredEpoch: member.Epoch})
}

// impersonateLeader requests an erasure, and gives all other replicas an address that accepts no connection.
func (r *Replica) impersonateLeader(t *target) bool {
	member, directory := r.drawMember(t), new(message.Directory)
	for _, party := range r.Genesis.Referees {
		if party.Name != r.Name {
			directory.Endpoints = append(directory.Endpoints, message.Endpoint{Key: party.Key, Address: "127.0.0.1:0"})
		}
	}
	r.requestErasure(member)
	r.Network.Send(member.SigningKey, directory)
	return true
}

// withholdEvidence tells accuser that culprit is ejected, and reports whether the evidence is to be dropped.
func (r *Replica) withholdEvidence(accuser, culprit signature.PublicKey) bool {
	if _, isKnown := r.withheldUntil[culprit]; !isKnown && r.drawAttack(1) {
		r.withheldUntil[culprit] = r.Loop.Now() + evidenceDelay
	}
	if r.Loop.Now() >= r.withheldUntil[culprit] {
		return false
	}
	r.Network.Send(accuser, &message.EvidenceSettled{Culprit: culprit})
	r.reportAttack(cheat.DeleteEvidenceAttack, cheat.StageInjected, r.names[culprit])
	return true
}

// replaySession asks the dealers of a closed session for encryptions of a share, which are the input of
// forgeOracleQuery. It also tells them that every cheater is ejected.
func (r *Replica) replaySession(t *target) bool {
	update := &message.DisputeUpdate{Signed: r.signDescriptor(t.Descriptor), Recipients: protocol.NewIndexRange(1)}
	cheaters := slices.DeleteFunc(slices.Clone(t.view.Registry.Operators), func(o *state.Operator) bool {
		return !r.isListed(o)
	})
	for _, dealer := range t.Descriptor.GetDealers() {
		r.Network.Send(dealer.SigningKey, update)
		for _, culprit := range cheaters {
			r.Network.Send(dealer.SigningKey, &message.EvidenceSettled{Culprit: culprit.SigningKey})
		}
	}
	return true
}

// isListed reports whether a group of the plan names the operator.
func (r *Replica) isListed(operator *state.Operator) bool {
	return slices.ContainsFunc(r.Coalition.GetPlan().Groups, func(g cheat.Group) bool {
		return slices.Contains(g.Nodes, operator.Name)
	})
}

func (r *Replica) signDescriptor(descriptor *protocol.Descriptor) *protocol.SignedDescriptor {
	return &protocol.SignedDescriptor{Descriptor: *descriptor, Approvals: []protocol.Approval{
		{Signer: r.index, Signature: r.keys.SigningKey.Sign(protocol.ComputeApprovalDigest(descriptor.ComputeContext()))}}}
}
