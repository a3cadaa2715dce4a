package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/testbed/adversary"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// coalition implements adversary.Coalition for at most one cheater, which continues after the faults end.
type coalition struct {
	simulation *simulation
	// cheater is nil if every node is honest.
	cheater *node
	plan    cheat.Plan
}

func (s *simulation) drawCheater() {
	c := &s.coalition
	c.simulation = s
	// The garbage behavior tests the transport, which is not simulated.
	candidates, behaviors := s.operators, slices.DeleteFunc(cheat.ListOperatorBehaviors(), func(b cheat.Behavior) bool { return b == cheat.Garbage })
	switch s.random.IntN(5) {
	case 0:
		return
	case 1:
		candidates, behaviors = s.coordinators, cheat.ListCoordinatorBehaviors()
	}
	c.cheater = drawElement(s, candidates)
	group := cheat.Group{Behavior: drawElement(s, behaviors), Nodes: []string{c.cheater.name},
		StartSeconds: s.drawDuration(faultDuration / 2).Seconds(), Probability: drawElement(s, []float64{0.5, 1})}
	c.plan = cheat.Plan{Seed: s.result.Seed, Groups: []cheat.Group{group}, StartTime: startTime}
	s.logger.Info("cheater", "node", c.cheater.name, "behavior", group.Behavior)
}

// newInterceptor returns nil for an honest node.
func (c *coalition) newInterceptor(options adversary.Options) adversary.Interceptor {
	options.Coalition = c
	switch {
	case c.cheater == nil || c.cheater.name != options.Name:
		return nil
	case c.cheater.role == roleCoordinator:
		return adversary.NewCoordinator(options)
	default:
		return adversary.NewOperator(options)
	}
}

// GetPlan implements adversary.Coalition.
func (c *coalition) GetPlan() *cheat.Plan {
	c.plan.OfflineOperators = nil
	for _, n := range c.simulation.operators {
		if n.process == nil {
			c.plan.OfflineOperators = append(c.plan.OfflineOperators, n.name)
		}
	}
	return &c.plan
}

// GetTime implements adversary.Coalition.
func (c *coalition) GetTime() time.Time { return startTime.Add(c.simulation.clock.Now()) }

// LoadKeys implements adversary.Coalition.
func (c *coalition) LoadKeys(name string) (*identity.KeyFile, error) {
	if name != c.cheater.name {
		return nil, fmt.Errorf("the keys of %s are not those of the cheater, %s", name, c.cheater.name)
	}
	return c.cheater.readKeyFile(), nil
}

// ReportEvent implements adversary.Coalition.
func (c *coalition) ReportEvent(event cheat.Event) {
	c.simulation.logger.Info("cheat", "stage", event.Stage, "session", event.SessionID, "victims", event.Victims)
}
