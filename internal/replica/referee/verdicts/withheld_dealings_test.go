package verdicts_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// invalidShareRun has dealer 1 of the first session sign an invalid share for member 2.
type invalidShareRun struct {
	*refereetest.Cluster
	session         *protocol.Session
	cheater, victim signature.PublicKey
	hasCheated      bool
}

// startInvalidShareRun issues the first key. It drops each message that isDropped selects.
func startInvalidShareRun(t *testing.T, isDropped func(*invalidShareRun, *refereetest.Message) bool) *invalidShareRun {
	r := &invalidShareRun{Cluster: refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})}
	r.Intercept = func(m *refereetest.Message) {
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
			}
		}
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

// The victim refuses, and learns nothing more until it restarts. Meanwhile the coordinators lose their copies, and each
// sends every replica more sessions than its archive holds.
func TestRefusedDealingsOutlastLaterSessions(t *testing.T) {
	const laterSessionCount = 200
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		hasRefused := len(refereetest.ListSent[*message.Refusal](r.Cluster)) > 0
		return hasRefused && m.To == r.victim ||
			m.From == r.cheater && refereetest.HasType[*message.JustificationSubmission](m)
	})
	r.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.Refusal](m) ||
			m.To == r.victim && protocol.ContainsParty(r.Genesis.Coordinators, m.From)
	}
	for index := range laterSessionCount {
		signed := &protocol.SignedDescriptor{Descriptor: *r.session.Descriptor}
		copy(signed.Descriptor.SessionID[:], fmt.Sprintf("%16d", index))
		for _, coordinator := range r.Genesis.Coordinators {
			for _, replica := range r.Genesis.Referees {
				r.SendMessage(coordinator.Key, replica.Key, &message.SignedDealings{Signed: signed})
			}
		}
	}
	r.Loop.Advance(time.Second)
	if r.isCheaterEjected() {
		t.Fatal("the dealer was ejected before its victim restarted")
	}
	r.RestartOperator(r.session.GetMember(2).Operator)
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
}

// No evidence can exist: see journal/withheld-dealings.md.
func TestDealerWhoseBodyNoHonestNodeHoldsDoesNotQualify(t *testing.T) {
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		switch sent := m.Content.(type) {
		case *message.DisputeRequest:
			sent.Dealings = nil
		case *message.SignedDealings, *message.DelayReport:
			return true
		case *message.DealResponse:
			return m.From == r.cheater && protocol.ContainsParty(r.Genesis.Referees, m.To)
		}
		return false
	})
	r.Loop.Advance(10 * time.Second)
	if len(refereetest.ListSent[*message.Refusal](r.Cluster)) == 0 {
		t.Fatal("the victim refused no proposal")
	}
	knownissue.Bug{Name: "known-17-withheld-dealings"}.ExpectFailure(t, func() error {
		if len(r.Leader.GetView().Registry.Verdicts) == 0 {
			return errors.New("the dealer of the invalid share is not ejected")
		}
		return nil
	})
}

// The runner holds the dealing, its victim is absent, and the dealer sends no justification.
func TestUnqualifiedDealerOfAnAbsentVictimIsEjected(t *testing.T) {
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		_, isJustification := m.Content.(*message.JustificationSubmission)
		return m.To == r.victim &&
			(refereetest.HasType[*message.JointProposal](m) || refereetest.HasType[*message.DisputeUpdate](m)) ||
			m.From == r.cheater && isJustification
	})
	r.Intercept = nil
	r.RestartOperator(r.session.GetMember(2).Operator)
	r.Loop.Advance(time.Minute)
	knownissue.Bug{Name: "unqualified-dealer-of-an-absent-victim"}.ExpectFailure(t, func() error {
		if !r.isCheaterEjected() {
			return errors.New("the dealer is not ejected a minute after its victim has returned")
		}
		return nil
	})
}
