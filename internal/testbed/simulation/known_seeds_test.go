package simulation

import "testing"

// Each seed once reported a violation, which the file of its name in journal/bugs explains.
func TestSeedsOfFixedBugsKeepPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	t.Parallel()
	for name, seed := range map[string]uint64{
		"dealer-qualifies-across-an-election":      3915,
		"simulation-blames-deposed-leader":         8410,
		"simulation-confuses-sessions-with-one-id": 3626,
		"simulation-rejects-final-erasure":         9653,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := RunSeed(seed, Options{HasDisaster: true}).Violation; violation != nil {
				t.Fatalf("seed %d: %v", seed, violation)
			}
		})
	}
}

// In this seed, one batch once held a draw and then an operator's absence.
func TestCheckJudgesADrawByTheRecordsBeforeIt(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes several seconds")
	}
	t.Parallel()
	if violation := RunSeed(1008, Options{}).Violation; violation != nil {
		t.Fatal(violation)
	}
}

// In these seeds, a follower on the lying replica's own branch once held a false signature of that replica at the fork.
func TestEarlierFalseSignatureDoesNotPreventAFork(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	t.Parallel()
	for _, seed := range []uint64{8388, 9873} {
		if result := RunSeed(seed, Options{}); result.Violation != nil || result.Forks != 1 {
			t.Errorf("seed %d reports %v after %d forks, expected no violation and one fork", seed, result.Violation,
				result.Forks)
		}
	}
}
