package verdicts_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// runInvalidReshare reshares a key while dealer 1 signs an invalid share for another operator. Each copy of that
// dealing is delivered after delay. It returns a minute after the reshare.
func runInvalidReshare(t *testing.T, delay time.Duration) *invalidShareRun {
	r := &invalidShareRun{Cluster: refereetest.StartCluster(t,
		refereetest.Options{OperatorCount: 9, CommitteeSize: 7, Threshold: 5})}
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 10*time.Second))
	r.Loop.Advance(time.Second)
	r.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.Assignment:
			if r.session == nil {
				r.session = protocoltest.Require(protocol.NewSession(&sent.Signed.Descriptor))
				r.cheater = r.session.GetDealer(1).SigningKey
			}
		case *message.DealResponse:
			if m.From == r.cheater && sent.SessionID == r.session.SessionID {
				victim := protocol.Index(1)
				if r.session.GetMember(victim).SigningKey == r.cheater {
					victim++
				}
				name := r.Genesis.Operators[r.session.GetDealer(1).Operator].Name
				corruptShare(r.session, &sent.Dealing, victim, false, protocoltest.NewKey(name))
				m.Delay, r.hasCheated = delay, true
			}
		}
	}
	r.RequireSuccess(r.WaitForCall(r.StartReshare(r.Leader, "vault", 0), 10*time.Second))
	r.Loop.Advance(time.Minute)
	if !r.hasCheated || !r.session.IsReshare() || r.GetKey(r.Leader, "vault").Record.GetQualified().Contains(1) {
		t.Fatalf("hasCheated is %t, expected an invalid share of a reshare whose dealer is not qualified", r.hasCheated)
	}
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "later"), 10*time.Second))
	return r
}

func TestDealerOfATimelyInvalidReshareDealingIsEjected(t *testing.T) {
	if !runInvalidReshare(t, refereetest.NetworkDelay).isCheaterEjected() {
		t.Fatal("the dealer is not ejected a minute after the reshare")
	}
}

// The dealing reaches the runner after the reshare's grace period.
func TestDealerOfALateInvalidReshareDealingIsEjected(t *testing.T) {
	if !runInvalidReshare(t, time.Second).isCheaterEjected() {
		t.Fatal("the dealer is not ejected a minute after the reshare")
	}
}

// The runner gets the dealing only after the key is issued.
func TestDealerOfALateInvalidDealingIsEjected(t *testing.T) {
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		if m.From == r.cheater && refereetest.HasType[*message.DealResponse](m) {
			m.Delay = 5 * time.Second
		}
		return false
	})
	r.requireLaterEjection(func() {})
}

// The dealer answers again late, with another dealing than the one that qualifies.
func TestLateSecondDealingOfAQualifiedDealerIsEquivocation(t *testing.T) {
	r, isRepeated := newInvalidShareRun(t), false
	r.Intercept = func(m *refereetest.Message) {
		if m.From == r.cheater && refereetest.HasType[*message.DealResponse](m) && !isRepeated {
			isRepeated = true
			r.SendMessage(m.From, m.To, m.Content)
			return
		}
		if r.corruptDealing(m) {
			m.Delay = 5 * time.Second
		}
	}
	r.RequireSuccess(r.WaitForCall(r.StartCreate(r.Leader, "vault"), 4*time.Second))
	if !r.hasCheated || !r.GetKey(r.Leader, "vault").Record.GetQualified().Contains(1) {
		t.Fatalf("hasCheated is %t, expected a second dealing of a qualified dealer", r.hasCheated)
	}
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
	r.RequireEqual("the offense", int(r.Leader.GetView().Registry.Verdicts[0].Offense), int(protocol.OffenseEquivocation))
}
