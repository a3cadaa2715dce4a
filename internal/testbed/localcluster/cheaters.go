package localcluster

import (
	"os"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// planCheats selects the cheaters and writes their plan.
func (c *Cluster) planCheats(s *scenario.Scenario) (err error) {
	names := make(map[cluster.Role][]string)
	for _, node := range c.Nodes {
		names[node.Role] = append(names[node.Role], node.Name)
	}
	c.plan, c.adversaries, err = s.PlanCheats(names[cluster.RoleOperator], names[cluster.RoleCoordinator],
		names[cluster.RoleReferee])
	if err != nil {
		return err
	}
	for _, node := range c.Nodes {
		if c.adversaries[node.Name] {
			c.plan.ConfigPaths[node.Name] = node.Config
		}
	}
	if err := os.MkdirAll(c.getWorkPath(), 0o700); err != nil {
		return err
	}
	return cheat.WritePlan(c.getWorkPath(), &c.plan)
}

// GetAdversaryCommand returns the command that runs node as a cheater.
func (p Programs) GetAdversaryCommand(node *cluster.Node, planDirectory string) []string {
	return []string{p.Testbed, "adversary", string(node.Role), "--config", node.Config, "--plan", planDirectory}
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
