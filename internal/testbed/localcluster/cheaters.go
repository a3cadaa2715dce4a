package localcluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// cheaterStream separates the selection of cheaters from the other uses of the scenario's seed.
const cheaterStream = 1 << 62

// planCheats selects the cheaters and writes their plan.
func (c *Cluster) planCheats(s *scenario.Scenario) error {
	random := rand.New(rand.NewPCG(s.Seed, cheaterStream))
	operators, coordinators := c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleCoordinator)
	random.Shuffle(len(operators), func(i, j int) { operators[i], operators[j] = operators[j], operators[i] })
	c.plan = cheat.Plan{Seed: s.Seed, ConfigPaths: make(map[string]string)}
	addAdversaries := func(nodes []*cluster.Node) (names []string) {
		for _, node := range nodes {
			c.adversaries[node.Name], c.plan.ConfigPaths[node.Name] = true, node.Config
			names = append(names, node.Name)
		}
		return names
	}
	for index, adversary := range s.Adversaries {
		group := cheat.Group{Behavior: adversary.Behavior, PerCommittee: adversary.PerCommittee,
			StartSeconds: float64(adversary.Start), Probability: adversary.GetProbability(), VictimCount: adversary.Victims}
		switch {
		case adversary.PerCommittee > 0:
			addAdversaries(c.ListNodes(cluster.RoleOperator))
		case adversary.Coordinators > len(coordinators):
			return fmt.Errorf("adversaries[%d].coordinators is %d, and the cluster has %d", index, adversary.Coordinators, len(coordinators))
		case adversary.Coordinators > 0:
			group.Nodes = addAdversaries(coordinators[:adversary.Coordinators])
		default:
			group.Nodes, operators = addAdversaries(operators[:adversary.Operators]), operators[adversary.Operators:]
		}
		if adversary.Behavior == cheat.Equivocate {
			addAdversaries(coordinators) // Whichever coordinator carries the session must split the dealings.
		}
		c.plan.Groups = append(c.plan.Groups, group)
	}
	if err := os.MkdirAll(c.getWorkPath(), 0o700); err != nil {
		return err
	}
	return cheat.WritePlan(c.getWorkPath(), &c.plan)
}

// UpdatePlan changes the plan and publishes it to the cheaters.
func (c *Cluster) UpdatePlan(update func(*cheat.Plan)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.plan)
	return cheat.WritePlan(c.getWorkPath(), &c.plan)
}

// IsFixedCheater reports whether the named node cheats for the whole run, rather than in single sessions.
func (c *Cluster) IsFixedCheater(name string) bool {
	return slices.ContainsFunc(c.plan.Groups, func(group cheat.Group) bool { return slices.Contains(group.Nodes, name) })
}

// ReadCheatEvents returns what the cheaters have reported so far.
func (c *Cluster) ReadCheatEvents() ([]cheat.Event, error) { return cheat.ReadEvents(c.getWorkPath()) }
