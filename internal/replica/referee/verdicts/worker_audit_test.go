package verdicts_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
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

// newWorkerRun returns a cluster at a high rate. It calls intercept from the first session on, with the first runner.
func newWorkerRun(
	t *testing.T, intercept func(*invalidShareRun, signature.PublicKey, *refereetest.Message),
) *invalidShareRun {
	r := newInvalidShareRun(t)
	r.AddWorkersAtHighRate()
	var firstRunner signature.PublicKey
	r.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.WorkerAssignment); isAssignment {
			firstRunner = cmp.Or(firstRunner, m.To)
			r.corruptDealing(&refereetest.Message{Content: &message.Assignment{Signed: assignment.Signed}})
		}
		if r.session != nil {
			intercept(r, firstRunner, m)
		}
	}
	return r
}

// changeOwnShare makes dealing another one of the cheater, in which no other member finds an invalid share.
func (r *invalidShareRun) changeOwnShare(dealing *protocol.Dealing) {
	dealing.Body, r.hasCheated = slices.Clone(dealing.Body), true
	name := r.Genesis.Operators[r.session.GetDealer(1).Operator].Name
	corruptShare(r.session, dealing, 1, false, protocoltest.NewKey(name))
}

func (r *invalidShareRun) requireEquivocationVerdict() {
	r.Helper()
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 10*time.Second))
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
	r.RequireEqual("the offense", int(r.Leader.GetView().Registry.Verdicts[0].Offense), int(protocol.OffenseEquivocation))
}

// The second dealing arrives after the draft is final, and before the replica releases the session.
func TestWorkerConvictsASecondDealingThatItHasNotValidatedInTime(t *testing.T) {
	var first protocol.Dealing
	newWorkerRun(t, func(r *invalidShareRun, runner signature.PublicKey, m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.DealResponse:
			if m.From == r.cheater && !r.hasCheated {
				first = sent.Dealing
			}
		case *message.FinalDraft:
			if !r.hasCheated {
				r.changeOwnShare(&first)
				r.SendMessage(r.cheater, runner, &message.DealResponse{SessionID: sent.SessionID, Dealing: first})
			}
		}
	}).requireEquivocationVerdict()
}

// The first runner gets only the cheater's other dealing, and a second runner issues the key.
func TestWorkerHasItsUnservedDealingsComparedWithTheRecord(t *testing.T) {
	newWorkerRun(t, func(r *invalidShareRun, runner signature.PublicKey, m *refereetest.Message) {
		if sent, isDealing := m.Content.(*message.DealResponse); isDealing && m.To == runner {
			if m.IsDropped = m.From != r.cheater; !m.IsDropped {
				r.changeOwnShare(&sent.Dealing)
			}
		}
	}).requireEquivocationVerdict()
}

// The cheater uses up its budget at the runner, and sends its dealing 5 s after the session.
func TestWorkerConvictsALateDealerThatHasUsedUpItsBudget(t *testing.T) {
	var runner signature.PublicKey
	var withheld *message.DealResponse
	r := newWorkerRun(t, func(r *invalidShareRun, firstRunner signature.PublicKey, m *refereetest.Message) {
		if runner = firstRunner; withheld == nil && r.corruptDealing(m) {
			withheld = m.Content.(*message.DealResponse)
			m.IsDropped = true
		}
	})
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 10*time.Second))
	if r.Loop.Advance(5 * time.Second); withheld == nil || r.isCheaterEjected() {
		t.Fatal("expected a withheld dealing with an invalid share, and no verdict yet")
	}
	for range 200 {
		r.SendMessage(r.cheater, runner, &message.DealResponse{Dealing: withheld.Dealing})
	}
	r.Loop.Advance(100 * time.Millisecond)
	r.SendMessage(r.cheater, runner, withheld)
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
	r.RequireEqual("the number of verdicts", len(r.Leader.GetView().Registry.Verdicts), 1)
}
