package verdicts_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// startWorkerAuditRun leaves a separate worker, at a high rate, with an invalid dealing that its victim has not seen.
func startWorkerAuditRun(t *testing.T, isVictimAbsent bool) *invalidShareRun {
	r := newInvalidShareRun(t)
	r.AddWorkersAtHighRate()
	r.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.WorkerAssignment); isAssignment {
			r.corruptDealing(&refereetest.Message{Content: &message.Assignment{Signed: assignment.Signed}})
		}
		r.corruptDealing(m)
		m.IsDropped = r.isDealingForVictim(m) && (isVictimAbsent || refereetest.HasType[*message.DisputeUpdate](m)) ||
			m.From == r.cheater && refereetest.HasType[*message.JustificationSubmission](m)
	}
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 10*time.Second))
	if !r.hasCheated || r.isCheaterEjected() {
		t.Fatalf("hasCheated is %t, expected an invalid share whose dealer is not ejected yet", r.hasCheated)
	}
	r.Loop.Advance(10 * time.Second)
	return r
}

func TestWorkerAuditsUnusedDealingsWithoutItsReplica(t *testing.T) {
	r := startWorkerAuditRun(t, false)
	if !r.isCheaterEjected() {
		t.Error("the dealer is not ejected")
	}
	r.RequireEqual("the number of forwarded dealings", len(refereetest.ListSent[*message.UnusedDealings](r.Cluster)), 0)
}

func TestReplicaKeepsWhatAnAbsentVictimHasNotCheckedForTheWorker(t *testing.T) {
	r := startWorkerAuditRun(t, true)
	r.requireLaterEjection(r.restartVictim)
}
