package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// newHonestSimulation returns a simulation with clients, but without faults or cheaters.
func newHonestSimulation(t *testing.T) *simulation {
	t.Parallel()
	return newSimulationWithoutCheaters(Options{})
}

func newSimulationWithoutCheaters(options Options) *simulation {
	s := newSimulation(1, options)
	s.coalition = coalition{simulation: s, plan: cheat.Plan{StartTime: startTime}}
	for _, n := range s.nodes {
		n.isCheater, n.witnessLies = false, 0
	}
	return s
}

func (s *simulation) requirePromises(t *testing.T) Result {
	t.Helper()
	result := s.runToCompletion()
	if result.Violation != nil || result.Shares == 0 {
		t.Fatalf("result is %+v, expected shares and no violation", result)
	}
	return result
}

func TestMemberWithOneWayLinksObtainsItsShares(t *testing.T) {
	for direction, name := range []string{"outbound", "inbound"} {
		t.Run(name, func(t *testing.T) {
			s := newHonestSimulation(t)
			for _, start := range s.requestTimes {
				// The partition starts with the request, so that the operator is still drawn.
				s.clock.Schedule(start, func() {
					for _, l := range s.operators[0].links {
						l.blockedUntil[l.findEnd(s.operators[0])^direction], l.disconnectTime = start+time.Second, faultDuration
					}
				})
			}
			if result := s.requirePromises(t); result.Disputed == 0 {
				t.Fatal("no session ran without the partitioned member")
			}
		})
	}
}

func TestOperatorThatIsEjectedWhileDownLearnsItAndIsNeverDrawn(t *testing.T) {
	s := newHonestSimulation(t)
	cheater := s.operators[0]
	cheater.isCheater, s.coalition.plan.Groups = true,
		[]cheat.Group{{Behavior: cheat.InvalidShare, Nodes: []string{cheater.name}, Probability: 1}}
	s.onAccusation = func(*node) { s.restartNode(cheater, time.Second) }
	if result := s.requirePromises(t); result.Verdicts != 1 || s.onAccusation != nil {
		t.Fatalf("%d verdicts, expected 1 after an accusation", result.Verdicts)
	}
	if err := cheater.process.operator.CheckReadiness(); err == nil || !strings.Contains(err.Error(), "ejected") {
		t.Errorf("the operator's readiness error is %v, expected its ejection", err)
	}
	laterKeyCount := 0
	err := s.visitCurrentKeys(s.referees[0].process.getView(), func(key *query.Key) error {
		if key.Session.OpenIndex > s.history.verdicts[0].LedgerIndex {
			laterKeyCount++
			if slices.ContainsFunc(key.Session.Members, func(member record.EpochID) bool { return member.Operator == 0 }) {
				t.Errorf("session %s includes the ejected operator", key.Session.ID)
			}
		}
		return nil
	})
	if err != nil || laterKeyCount == 0 {
		t.Fatalf("%d keys follow the verdict, error %v", laterKeyCount, err)
	}
}

func TestSessionAbortsWithoutMessagesAndStaysAbortedAfterRestarts(t *testing.T) {
	s := newHonestSimulation(t)
	owner := log.Owner{Tenant: s.genesis.Tenants[0].Name, VaultID: "abandoned"}
	var openIndex uint64
	requireState := func(expected state.SessionState) {
		sessionState := protocoltest.Require(s.referees[0].process.getView().GetSession(openIndex)).State
		if sessionState != expected {
			t.Errorf("at %v the session is %v, expected %v", s.clock.Now(), sessionState, expected)
		}
	}
	s.clock.Schedule(3*time.Second, func() {
		s.findLeader().process.referee.CreateKey(protocoltest.NewKey(owner.Tenant).GetPublicKey(), owner,
			protocol.KeyType{Curve: group.Ed25519},
			scheduler.PriorityLive, func(error) {})
		for _, n := range slices.Concat(s.coordinators, s.operators) {
			n.process.pauseFor(s.limitDuration(faultDuration))
		}
	})
	s.clock.Schedule(3100*time.Millisecond, func() {
		openIndex = protocoltest.Require(s.referees[0].process.getView().FindVault(owner)).LastOpenIndex
		requireState(state.SessionOpen)
		s.crashRole(s.referees[0], 0)
	})
	s.clock.Schedule(faultDuration-time.Second, func() {
		requireState(state.SessionAborted)
		s.crashRole(s.referees[0], 0)
	})
	s.requirePromises(t)
	requireState(state.SessionAborted)
}

func TestDuplicatedAndReorderedMessagesEjectNobody(t *testing.T) {
	s := newHonestSimulation(t)
	s.network.conditions = conditions{duplicationRate: 1, reorderRate: 0.05}
	s.network.degradedUntil = math.MaxInt64 // One delayed probe can make an operator look absent.
	for _, start := range s.requestTimes {
		s.clock.Schedule(start+s.drawDuration(20*time.Millisecond), func() { s.restartNode(drawElement(s, s.operators), 0) })
	}
	s.onAccusation = func(accuser *node) { t.Errorf("%s found evidence", accuser.name) }
	s.requirePromises(t)
}

func TestKeySurvivesPowerLossAtItsAcknowledgement(t *testing.T) {
	s := newHonestSimulation(t)
	s.crashAtAcknowledgement(nil, 10*time.Second)
	s.clock.Schedule(faultDuration, func() {
		if s.onAcknowledgement != nil {
			t.Error("no acknowledgement triggered the power loss")
		}
	})
	s.requirePromises(t)
}

// The final checks verify that each key is the sum over its recorded dealers, and that all shares match it.
func TestMemberThatCrashesAtEachStepIsCountedAtMostOnce(t *testing.T) {
	s := newHonestSimulation(t)
	for step := range 24 {
		r := request{owner: log.Owner{Tenant: s.genesis.Tenants[0].Name, VaultID: fmt.Sprint("step-", step)},
			curve: group.Ed25519}
		start := time.Duration(3+step) * time.Second
		s.pendingRequestCount++
		s.clock.Schedule(start, func() { s.attemptRequest(r) })
		s.clock.Schedule(start+time.Duration(step)*time.Millisecond, func() {
			view := s.findLeader().process.getView()
			if vault, err := view.FindVault(r.owner); err == nil {
				member := protocoltest.Require(view.GetSession(vault.LastOpenIndex)).Members[0]
				s.restartNode(s.operators[member.Operator], 700*time.Millisecond)
			}
		})
	}
	if result := s.requirePromises(t); result.Disputed == 0 || result.Keys < 24 {
		t.Fatalf("result is %+v, expected at least 24 keys, some of them disputed", result)
	}
}
