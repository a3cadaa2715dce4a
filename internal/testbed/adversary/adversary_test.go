package adversary

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// In a committee of 7 with threshold 5, operators 2 and 5 cheat and have those indices.
var cheaterNames = []string{"operator-2", "operator-5"}

const (
	cheaterIndices protocol.IndexSet = 1<<1 | 1<<4
	allIndices     protocol.IndexSet = 1<<7 - 1
)

// runVariants repeats test with seeds that alternate between the curves.
func runVariants(
	t *testing.T, behavior cheat.Behavior, names []string, seedCount int, test func(*testing.T, *harness,
		*protocoltest.Session),
) {
	for seed := range seedCount {
		t.Run(fmt.Sprintf("%s/seed %d", behavior, seed), func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(9, 7, 5)
			h := newHarness(t, cluster, uint64(seed), cheat.Group{Behavior: behavior, Nodes: names, Probability: 1})
			session := cluster.NewSession(protocoltest.Curves[seed%2])
			test(t, h, session)
			for _, event := range h.events { // The simulation finds a cheat's session by its context.
				if event.SessionID == session.SessionID.String() {
					requireEqual(t, "context", event.Context, session.Context.String())
				}
			}
		})
	}
}

func requireEqual[T any](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: got %v, expected %v", description, actual, expected)
	}
}

func (h *harness) requireConvictions(offense protocol.Offense) {
	h.t.Helper()
	requireEqual(h.t, "verdicts", h.verdicts, map[string]protocol.Offense{cheaterNames[0]: offense,
		cheaterNames[1]: offense})
	requireEqual(h.t, "delivered cheats", h.listReporters(cheat.StageDelivered), cheaterNames)
}

var offenseByBehavior = map[cheat.Behavior]protocol.Offense{
	cheat.InvalidShare:         protocol.OffenseInvalidShare,
	cheat.CancelingShares:      protocol.OffenseInvalidShare,
	cheat.Equivocate:           protocol.OffenseEquivocation,
	cheat.FalseAccusation:      protocol.OffenseFalseComplaint,
	cheat.InvalidJustification: protocol.OffenseInvalidJustification,
	cheat.MalformedDealing:     protocol.OffenseMalformedDealing,
	cheat.RogueKey:             protocol.OffenseMalformedDealing,
}

func TestProvableCheatersAreDisqualifiedAndEjected(t *testing.T) {
	for behavior, offense := range offenseByBehavior {
		runVariants(t, behavior, cheaterNames, 8, func(t *testing.T, h *harness, s *protocoltest.Session) {
			requireEqual(t, "qualified dealers", h.requireKey(s).GetQualified(), allIndices&^cheaterIndices)
			h.requireConvictions(offense)
		})
	}
}

func TestCheatersCannotBreakAReshare(t *testing.T) {
	for _, behavior := range cheat.ListOperatorBehaviors() {
		runVariants(t, behavior, cheaterNames, 2, func(t *testing.T, h *harness, s *protocoltest.Session) {
			record := s.IssueUnanimous()
			h.previousShares = s.DeriveShares(record)
			// Operator 2 only deals, and operator 5 also receives.
			requireEqual(t, "public key", h.requireKey(h.cluster.NewReshare(s, record, 2)).PublicKey, record.PublicKey)
			// A reshare's dealer may receive no headers, and so cannot report the delivery of its cheat.
			var expected []string
			if behavior.IsProvable() {
				expected = h.listReporters(cheat.StageInjected)
			}
			requireEqual(t, "ejected operators", slices.Sorted(maps.Keys(h.verdicts)), expected)
		})
	}
}

func TestPoisonersQualifyAndAreEjectedWhenTheVictimReturns(t *testing.T) {
	runVariants(t, cheat.PoisonAbsent, cheaterNames, 2, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.plan.OfflineOperators = []string{"operator-7"}
		requireEqual(t, "qualified dealers", h.requireKey(s).GetQualified(), protocol.NewIndexRange(6))
		requireEqual(t, "victims", h.events[0].Victims, h.plan.OfflineOperators)
		h.requireConvictions(protocol.OffenseInvalidShare)
	})
}

func TestUnprovableCheatersAreNotEjected(t *testing.T) {
	// Each behavior maps to the dealers that must be disqualified and those that may be.
	for behavior, disqualified := range map[cheat.Behavior][2]protocol.IndexSet{
		cheat.Silent:            {cheaterIndices, cheaterIndices},
		cheat.SelectivelySilent: {cheaterIndices, cheaterIndices},
		cheat.WithholdAnswer:    {cheaterIndices, cheaterIndices},
		cheat.AccusationFlood:   {0, 0},
		cheat.Late:              {0, cheaterIndices},
		cheat.BiasKey:           {0, cheaterIndices},
	} {
		runVariants(t, behavior, cheaterNames, 4, func(t *testing.T, h *harness, s *protocoltest.Session) {
			if actual := allIndices &^ h.requireKey(s).GetQualified(); disqualified[0]&^actual != 0 ||
				actual&^disqualified[1] != 0 {
				t.Errorf("dealers %v are disqualified", actual.ListIndices())
			}
			requireEqual(t, "verdict count", len(h.verdicts), 0)
			requireEqual(t, "injected cheats", h.listReporters(cheat.StageInjected), cheaterNames)
		})
	}
}

func TestEquivocationIsConvictedForEverySplit(t *testing.T) {
	for _, victimCount := range []int{1, 10, 15} {
		t.Run(fmt.Sprintf("%d to %d", victimCount, 31-victimCount), func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(31, 31, 21)
			h := newHarness(t, cluster, 1, cheat.Group{Behavior: cheat.Equivocate, Nodes: cheaterNames, Probability: 1,
				VictimCount: victimCount})
			requireEqual(t, "qualified dealers", h.requireKey(cluster.NewSession(group.Ed25519)).GetQualified(),
				protocol.NewIndexRange(31)&^cheaterIndices)
			requireEqual(t, "victim count", len(h.events[0].Victims), victimCount)
			h.requireConvictions(protocol.OffenseEquivocation)
		})
	}
}

func TestPerCommitteeFloodMakes210Accusations(t *testing.T) {
	t.Parallel()
	cluster := protocoltest.NewCluster(31, 31, 21)
	h := newHarness(t, cluster, 1, cheat.Group{Behavior: cheat.AccusationFlood, PerCommittee: 10, Probability: 1})
	requireEqual(t, "qualified dealers", h.requireKey(cluster.NewSession(group.Ed25519)).GetQualified(),
		protocol.NewIndexRange(31))
	requireEqual(t, "cheater count", len(h.listReporters(cheat.StageInjected)), 10)
	statistics := h.arbiter.Runner.GetStatistics()
	requireEqual(t, "accusations and justifications", [2]uint64{statistics.Accusations, statistics.Justifications},
		[2]uint64{210, 21})
}

func TestPerCommitteeLimitsBothCommitteesOfAReshare(t *testing.T) {
	runVariants(t, cheat.Silent, nil, 8, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.plan.Groups[0].PerCommittee = 2
		record := s.IssueUnanimous()
		h.previousShares = s.DeriveShares(record)
		requireEqual(t, "qualified dealer count", h.requireKey(h.cluster.NewReshare(s, record, 2)).GetQualified().Count(), 5)
	})
}

func TestGroupIsHonestBeforeItsStartAndOutsideItsProbability(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h := newHarness(t, cluster, 1,
		cheat.Group{Behavior: cheat.InvalidShare, Nodes: cheaterNames[:1], Probability: 1, StartSeconds: 60},
		cheat.Group{Behavior: cheat.InvalidShare, Nodes: cheaterNames[1:], Probability: 0})
	if record := h.requireKey(cluster.NewSession(group.Ed25519)); record.Dispute != nil || len(h.events) > 0 {
		t.Fatalf("the session was disputed, with events %v", h.events)
	}
}

func TestPerCommitteeGroupsOfOtherPeriodsTakeNoMembers(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h := newHarness(t, cluster, 1,
		cheat.Group{Behavior: cheat.Late, PerCommittee: 6, Probability: 1, StartSeconds: 60},
		cheat.Group{Behavior: cheat.Silent, PerCommittee: 2, Probability: 1})
	requireEqual(t, "qualified dealer count", h.requireKey(cluster.NewSession(group.Ed25519)).GetQualified().Count(), 5)
}

func TestGarbageProvesNothing(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h := newHarness(t, cluster, 1, cheat.Group{Behavior: cheat.Garbage, Nodes: cheaterNames[:1], Probability: 1})
	sender := h.handlers[cluster.Operators[1].SigningKey.GetPublicKey()]
	sender.HandleConnect(cluster.Genesis.Referees[0].Key)
	h.requireKey(cluster.NewSession(group.Ed25519))
	if h.sentCount < 10_000 || len(h.verdicts) > 0 || len(h.events) != 1 {
		t.Fatalf("%d messages caused verdicts %v and events %v", h.sentCount, h.verdicts, h.events)
	}
	sender.HandleDisconnect(cluster.Genesis.Referees[0].Key)
	countBefore := h.sentCount
	h.loop.Advance(time.Second)
	requireEqual(t, "messages after the disconnect", h.sentCount, countBefore)
}

func TestRunsAreDeterministic(t *testing.T) {
	runScenario := func() ([]cheat.Event, protocol.Digest) {
		cluster := protocoltest.NewCluster(7, 7, 5)
		h := newHarness(t, cluster, 3,
			cheat.Group{Behavior: cheat.InvalidShare, Nodes: cheaterNames[:1], Probability: 1},
			cheat.Group{Behavior: cheat.Late, PerCommittee: 1, Probability: 1},
			cheat.Group{Behavior: cheat.SplitViews, Runners: []string{"referee-1"}, Probability: 1})
		digest := h.requireKey(cluster.NewSession(group.Ed25519)).ComputeDigest()
		return h.events, digest
	}
	firstEvents, firstDigest := runScenario()
	secondEvents, secondDigest := runScenario()
	requireEqual(t, "events", secondEvents, firstEvents)
	requireEqual(t, "record digest", secondDigest, firstDigest)
}
