package verdicts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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

// The dealing reaches the coordinator after the reshare's grace period.
func TestDealerOfALateInvalidReshareDealingIsEjected(t *testing.T) {
	r := runInvalidReshare(t, time.Second)
	knownissue.Bug{Name: "late-invalid-dealing"}.ExpectFailure(t, func() error {
		if !r.isCheaterEjected() {
			return errors.New("the dealer is not ejected a minute after the reshare")
		}
		return nil
	})
}
