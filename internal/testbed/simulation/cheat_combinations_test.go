package simulation

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var cheatSeedCount = flag.Uint64("cheat-seed-count", 0,
	"the seeds of TestEachProvableCheatEjectsBesideOtherFaults, if more than one per behavior")

var logsCheatRuns = flag.Bool("cheat-log", false, "print every node's log in that test")

func listProvableBehaviors() []cheat.Behavior {
	behaviors := slices.Concat(cheat.ListOperatorBehaviors(), cheat.ListProvableSigningBehaviors(),
		cheat.ListPadBehaviors())
	return slices.DeleteFunc(behaviors, func(behavior cheat.Behavior) bool { return !behavior.IsProvable() })
}

// isSuitable reports whether the run has what behavior needs: a partner, an ECDSA key, or used pads.
func (s *simulation) isSuitable(behavior cheat.Behavior) bool {
	switch behavior {
	case cheat.CancelingShares:
		return s.getFaultLimit() > 1
	case cheat.InvalidExtension, cheat.InvalidProduct:
		return isECDSACheaterSeed(s.result.Seed)
	case cheat.InvalidPad:
		return isPadSeed(s.result.Seed)
	}
	return true
}

// newCheatSimulation adds to the faults of the first suitable seed from firstSeed: cheaters with behavior, whose
// dealings are often late and whose victims are then absent, closings, pruning, and usually a loss of all witnesses.
func newCheatSimulation(firstSeed uint64, behavior cheat.Behavior) (s *simulation) {
	for seed := firstSeed; s == nil || !s.isSuitable(behavior); seed++ {
		options := Options{HasPruning: true, HasDisaster: firstSeed%4 != 3, HasWorkers: isWorkerSeed(seed)}
		if *logsCheatRuns {
			options.LogOutput = os.Stdout
		}
		s = newSimulation(seed, options)
	}
	if s.ending == endingDisaster {
		s.isEarly, s.allowsWitnessLoss, s.losesWitnesses = false, true, true
	}
	group := cheat.Group{Behavior: behavior, Probability: 1, VictimCount: 1,
		StartSeconds: s.drawDuration(faultDuration / 3).Seconds()}
	for _, n := range slices.Concat(s.coordinators, s.operators) {
		if n.isCheater = n.isFaultyWitness; n.isCheater {
			group.Nodes = append(group.Nodes, n.name)
		}
	}
	s.coalition.plan.Groups = slices.Insert(slices.DeleteFunc(s.coalition.plan.Groups, func(other cheat.Group) bool {
		return other.Behavior != cheat.LyingReplica
	}), 0, group)
	if behavior == cheat.InvalidPad { // The dealers first need pads, and the cheat lasts until one is used.
		s.coalition.plan.Groups[0].StartSeconds = 0
	}
	s.coalition.mutationRate, s.coalition.cheatsOnce, s.coalition.restartsWitness = 0,
		behavior != cheat.InvalidPad, s.drawBool(0.5)
	s.coalition.crashesVictim = behavior == cheat.PoisonAbsent || s.drawBool(0.3)
	delays := make(map[protocol.Digest]time.Duration)
	s.coalition.getDealingDelay = func(response *message.DealResponse) time.Duration {
		digest := response.Dealing.Header.BodyDigest
		if _, isKnown := delays[digest]; !isKnown && s.clock.Now() < faultDuration {
			delays[digest] = s.drawDuration(drawElement(s, []time.Duration{0, 0, time.Second, 6 * time.Second}))
			s.clock.Schedule(delays[digest], func() { s.removeVictims(digest) })
		}
		return delays[digest]
	}
	for range 4 {
		s.clock.Schedule(s.drawDuration(faultDuration), s.closeVault)
	}
	if s.drawBool(0.5) { // A crash of the replica that holds a cheat would exempt that from the checks.
		s.scheduleFaults()
	}
	s.scheduleActions()
	return s
}

// removeVictims usually stops the victims of the dealing with bodyDigest, for up to the rest of the faults.
func (s *simulation) removeVictims(bodyDigest protocol.Digest) {
	for _, dealing := range s.invalidDealings {
		for _, n := range s.operators {
			if dealing.bodyDigest == bodyDigest && slices.Contains(dealing.event.Victims, n.name) && n.process != nil &&
				s.clock.Now() < faultDuration && s.drawBool(0.75) {
				s.restartNode(n, s.limitDuration(s.drawDuration(faultDuration)))
			}
		}
	}
}

func TestEachProvableCheatEjectsBesideOtherFaults(t *testing.T) {
	behaviors := listProvableBehaviors()
	seedCount := max(*cheatSeedCount, uint64(len(behaviors)))
	if testing.Short() {
		seedCount = 2
	}
	var runCount, combinedCount atomic.Uint64
	t.Cleanup(func() {
		if runCount.Load() >= uint64(len(behaviors)) && combinedCount.Load() == 0 {
			t.Error("no run has a verdict, pruning, a closed vault and a last resort")
		}
	})
	for seed := range seedCount {
		behavior := behaviors[seed%uint64(len(behaviors))]
		t.Run(fmt.Sprintf("%d-%s", seed, behavior), func(t *testing.T) {
			t.Parallel()
			s := newCheatSimulation(101*seed, behavior)
			result := s.runToCompletion()
			t.Logf("%s: %d verdicts, %d pruned entries, %d closed keys, %d last resorts", t.Name(), result.Verdicts,
				result.PrunedEntries, len(s.closedKeys), result.LastResorts)
			if runCount.Add(1); min(result.Verdicts, result.PrunedEntries, uint64(len(s.closedKeys)), result.LastResorts) > 0 {
				combinedCount.Add(1)
			}
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}
