package simulation

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// addLyingReplica makes one replica lie until the faults end, because it can prevent convergence. In half of the
// runs all coordinators and some runners cheat too.
func (s *simulation) addLyingReplica() {
	s.result.LyingReplicas++
	s.addCheaters(cheat.LyingReplica, 1, drawElement(s, s.referees))
	for _, n := range s.workers { // With a worker of another replica, it would have both signatures of a key.
		n.isCheater = n.isCheater && n.replica.isCheater
	}
	if s.drawBool(0.5) {
		s.addCheaters(drawElement(s, append(cheat.ListRunnerBehaviors(), cheat.CheatSigning)), 0.5, s.coordinators...)
		s.coalition.plan.Groups[len(s.coalition.plan.Groups)-1].Runners = s.drawRunners()
	}
}

// findLyingReplica returns nil if no replica lies.
func (s *simulation) findLyingReplica() *node {
	if index := slices.IndexFunc(s.referees, func(n *node) bool { return n.isCheater }); index >= 0 {
		return s.referees[index]
	}
	return nil
}

// findLyingGroup returns nil if no replica lies.
func (s *simulation) findLyingGroup() *cheat.Group {
	for index, group := range s.coalition.plan.Groups {
		if group.Behavior == cheat.LyingReplica {
			return &s.coalition.plan.Groups[index]
		}
	}
	return nil
}

// addCheaters adds a group that cheats until the faults end.
func (s *simulation) addCheaters(behavior cheat.Behavior, probability float64, nodes ...*node) {
	group := cheat.Group{Behavior: behavior, Probability: probability, EndSeconds: faultDuration.Seconds()}
	for _, n := range nodes {
		n.isCheater, group.Nodes = true, append(group.Nodes, n.name)
	}
	s.coalition.plan.Groups = append(s.coalition.plan.Groups, group)
	s.logger.Info("cheaters", "nodes", group.Nodes, "behavior", behavior)
}

// recordAttack counts an event of the lying replica.
func (s *simulation) recordAttack(event cheat.Event) {
	s.logger.Info("attack", "name", event.Attack, "stage", event.Stage)
	s.result.Attacks++
	s.attackCounts[event.Attack]++
	s.reportViolation(event.CheckFailure())
	if event.Attack == cheat.ForkRecordAttack {
		s.forkedTimes[record.Timestamp(event.RecordTime)] = true
	}
	for _, n := range s.referees {
		if event.Attack == cheat.StaleReadAttack && slices.Contains(event.Victims, n.name) {
			n.staleReadTime = s.clock.Now()
		}
		if event.Attack == cheat.ForkAttack && slices.Contains(event.Victims, n.name) {
			n.hasOtherLedger = true
		}
	}
}
