package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/adversary"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// coalition implements adversary.Coalition. The cheaters may continue after the faults end.
type coalition struct {
	simulation *simulation
	plan       cheat.Plan
	// mutationRate is the probability that a mutated copy precedes a cheater's message.
	mutationRate float64
	// cheatsOnce keeps a later conviction from hiding lost evidence.
	cheatsOnce bool
	// crashesVictim crashes an honest member of each new key's session with a cheater, until a share is recovered.
	crashesVictim bool
	// restartsWitness restarts a member soon after it is sent an equivocator's second header.
	restartsWitness bool
	// getDealingDelay, if set, returns how long a cheater keeps a dealing before it sends it.
	getDealingDelay func(*message.DealResponse) time.Duration
}

// witnessRestartDelay lets some witnesses sync the header before their restart, and others not.
const witnessRestartDelay = 5 * time.Millisecond

// isRecoverySeed reports whether the run makes a member recover its share from recovery data.
func isRecoverySeed(seed uint64) bool { return seed%5 == 1 }

func (s *simulation) drawCheater() {
	c := &s.coalition
	c.simulation, c.plan = s, cheat.Plan{Seed: s.result.Seed, StartTime: startTime}
	// The garbage behavior tests the transport, which is not simulated.
	candidates, behaviors := s.operators, slices.DeleteFunc(cheat.ListOperatorBehaviors(), func(b cheat.Behavior) bool {
		return b == cheat.Garbage
	})
	behaviors = append(behaviors, cheat.WorstDelay)
	c.crashesVictim = isRecoverySeed(s.result.Seed)
	switch variant := s.random.IntN(5); {
	case c.crashesVictim:
		behaviors = []cheat.Behavior{cheat.PoisonAbsent}
	case variant == 0:
		return
	case variant == 1:
		candidates, behaviors = s.coordinators, cheat.ListRunnerBehaviors()
	case variant == 2: // Only the victim can detect these.
		behaviors = []cheat.Behavior{cheat.InvalidShare, cheat.PoisonAbsent}
	}
	if !c.crashesVictim && s.drawBool(0.3) {
		behaviors = []cheat.Behavior{cheat.InvalidPartial, cheat.DelaySigning}
		if candidates[0].role == roleCoordinator {
			behaviors = []cheat.Behavior{cheat.CheatSigning}
		}
	}
	c.mutationRate = drawElement(s, []float64{0, 0, 0.3})
	group := cheat.Group{Behavior: drawElement(s, behaviors), StartSeconds: s.drawDuration(faultDuration / 2).Seconds(),
		Probability: drawElement(s, []float64{0.5, 1}), VictimCount: s.random.IntN(2)}
	if seed := s.result.Seed; isECDSACheaterSeed(seed) && !c.crashesVictim && candidates[0].role == roleOperator {
		group.Behavior, group.StartSeconds = ecdsaBehaviors[seed/8%uint64(len(ecdsaBehaviors))], 0
	}
	for _, index := range s.random.Perm(len(candidates))[:s.genesis.CommitteeSize-s.genesis.Threshold] {
		candidates[index].isCheater, group.Nodes = true, append(group.Nodes, candidates[index].name)
	}
	c.cheatsOnce = s.drawBool(0.5)
	if c.crashesVictim {
		group.StartSeconds, group.Probability, c.mutationRate, c.cheatsOnce = 0, 1, 0, false
	}
	if s.ending != endingNone && candidates[0].role == roleCoordinator { // Signing needs an honest coordinator.
		group.EndSeconds = faultDuration.Seconds()
	}
	if candidates[0].role == roleCoordinator {
		group.Runners = s.drawRunners()
	}
	c.plan.Groups = []cheat.Group{group}
	if isPadSeed(s.result.Seed) && candidates[0].role == roleOperator {
		s.planPadCheats()
		group = c.plan.Groups[0]
	}
	c.restartsWitness = group.Behavior == cheat.Equivocate && s.result.Seed%2 == 0
	if group.Behavior == cheat.CancelingShares && s.result.Seed%2 == 0 {
		s.addColludingRunners(cheat.ForgeCheck)
	}
	if group.Behavior == cheat.InvalidShare && s.result.Seed%2 == 0 {
		s.addColludingRunners(cheat.WithholdDealings)
	}
	s.logger.Info("cheaters", "nodes", group.Nodes, "behavior", group.Behavior, "mutation_rate", c.mutationRate)
}

// addColludingRunners gives some runners behavior.
func (s *simulation) addColludingRunners(behavior cheat.Behavior) {
	s.coalition.plan.Groups = append(s.coalition.plan.Groups,
		cheat.Group{Behavior: behavior, Probability: 1, Runners: s.drawRunners()})
}

// drawRunners returns the names of three replicas and of their workers. Their runners cheat, and their ledgers and
// signatures are honest.
func (s *simulation) drawRunners() (names []string) {
	for _, index := range s.random.Perm(len(s.referees))[:3] {
		names = append(names, s.referees[index].name)
		for _, n := range s.workers {
			if n.replica == s.referees[index] {
				names = append(names, n.name)
			}
		}
	}
	return names
}

// crashVictim makes an honest member absent before the cheaters deal, because random crashes rarely do.
func (s *simulation) crashVictim(descriptor *protocol.Descriptor) {
	isCheater := func(member protocol.Member) bool { return s.findOperator(member.SigningKey).isCheater }
	if descriptor.IsReshare() || s.result.Recoveries > 0 || s.clock.Now() >= faultDuration ||
		len(s.coalition.GetPlan().OfflineOperators) > 0 || !slices.ContainsFunc(descriptor.Members, isCheater) {
		return
	}
	victim := drawElement(s, slices.DeleteFunc(slices.Clone(descriptor.Members), isCheater))
	s.restartNode(s.findOperator(victim.SigningKey), s.limitDuration(attemptTimeout))
}

func (s *simulation) restartWitness(name string) {
	for _, n := range s.operators {
		if n.name == name && n.process != nil && s.clock.Now() < faultDuration {
			s.restartNode(n, s.limitDuration(attemptTimeout))
		}
	}
}

// newInterceptor returns nil for an honest node.
func (c *coalition) newInterceptor(n *node, options adversary.Options) adversary.Interceptor {
	options.Coalition = c
	switch {
	case n.role == roleWorker || !n.isCheater && n.role == roleReferee:
		return adversary.NewRunner(options) // Whichever runner has the session delivers an equivocator's dealings.
	case !n.isCheater:
		return nil
	case n.role == roleReferee:
		return adversary.NewReplica(options)
	case n.role == roleCoordinator:
		return adversary.NewCoordinator(options)
	default:
		return adversary.NewOperator(options)
	}
}

func (c *coalition) cheatsAfterFaults(n *node) bool {
	return slices.ContainsFunc(c.plan.Groups, func(group cheat.Group) bool {
		return group.EndSeconds == 0 && slices.Contains(group.Nodes, n.name)
	})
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
	for _, n := range c.simulation.nodes {
		if n.name == name && (n.isCheater || n.role == roleReferee || n.role == roleWorker) {
			return n.readKeyFile(), nil
		}
	}
	return nil, fmt.Errorf("%s is not a cheater", name)
}

// ReportEvent implements adversary.Coalition.
func (c *coalition) ReportEvent(event cheat.Event) {
	if event.Behavior == cheat.LyingReplica {
		c.simulation.recordAttack(event)
		return
	}
	c.simulation.reportViolation(event.CheckFailure())
	c.simulation.observeCheat(event)
	isInvalidShare := slices.Contains([]cheat.Behavior{cheat.InvalidShare, cheat.CancelingShares, cheat.PoisonAbsent},
		event.Behavior)
	c.simulation.isNextDealingInvalid = isInvalidShare && event.Stage == cheat.StageInjected
	if hasInvalidDealing(event.Behavior) && (!isInvalidShare || event.Stage == cheat.StageInjected) {
		c.simulation.nextInvalidDealing = &invalidDealing{event: event}
	}
	if event.Behavior == cheat.Equivocate && c.restartsWitness && len(event.Victims) > 0 {
		c.simulation.clock.Schedule(witnessRestartDelay, func() { c.simulation.restartWitness(event.Victims[0]) })
	}
	if c.cheatsOnce && event.Behavior.IsProvable() {
		c.simulation.clock.Schedule(monitorInterval, func() { c.plan.Groups[0].Probability = 0 })
	}
	c.simulation.logger.Info("cheat", "stage", event.Stage, "session", event.SessionID, "victims", event.Victims)
}

// failsProbes reports whether the operator answers no probe, withholds pads or mutates its proofs, so that draws may
// skip it.
func (s *simulation) failsProbes(n *node) bool {
	if n.isCheater && s.coalition.mutationRate > 0 {
		return true
	}
	return slices.ContainsFunc(s.coalition.plan.Groups, func(group cheat.Group) bool {
		return slices.Contains([]cheat.Behavior{cheat.Silent, cheat.RefusePads, cheat.DelayPads}, group.Behavior) &&
			slices.Contains(group.Nodes, n.name)
	})
}
