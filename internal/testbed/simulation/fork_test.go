package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// forkWithLaggingFollowers forks the ledger, and commits a record while the two followers that are no victims are down.
// The lying replica has the highest ID, so a cold rejoin copies from a victim.
func forkWithLaggingFollowers(t *testing.T) (s *simulation, lagging []*node) {
	t.Helper()
	s = newSimulation(0, Options{HasFork: true})
	s.coalition, s.limits = coalition{simulation: s, plan: cheat.Plan{StartTime: startTime}}, replication.Limits{}
	for _, n := range s.nodes {
		n.isCheater = false
	}
	s.addCheaters(cheat.LyingReplica, 1, s.referees[4])
	s.ending = endingNone
	s.requirePromises(t)
	s.startFork()
	lagging = slices.DeleteFunc(slices.Clone(s.referees), func(n *node) bool { return n.isCheater || n.hasOtherLedger })
	for _, n := range lagging {
		s.crashNode(n)
	}
	size := s.history.view.Size
	s.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("observer")}, nil)
	s.advanceBy(2 * time.Second)
	if len(lagging) != 2 || s.history.view.Size == size {
		t.Fatalf("%d followers lag behind %d new entries, expected 2 and at least 1", len(lagging), s.history.view.Size-size)
	}
	return s, lagging
}

// restartAllReplicas causes a cold rejoin, and returns the first violation of the next 3 s, or nil.
func (s *simulation) restartAllReplicas() error {
	for _, n := range s.referees {
		s.restartNode(n, 0)
	}
	for range 3 * time.Second / monitorInterval {
		s.updateLinks()
		s.clock.Advance(monitorInterval)
		s.monitorReferees()
	}
	return s.result.Violation
}

func TestCheckAcceptsAForkedEntryThatAReplicaCopiesFromAVictim(t *testing.T) {
	t.Parallel()
	s, lagging := forkWithLaggingFollowers(t)
	if err := s.restartAllReplicas(); err != nil {
		t.Fatal(err)
	}
	for _, n := range lagging {
		if !n.hasOtherLedger {
			t.Errorf("%s follows the history, expected that it has copied the other branch", n.name)
		}
	}
}

// The lying replica is the only one with the original entry, and the history gets that only after the others' copy.
func TestCheckDoesNotTakeACopiedForkForTheHistory(t *testing.T) {
	t.Parallel()
	s, lagging := forkWithLaggingFollowers(t)
	liar, original := s.findLyingReplica(), s.history.view
	s.history.entries, liar.hasOtherLedger = s.history.entries[:s.loadView(lagging[0]).Size], true
	if err := s.restartAllReplicas(); err != nil {
		t.Fatal(err)
	}
	if !lagging[0].hasOtherLedger || !lagging[1].hasOtherLedger {
		t.Error("a lagging replica follows the history, expected that both have copied the other branch")
	}
	if err := s.history.compareEntries(original, 0); err != nil {
		t.Errorf("the history refuses the original ledger: %v", err)
	}
}

func TestCheckDetectsAnyOtherDifferenceDuringAFork(t *testing.T) {
	t.Parallel()
	for name, changeHistory := range map[string]func(*simulation, *node){
		"other content": func(s *simulation, lagging *node) {
			for index := s.loadView(lagging).Size; index < s.history.view.Size; index++ {
				s.history.entries[index] = s.history.entries[1]
			}
		},
		"after a recovery": func(s *simulation, _ *node) { s.recoveryCount++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lagging := forkWithLaggingFollowers(t)
			changeHistory(s, lagging[0])
			if err := s.restartAllReplicas(); err == nil || !strings.Contains(err.Error(), "differs from the one") {
				t.Errorf("the violation is %v, expected a differing entry", err)
			}
		})
	}
}
