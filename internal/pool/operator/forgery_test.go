package operator

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestLookupIgnoresUnprovedAndUnrelatedOutcomes(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(2)
	p := f.startProcess(kvtest.NewMemory())
	uncertified, unproved := f.certifyOutcomes(0, f.outcomes[0]), f.certifyOutcomes(0, f.outcomes[0])
	uncertified.Checkpoint.Approvals = uncertified.Checkpoint.Approvals[1:]
	unproved.BatchProof[0] ^= 1
	l := &lookup{publicKey: keys[0].record.PublicKey, requiredCount: 1, done: func() {}}
	p.startLookup(l)
	responses := []message.CertifiedOutcomes{uncertified, unproved, f.certifyOutcomes(0, f.outcomes[1]),
		f.certifyOutcomes(0, f.outcomes[0])}
	for index, response := range responses {
		p.handleOutcomeResponse(0, &message.CertifiedOutcomeResponse{QueryID: l.queryID, CertifiedOutcomes: response})
		if l.isComplete() != (index == len(responses)-1) {
			t.Fatalf("isComplete is %t after response %d", l.isComplete(), index)
		}
	}
}

func TestStoredShareMatchesOnlyItsOwnSharing(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(3)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	share := p.readShare(keys[0].record.PublicKey)
	for index, outcome := range f.outcomes { // The second has another curve, and the third other commitments.
		outcome.Descriptor.SessionID = share.SessionID
		if share.matchesOutcome(outcome) != (index == 0) {
			t.Errorf("matchesOutcome is %t for outcome %d", index != 0, index)
		}
	}
	f.outcomes[0].Descriptor.SessionID[0]++
	if share.matchesOutcome(f.outcomes[0]) {
		t.Error("the share matches the outcome of another session ID")
	}
}

func TestShareIsNotConfirmedForAnotherSession(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(2)
	f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	for _, key := range keys {
		f.sendFromReplica(f.leader, &message.ConfirmationRequest{SessionID: key.session.SessionID,
			PublicKey: keys[0].record.PublicKey, Commitments: keys[0].record.Commitments})
	}
	f.loop.Advance(time.Second)
	signed := listReceived[*message.SignedConfirmation](f)
	if len(signed) != 1 || signed[0].SessionID != keys[0].session.SessionID {
		t.Fatalf("the operator signed %v, expected only session %s", signed, keys[0].session.SessionID)
	}
}

func TestAuditNeedsAValidBatchFromTheSecondReplica(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.issueKeys(2)
	f.loop.Advance(time.Second)
	audit := &p.stream.audit
	for _, defect := range []string{"sender", "proof", "none"} {
		audit.sendRequest()
		sender, batch := audit.replica, f.newBatch(*audit.request, 2, nil)
		switch defect {
		case "sender":
			sender = p.stream.replica
		case "proof":
			batch.BatchProof[0] ^= 1
		}
		previous := audit.reportedIndices
		audit.handleBatch(sender, batch)
		if (audit.reportedIndices != previous) != (defect == "none") || (audit.request != nil) != (defect == "sender") {
			t.Fatalf("defect %s: reportedIndices is %v, and request %v", defect, audit.reportedIndices, audit.request)
		}
	}
}

func TestStreamAcceptsABatchOnlyFromItsReplica(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.issueKeys(1)
	for _, offset := range []int{1, 0} {
		p.stream.handleBatch((p.stream.replica+offset)%protocol.RefereeCount, f.newBatch(*p.stream.request, 1, nil))
		if p.stream.isProcessing != (offset == 0) {
			t.Fatalf("isProcessing is %t for replica offset %d", p.stream.isProcessing, offset)
		}
	}
}

func TestConfirmationsOfOneStatementDoNotConfirmAnother(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	ejection := &message.Registration{Membership: message.MembershipEjected}
	for _, statement := range []*message.Registration{ejection, &f.registration} {
		p.queryStatement(f.leader, delivery{message: statement}, statement)
	}
	confirmation := &message.StatementConfirmation{QueryID: p.statements[f.leader][1].query.QueryID}
	for replica := range record.CertificationQuorum {
		p.handleStatementConfirmation(replica, confirmation)
	}
	if p.epochs.registration != f.registration || len(p.statements[f.leader]) != 1 {
		t.Fatalf("the registration is %+v, with %d pending statements", p.epochs.registration, len(p.statements[f.leader]))
	}
}

func TestUnresolvedForkPreventsErasureAndShareDeletion(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(1)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	closing, genesis := new(record.AdvanceClosing), f.cluster.Genesis
	closing.PublicKey, closing.Number = keys[0].record.PublicKey, record.LastClosingStep
	proof := &message.ClosedKeyProof{CertifiedEntry: record.CertifiedEntry{
		Entry: wire.Encode(&record.Record{Body: closing})}}
	proof.Checkpoint = record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(proof.Entry))}
	proof.Checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, proof.Checkpoint.ComputeDigest(genesis.ClusterID),
		record.ErasureQuorum)
	p.erasure.erasableEpoch, p.forks.isUnresolved = 1, true
	p.handleClosedKeyProof(proof)
	p.requireShares(keys...)
	p.forks.isUnresolved = false
	p.handleClosedKeyProof(proof)
	p.requireShares()

	p.epochs.registration.RetiredEpoch = 1
	for _, p.forks.isUnresolved = range []bool{true, false} {
		if erasable := p.epochs.listErasableEpochs(); (len(erasable) == 0) != p.forks.isUnresolved {
			t.Errorf("isUnresolved is %t, and the erasable epochs are %v", p.forks.isUnresolved, erasable)
		}
	}
}

func TestKeyFileOfAnotherOperatorIsNotModified(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	protocoltest.Require(f.keyFile.updateKeys(func(keys *identity.KeyFile) error {
		keys.SigningKey = f.cluster.Operators[1].SigningKey
		return nil
	}))
	p.epochs.updateKeyFile([]uint32{1}, false, true)
	f.loop.Advance(time.Second)
	if p.failure == nil || !slices.Equal(f.keyFile.listEpochs(), []uint32{1}) {
		t.Fatalf("the key file has epochs %v, and the failure is %v", f.keyFile.listEpochs(), p.failure)
	}
}

// A database from before certified checkpoints holds only the size and the root of its pin.
func TestBatchMustExtendAPinWithoutSignatures(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(1)
	p := f.startProcess(kvtest.NewMemory())
	own := f.certifyOutcomes(0).Checkpoint
	f.issueKeys(1)
	batch := f.newBatch(message.OutcomeRequest{PinnedSize: own.Size}, 2, nil)
	for _, root := range []protocol.Digest{own.Root, {1}} {
		_, _, err := p.stream.verifyBatch(0, batch, checkpointPin{Checkpoint: record.Checkpoint{Size: own.Size, Root: root}})
		if (err == nil) != (root == own.Root) {
			t.Errorf("the error for pinned root %s is %v", root, err)
		}
	}
}

func TestRegisteredOperatorTakesRegistrationsOnlyFromTheLeader(t *testing.T) {
	f := newFixture(t)
	f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	for _, replica := range []int{f.leader + 1, f.leader} {
		f.received = nil
		changed := f.registration
		changed.Membership = message.MembershipRetiring
		f.sendFromReplica(replica, &changed)
		f.loop.Advance(time.Second)
		if queries := listReceived[*message.StatementQuery](f); (len(queries) > 0) != (replica == f.leader) {
			t.Errorf("the registration from replica %d caused %d queries", replica, len(queries))
		}
	}
}
