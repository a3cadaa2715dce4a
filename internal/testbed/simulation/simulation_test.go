package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
)

func TestSeedsKeepPromises(t *testing.T) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	var mutex sync.Mutex
	var summary Summary
	t.Cleanup(func() {
		if summary.SeedCount == 12 && slices.Contains([]uint64{summary.Recoveries, summary.Attacks, summary.Signatures,
			summary.ECDSASignatures,
			summary.Actions, summary.Disasters, summary.Restores, summary.LyingWitnesses, summary.Forks, summary.Pads,
			summary.WorkerDrafts, summary.PrunedEntries, uint64(summary.RelayedSegments), uint64(summary.RelayedOutcomes)}, 0) {
			t.Errorf("the totals are %+v, expected recoveries, attacks, signatures, actions, disasters, "+
				"restores, lying witnesses, forks, pads, pruning, and relayed segments and outcomes", summary)
		}
	})
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			result := RunSeed(seed, Options{})
			mutex.Lock()
			defer mutex.Unlock()
			summary.AddResult(result)
			if result.Violation != nil || result.Keys == 0 || result.Shares == 0 {
				t.Fatalf("result is %+v, expected keys, shares and no violation", result)
			}
		})
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	first, second, other := RunSeed(9, Options{}), RunSeed(9, Options{}), RunSeed(8, Options{})
	if first != second {
		t.Errorf("the second run of seed 9 is %+v, expected %+v", second, first)
	}
	if first.TraceDigest == other.TraceDigest {
		t.Error("seeds 9 and 8 have the same trace digest")
	}
}

func TestChecksDetectViolations(t *testing.T) {
	for expectedError, corrupt := range map[string]func(*simulation){
		"differs from the one that was applied first": func(s *simulation) {
			s.history.entries[1] = nil
			s.referees[0].process.checkedSize = 0
		},
		"expected the acknowledged": func(s *simulation) { s.history.acknowledged.keys[0].publicKey = nil },
	} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(1, Options{})
			s.clock.Schedule(faultDuration, func() { corrupt(s) })
			s.requireViolation(t, expectedError)
		})
	}
}
