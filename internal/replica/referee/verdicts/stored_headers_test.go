package verdicts_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// equivocation has the first runner show member 2 alone a second header of dealer 1, and send nothing else.
type equivocation struct {
	*refereetest.Cluster
	session *protocol.Session
	// shown is the second header, or nil until member 2 has been sent it.
	shown *protocol.Header
	// isDropped selects further messages to drop.
	isDropped func(*refereetest.Message) bool
}

func startEquivocation(t *testing.T) *equivocation {
	return interceptEquivocation(refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5}))
}

func interceptEquivocation(c *refereetest.Cluster) *equivocation {
	e := &equivocation{Cluster: c}
	e.isDropped = func(*refereetest.Message) bool { return false }
	var firstRunner signature.PublicKey
	e.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.Assignment:
			e.session = protocoltest.Require(protocol.NewSession(&sent.Signed.Descriptor))
			firstRunner = cmp.Or(firstRunner, m.To)
		case *message.DisputeUpdate:
			if m.From != firstRunner {
				break
			}
			if m.IsDropped = m.To != e.getKey(2) || e.shown != nil; !m.IsDropped {
				e.shown = &sent.Headers[0]
				e.signSecondHeader(e.shown)
			}
		case *message.ProgressReport:
			m.IsDropped = m.From == firstRunner
		}
		m.IsDropped = m.IsDropped || e.shown != nil && e.isDropped(m)
	}
	return e
}

func (e *equivocation) getKey(member protocol.Index) signature.PublicKey {
	return e.session.GetMember(member).SigningKey
}

func (e *equivocation) signSecondHeader(header *protocol.Header) {
	header.BodyDigest[0]++
	name := e.Genesis.Operators[e.session.GetDealer(1).Operator].Name
	header.Signature = protocoltest.NewKey(name).Sign(e.session.ComputeHeaderDigest(header))
}

func (e *equivocation) startSession() *refereetest.Call {
	call := e.StartCreate(e.Leader, "vault")
	e.WaitUntil("member 2 acknowledges", time.Second, func() bool {
		return len(refereetest.ListSent[*message.AcknowledgementSubmission](e.Cluster)) > 0
	})
	e.Loop.Advance(refereetest.NetworkDelay)
	return call
}

// restartWitness replaces member 2 by a process with what it has synced. The old one has lost its leader,
// so its timers send no evidence or late header.
func (e *equivocation) restartWitness() { e.RestartOperator(e.session.GetMember(2).Operator) }

func (e *equivocation) requireOnlyEquivocatorEjected() {
	e.Helper()
	e.Loop.Advance(10 * time.Second)
	registry := e.Leader.GetView().Registry
	if len(registry.Verdicts) != 1 || !registry.IsEjected(e.getKey(1)) {
		e.Fatalf("the verdicts are %v, expected one against dealer 1", registry.Verdicts)
	}
}

func TestRestartedMemberDisqualifiesAnEquivocator(t *testing.T) {
	e := startEquivocation(t)
	e.startSession()
	e.restartWitness()
	e.WaitForKey("vault", 10*time.Second)
	if e.GetKey(e.Leader, "vault").Record.GetQualified().Contains(1) {
		t.Fatal("dealer 1 is qualified")
	}
	e.requireOnlyEquivocatorEjected()
}

func TestMemberThatRestartsAfterTheIssueConvictsAnEquivocator(t *testing.T) {
	e := startEquivocation(t)
	call := e.startSession()
	e.isDropped = func(m *refereetest.Message) bool { return m.To == e.getKey(2) }
	e.RequireSuccess(e.WaitForCall(call, 10*time.Second))
	e.RequireEqual("the verdict count", len(e.Leader.GetView().Registry.Verdicts), 0)
	e.isDropped = func(*refereetest.Message) bool { return false }
	e.restartWitness()
	e.requireOnlyEquivocatorEjected()
}

// The replicas answer polls with the certified prefix meanwhile, so member 2 has read its stream to the end.
func TestHeaderOutlastsAWitnessOutage(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restarts), func(t *testing.T) {
			e := startEquivocation(t)
			e.startSession()
			e.isDropped = func(m *refereetest.Message) bool {
				return refereetest.HasType[*message.SegmentPiece](m) ||
					m.To == e.getKey(2) && refereetest.HasType[*message.DisputeUpdate](m)
			}
			e.Loop.Advance(10 * time.Second)
			if restarts {
				e.restartWitness()
			}
			e.Loop.Advance(10 * time.Minute)
			e.RequireEqual("the number of keys", int(e.Leader.GetView().Counters.Keys), 1)
			e.RequireEqual("the verdict count", len(e.Leader.GetView().Registry.Verdicts), 0)
			e.isDropped = func(*refereetest.Message) bool { return false }
			e.requireOnlyEquivocatorEjected()
		})
	}
}

// The closing record lacks dealer 1, and member 2 restarts before the leader has its late header. Member 3 reports
// another one.
func TestLateHeaderSurvivesARestart(t *testing.T) {
	e := startEquivocation(t)
	call := e.startSession()
	e.isDropped = func(m *refereetest.Message) bool {
		return m.From == e.getKey(1) || refereetest.HasType[*message.LateHeader](m)
	}
	e.RequireSuccess(e.WaitForCall(call, 10*time.Second))
	e.Loop.Advance(10 * time.Second) // The cursor that has passed the outcome is synced.
	if len(refereetest.ListSent[*message.LateHeader](e.Cluster)) == 0 {
		t.Fatal("member 2 sent no late header")
	}
	e.isDropped = func(*refereetest.Message) bool { return false }
	e.restartWitness()
	third := &message.LateHeader{SessionID: e.session.SessionID, Header: *e.shown}
	e.signSecondHeader(&third.Header)
	e.SendMessage(e.getKey(3), e.Leader.GetIdentityKey(), third)
	e.requireOnlyEquivocatorEjected()
}

// isWitnessLeaderLink reports whether m is on the link between member 2 and the leader.
func (e *equivocation) isWitnessLeaderLink(m *refereetest.Message) bool {
	witness, leader := e.getKey(2), e.Leader.GetIdentityKey()
	return m.From == witness && m.To == leader || m.From == leader && m.To == witness
}

func TestMemberWithoutALeaderLinkConvictsAnEquivocator(t *testing.T) {
	e := startEquivocation(t)
	call := e.startSession()
	e.isDropped = func(m *refereetest.Message) bool { return m.To == e.getKey(2) }
	e.RequireSuccess(e.WaitForCall(call, 10*time.Second))
	e.RequireEqual("the verdict count", len(e.Leader.GetView().Registry.Verdicts), 0)
	e.isDropped = e.isWitnessLeaderLink
	e.restartWitness()
	e.requireOnlyEquivocatorEjected()
}

// The closing record lacks dealer 1. Member 3 reports another header once the ledger has that of member 2.
func TestFollowersForwardALateHeader(t *testing.T) {
	e := startEquivocation(t)
	call := e.startSession()
	e.isDropped = func(m *refereetest.Message) bool {
		return m.From == e.getKey(1) || refereetest.HasType[*message.LateHeader](m)
	}
	e.RequireSuccess(e.WaitForCall(call, 10*time.Second))
	e.Loop.Advance(10 * time.Second)
	e.isDropped = e.isWitnessLeaderLink
	e.restartWitness()
	e.Loop.Advance(10 * time.Second)
	sentCount := len(refereetest.ListSent[*message.LateHeader](e.Cluster))
	e.Loop.Advance(10 * time.Second)
	e.RequireEqual("the count of late headers after the settlement",
		len(refereetest.ListSent[*message.LateHeader](e.Cluster)), sentCount)
	e.RequireEqual("the verdict count", len(e.Leader.GetView().Registry.Verdicts), 0)
	third := &message.LateHeader{SessionID: e.session.SessionID, Header: *e.shown}
	e.signSecondHeader(&third.Header)
	e.SendMessage(e.getKey(3), e.Leader.GetIdentityKey(), third)
	e.requireOnlyEquivocatorEjected()
}
