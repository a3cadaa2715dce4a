package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// cheaterStream separates the selection of cheaters from the other uses of the scenario's seed.
const cheaterStream = 1 << 62

// PlanCheats selects the cheaters among the named nodes. It also returns the set of nodes that must run as
// adversaries. Equal arguments give the same result on every machine.
func (s *Scenario) PlanCheats(operators, coordinators, referees []string) (cheat.Plan, map[string]bool, error) {
	candidates := slices.Clone(operators)
	rand.New(rand.NewPCG(s.Seed, cheaterStream)).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	plan, adversaries := cheat.Plan{Seed: s.Seed, ConfigPaths: make(map[string]string)}, make(map[string]bool)
	addAdversaries := func(names []string) []string {
		for _, name := range names {
			adversaries[name] = true
		}
		return names
	}
	for index, adversary := range s.Adversaries {
		group := cheat.Group{Behavior: adversary.Behavior, PerCommittee: adversary.PerCommittee,
			StartSeconds: float64(adversary.Start), EndSeconds: float64(adversary.End),
			Probability: adversary.GetProbability(), VictimCount: adversary.Victims}
		switch {
		case adversary.PerCommittee > 0:
			addAdversaries(operators)
		case adversary.Referees > len(referees):
			return plan, nil, fmt.Errorf("adversaries[%d].referees is %d, and the cluster has %d", index, adversary.Referees,
				len(referees))
		case adversary.Referees > 0:
			group.Nodes = addAdversaries([]string{referees[s.Seed%uint64(len(referees))]})
		case adversary.Coordinators > len(coordinators):
			return plan, nil, fmt.Errorf("adversaries[%d].coordinators is %d, and the cluster has %d",
				index, adversary.Coordinators, len(coordinators))
		case adversary.Operators > len(candidates):
			return plan, nil, fmt.Errorf("adversaries[%d].operators is %d, and the cluster has %d honest ones left",
				index, adversary.Operators, len(candidates))
		case adversary.Coordinators > 0:
			group.Nodes = addAdversaries(coordinators[:adversary.Coordinators])
			if adversary.Behavior != cheat.CheatSigning {
				group.Runners = addAdversaries(addWorkers(referees[:min(adversary.Coordinators+1, len(referees))])) // One may lead.
			}
		default:
			group.Nodes, candidates = addAdversaries(candidates[:adversary.Operators]), candidates[adversary.Operators:]
		}
		if adversary.Behavior == cheat.Equivocate {
			addAdversaries(addWorkers(referees)) // Whichever replica runs the session must split the dealings.
		}
		plan.Groups = append(plan.Groups, group)
	}
	return plan, adversaries, nil
}

// addWorkers returns referees, and the names that their separate workers can have.
func addWorkers(referees []string) []string {
	names := slices.Clone(referees)
	for _, referee := range referees {
		for index := range protocol.MaxWorkerCount {
			names = append(names, cluster.FormatWorkerName(referee, index))
		}
	}
	return names
}
