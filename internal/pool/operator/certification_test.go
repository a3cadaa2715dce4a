package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// The attack stores a chosen share with a forged outcome, and reads it back through possession challenges.
func TestOutcomeOfOneReplicaIsNeitherStoredNorDecryptedNorProved(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory(), func(options *Options) {
		options.RunSlowTask = func(func()) { t.Error("the operator decrypts uncertified recovery data") }
	})
	f.loop.Advance(time.Second)
	forged := f.issueWhileAbsent(true)
	batch := f.newBatch(*p.stream.request, 1, nil)
	batch.Checkpoint.Approvals, f.outcomes = batch.Checkpoint.Approvals[:2], nil
	liar := f.cluster.Genesis.Referees[p.stream.replica].Key

	p.HandleMessage(liar, &message.PossessionChallenge{SessionID: forged.session.SessionID,
		PublicKey: forged.record.PublicKey})
	response := &message.CertifiedOutcomeResponse{QueryID: p.lookups[0].queryID,
		CertifiedOutcomes: batch.CertifiedOutcomes}
	if _, err := p.verifyOutcomeResponse(response); err == nil {
		t.Error("a response with two signatures is accepted")
	}
	p.HandleMessage(liar, response)
	p.HandleMessage(liar, batch)
	f.loop.Advance(2 * fetchTimeout)
	p.requireShares()
	for _, proof := range listReceived[*message.PossessionProof](f) {
		if proof.Proof != nil {
			t.Error("the operator proved possession of an uncertified share")
		}
	}
	keys := f.issueKeys(1) // The forged checkpoint is not pinned.
	f.loop.Advance(time.Second)
	p.requireShares(keys...)
}

func TestWithheldRecoveryDataCostsNoShare(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	poisoned := f.issueWhileAbsent(true)
	recoveryData := f.outcomes[0].RecoveryData
	f.outcomes[0].RecoveryData = nil
	p.stream.handleBatch(p.stream.replica, f.newBatch(*p.stream.request, 1, nil))
	f.outcomes[0].RecoveryData = recoveryData
	f.loop.Advance(time.Second)
	p.requireShares()
	f.loop.Advance(auditInterval)
	p.requireShares(poisoned)
}

func TestEvidenceStaysUntilThreeReplicasConfirmTheVerdict(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	session := f.cluster.NewSession(group.Ed25519)
	culprit := session.GetDealer(3).SigningKey
	p.outbox.addEvidence(&message.EvidenceSubmission{Culprit: culprit, Evidence: ledgertest.NewEquivocation(session,
		3).Evidence})
	f.isSilent = [protocol.RefereeCount]bool{2: true, 3: true, 4: true}
	for _, expectedCount := range []int{1, 1, 0} {
		f.isSilent[2] = expectedCount > 0
		f.sendFromReplica(f.leader, &message.EvidenceSettled{Culprit: culprit})
		f.loop.Advance(time.Second)
		if p.GetStatus().PendingEvidenceCount != expectedCount {
			t.Fatalf("pending_evidence_count is %d, expected %d", p.GetStatus().PendingEvidenceCount, expectedCount)
		}
	}
}

func TestForkStopsDealingOnEitherBranchAndSurvivesARestart(t *testing.T) {
	for _, otherKeyCount := range []int{1, 3} {
		f := newFixture(t)
		f.issueKeys(2)
		p := f.startProcess(kvtest.NewMemory())
		f.loop.Advance(time.Second)
		own := f.outcomes
		f.outcomes = nil
		f.issueKeys(otherKeyCount)
		audit := &p.stream.audit
		audit.sendRequest()
		audit.handleBatch(audit.replica, f.newBatch(*audit.request, 0, nil))
		f.outcomes = own
		f.loop.Advance(auditInterval)

		p = f.startProcess(p.crashProcess(0))
		session := f.cluster.NewSession(group.Ed25519)
		f.sendFromReplica(1, &message.DealRequest{Signed: session.Signed})
		f.loop.Advance(time.Second)
		f.requireDealings(session, 0)
		if status := p.GetStatus(); status.Ready || len(status.Forks) != 1 || p.newSpendingPolicy().CheckBranch() == nil {
			t.Fatalf("status is %+v", status)
		}
	}
}

func TestBatchNeedsACheckpointWithValidSignatures(t *testing.T) {
	for name, corruptCheckpoint := range map[string]func(*record.Checkpoint){
		"no checkpoint":     func(checkpoint *record.Checkpoint) { *checkpoint = record.Checkpoint{} },
		"invalid signature": func(checkpoint *record.Checkpoint) { checkpoint.Approvals[0].Signature[40] ^= 1 },
		"unchanged":         func(*record.Checkpoint) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			p := f.startProcess(kvtest.NewMemory())
			f.loop.Advance(time.Second)
			key := f.issueWhileAbsent(false)
			batch := f.newBatch(*p.stream.request, 1, nil)
			f.outcomes = nil
			corruptCheckpoint(&batch.Checkpoint)
			p.HandleMessage(f.cluster.Genesis.Referees[p.stream.replica].Key, batch)
			f.loop.Advance(time.Second)
			if name == "unchanged" {
				p.requireShares(key)
			} else {
				p.requireShares()
			}
		})
	}
}

func TestLookupOfAChallengeDoublesItsRetryDelay(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	key := f.issueWhileAbsent(true)
	f.transmit = func(int, message.Message) {}
	p.HandleMessage(f.cluster.Genesis.Referees[0].Key, &message.PossessionChallenge{SessionID: key.session.SessionID,
		PublicKey: key.record.PublicKey})
	f.loop.Advance(2 * fetchTimeout)
	// The queries are sent after 0, 0.25, 0.5, 1, 2 and 4 s. The last delay ends at the timeout.
	if count := len(listReceived[*message.CertifiedOutcomeQuery](f)); count != 6 || len(p.lookups) > 0 {
		t.Errorf("the operator has sent %d queries, and has %d lookups, expected 6 and 0", count, len(p.lookups))
	}
}
