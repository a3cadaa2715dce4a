package verdicts_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// invalidShareRun has dealer 1 of the first session sign an invalid share for member 2.
type invalidShareRun struct {
	*refereetest.Cluster
	session         *protocol.Session
	cheater, victim signature.PublicKey
	hasCheated      bool
}

func newInvalidShareRun(t *testing.T) *invalidShareRun {
	return &invalidShareRun{Cluster: refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})}
}

// corruptDealing must see the first assignment. It reports whether m is the cheater's dealing, which it has changed.
func (r *invalidShareRun) corruptDealing(m *refereetest.Message) bool {
	switch sent := m.Content.(type) {
	case *message.Assignment:
		if r.session == nil {
			r.session = protocoltest.Require(protocol.NewSession(&sent.Signed.Descriptor))
			r.cheater, r.victim = r.session.GetDealer(1).SigningKey, r.session.GetMember(2).SigningKey
		}
	case *message.DealResponse:
		if m.From == r.cheater && sent.SessionID == r.session.SessionID {
			name := r.Genesis.Operators[r.session.GetDealer(1).Operator].Name
			corruptShare(r.session, &sent.Dealing, 2, false, protocoltest.NewKey(name))
			r.hasCheated = true
			return true
		}
	}
	return false
}

// startInvalidShareRun issues the first key. It drops each message that isDropped selects.
func startInvalidShareRun(t *testing.T, isDropped func(*invalidShareRun, *refereetest.Message) bool) *invalidShareRun {
	r := newInvalidShareRun(t)
	r.Intercept = func(m *refereetest.Message) {
		r.corruptDealing(m)
		m.IsDropped = isDropped(r, m)
	}
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 10*time.Second))
	if !r.hasCheated || r.GetKey(r.Leader, "vault").Record.GetQualified().Contains(1) {
		t.Fatalf("hasCheated is %t, expected an invalid share whose dealer is not qualified", r.hasCheated)
	}
	return r
}

func (r *invalidShareRun) isCheaterEjected() bool {
	return r.Leader.GetView().Registry.IsEjected(r.cheater)
}

// requireLaterEjection requires a verdict against the cheater alone, which may only follow the call of restoreVictim.
func (r *invalidShareRun) requireLaterEjection(restoreVictim func()) {
	r.Helper()
	if r.isCheaterEjected() {
		r.Fatal("the dealer was ejected before its victim could see the dealing")
	}
	restoreVictim()
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
	verdicts := r.Leader.GetView().Registry.Verdicts
	r.RequireEqual("the verdict count", len(verdicts), 1)
	r.RequireEqual("the offense", int(verdicts[0].Offense), int(protocol.OffenseInvalidShare))
}

func (r *invalidShareRun) restartVictim() {
	r.Intercept = nil
	r.RestartOperator(r.session.GetMember(2).Operator)
}

// The first runner stops after the headers, and the cheater sends no other one its dealing. No evidence can exist,
// which is a limit in docs/security.md.
func TestDealerWhoseBodyNoHonestNodeHoldsDoesNotQualify(t *testing.T) {
	var firstRunner signature.PublicKey
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		switch m.Content.(type) {
		case *message.Assignment:
			firstRunner = cmp.Or(firstRunner, m.To)
		case *message.DealResponse:
			return m.From == r.cheater && m.To != firstRunner
		}
		return m.From == firstRunner && len(refereetest.ListSent[*message.AcknowledgementSubmission](r.Cluster)) > 0
	})
	r.Loop.Advance(10 * time.Second)
	if !slices.ContainsFunc(r.Sent, func(m *refereetest.Message) bool {
		answer, isAnswer := m.Content.(*message.AcknowledgementSubmission)
		return isAnswer && m.From == r.victim && m.To == firstRunner && answer.Acknowledgement.Accepted.Contains(1)
	}) {
		t.Fatal("the victim did not answer the cheater's header")
	}
	r.RequireEqual("the verdict count", len(r.Leader.GetView().Registry.Verdicts), 0)
	publicKey := r.GetKey(r.Leader, "vault").Record.PublicKey
	r.RequireSharing(r.ExportShares(publicKey), publicKey, 0, len(r.session.Members))
}

// startAbsentVictimRun gives the runner the dealing. Its victim is absent, and its dealer sends no justification.
func startAbsentVictimRun(t *testing.T) *invalidShareRun {
	return startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		return r.isDealingForVictim(m) || m.From == r.cheater && refereetest.HasType[*message.JustificationSubmission](m)
	})
}

func (r *invalidShareRun) isDealingForVictim(m *refereetest.Message) bool {
	switch m.Content.(type) {
	case *message.DisputeUpdate, *message.DealingAuditRequest:
		return m.To == r.victim
	}
	return false
}

func TestUnqualifiedDealerOfAnAbsentVictimIsEjected(t *testing.T) {
	r := startAbsentVictimRun(t)
	r.Loop.Advance(time.Minute)
	r.requireLaterEjection(r.restartVictim)
}

func TestUnusedDealingOutlastsARestartOfAllReplicas(t *testing.T) {
	r := startAbsentVictimRun(t)
	r.Loop.Advance(time.Second)
	r.RestartAllReplicas()
	r.Loop.Advance(10 * time.Second)
	r.WaitForLeader()
	r.requireLaterEjection(r.restartVictim)

	r.Loop.Advance(time.Second)
	r.Sent = nil
	r.RestartAllReplicas()
	r.Loop.Advance(2 * time.Minute)
	r.RequireEqual("the number of requests after the response",
		len(refereetest.ListSent[*message.DealingAuditRequest](r.Cluster)), 0)
}

// The runners have served the dealing, or have had too few others to validate it.
func TestDealerOfAnAbortedSessionIsEjected(t *testing.T) {
	for name, isServed := range map[string]bool{"served": true, "too few dealings": false} {
		t.Run(name, func(t *testing.T) {
			r := newInvalidShareRun(t)
			r.Intercept = func(m *refereetest.Message) {
				isCheatersDealing := r.corruptDealing(m)
				m.IsDropped = refereetest.HasType[*message.AcknowledgementSubmission](m) ||
					!isServed && !isCheatersDealing && refereetest.HasType[*message.DealResponse](m)
				m.IsDropped = m.IsDropped || r.session != nil && r.isDealingForVictim(m)
			}
			r.StartCreate(r.Leader, "vault")
			r.WaitUntil("the session aborts", time.Minute, func() bool {
				return r.hasCheated &&
					protocoltest.Require(r.Leader.GetView().FindSession(r.session.SessionID)).State == state.SessionAborted
			})
			r.requireLaterEjection(r.restartVictim)
		})
	}
}
