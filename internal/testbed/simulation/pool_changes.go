package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// lostAfter is machine.Settings.LostAfter in a run with pool changes. It exceeds every other absence of an operator.
	lostAfter = 50 * time.Second
	// lossMargin covers the time in which replicas notice the start or the end of an outage.
	lossMargin = 10 * time.Second
)

// poolChange alters the pool of a converged cluster, and leaves it able to converge again.
type poolChange func(*simulation)

var poolChanges = []poolChange{(*simulation).runPoolOutage, (*simulation).runPoolOutage, (*simulation).growPool,
	(*simulation).replaceSetBesideStaleReplicas}

func isPoolChangeSeed(seed uint64) bool { return (seed+2)%17 < 3 }

// getLostAfter returns 0, the default, which no run reaches, unless the run changes its pool.
func (s *simulation) getLostAfter() time.Duration {
	if s.changePool == nil {
		return 0
	}
	return lostAfter
}

// runPoolChange applies the run's change, if it has one.
func (s *simulation) runPoolChange() {
	if s.changePool != nil {
		s.result.PoolChanges++
		s.changePool(s)
		s.waitForConvergence()
	}
}

func (s *simulation) listRunningOperators() []*node {
	return slices.DeleteFunc(slices.Clone(s.operators), func(n *node) bool { return n.process == nil })
}

func (s *simulation) stopNodes(nodes ...*node) {
	for _, n := range nodes {
		s.crashNode(n)
		n.isStopped = true
	}
}

func (s *simulation) resumeNodes(nodes ...*node) {
	for _, n := range nodes {
		n.isStopped = false
		s.clock.Schedule(s.drawDuration(2*time.Second), func() { s.startNode(n) })
	}
}

// runPoolOutage stops the operators one after another, some of them long enough before the rest to be lost, and keeps
// all down beyond lostAfter. The referee must then serve while f of them stay away.
func (s *simulation) runPoolOutage() {
	operators := s.listRunningOperators()
	s.random.Shuffle(len(operators), func(i, j int) { operators[i], operators[j] = operators[j], operators[i] })
	faulty := slices.DeleteFunc(slices.Clone(operators), func(n *node) bool { return !n.isFaultyWitness })
	correct := slices.DeleteFunc(slices.Clone(operators), func(n *node) bool { return n.isFaultyWitness })
	if s.drawBool(0.5) {
		operators = slices.Concat(correct, faulty)
	}
	earlyCount := drawElement(s, []int{0, 0, 1, len(operators) - int(s.genesis.Threshold)})
	s.logger.Info("pool outage", "early_count", earlyCount)
	for index, n := range operators {
		s.stopNodes(n)
		if index < earlyCount {
			s.advanceOutage(lostAfter + lossMargin/2)
		}
		s.advanceOutage(s.drawDuration(2 * time.Second))
	}
	s.advanceOutage(lostAfter + 2*lossMargin)
	s.resumeNodes(correct...)
	s.requireService("the referee serves after the outage of the pool")
	s.resumeNodes(faulty...)
	s.waitForReturns()
}

// advanceOutage advances the clock. That counts toward the loss of the stopped operators if enough others run for a
// quorum of the smallest witness set.
func (s *simulation) advanceOutage(duration time.Duration) {
	quorum := segment.NewQuorum(int(s.genesis.CommitteeSize), s.getFaultLimit())
	for _, n := range s.operators {
		if n.isStopped && len(s.listRunningOperators()) >= quorum.AcknowledgementCount {
			n.absenceDuration += duration
		}
	}
	s.advanceBy(duration)
}

// mayBeLost reports whether the operator has been down for about lostAfter while others could witness, and a ledger of
// size entries can lack its return.
func (n *node) mayBeLost(size uint64) bool {
	return n.absenceDuration >= lostAfter-lossMargin && (n.returnSize == 0 || size < n.returnSize)
}

// waitForReturns waits until no honest operator is offline or lost. No later entry may rely on their absence.
func (s *simulation) waitForReturns() {
	s.waitUntil("no honest operator is lost", func() error {
		for _, operator := range s.history.view.Registry.Operators {
			if n := s.findOperator(operator.SigningKey); !n.isCheater && !operator.IsRemoved() &&
				operator.Availability != record.AvailabilityOnline {
				return fmt.Errorf("%s is %v", n.name, operator.Availability)
			}
		}
		return nil
	})
	for _, n := range s.operators {
		n.returnSize = s.history.view.Size
	}
}

// requireService waits until the referee has acknowledged a new record.
func (s *simulation) requireService(description string) {
	s.runTask(description, func(done func()) {
		s.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(s.allocateName("auditor"))}, done)
	})
}

// admitOperators returns count new operators once they can be drawn.
func (s *simulation) admitOperators(count int) []*node {
	for range count {
		s.runTask("an operator is admitted", s.admitOperator)
	}
	return s.operators[len(s.operators)-count:]
}

// growPool admits operators after a backup. It then empties their stores, and as many others as defeat a restore, which
// the first set alone would not notice. The leader must warn.
func (s *simulation) growPool() {
	s.backups.areStopped = false
	s.runTask("a backup precedes the admissions", s.takeBackupBefore)
	s.backups.areStopped = true
	wiped := slices.Clone(s.admitOperators(2 * (s.getFaultLimit() + 1)))
	s.requireService("the larger set witnesses")
	view := s.history.view
	members := view.GetWitnessSet().Members
	quorum := segment.NewQuorum(len(members), s.getFaultLimit())
	for _, id := range members {
		n := s.findOperator(view.Registry.Operators[id].SigningKey)
		if len(members)-len(wiped) >= quorum.DenialCount && n.witnessLies == 0 && !slices.Contains(wiped, n) {
			wiped = append(wiped, n)
		}
	}
	for _, n := range wiped {
		s.restartNode(n, 0)
		s.wipeWitness(n)
		s.waitUntil("the emptied store has a first position", func() error {
			if n.firstPosition == nil {
				return fmt.Errorf("%s has reported none", n.name)
			}
			return nil
		})
		s.requireService("the emptied store witnesses")
	}
	s.waitForCoverageWarning(true)
	s.backups.areStopped = false
	s.runTask("a backup follows the emptied stores", s.takeBackupBefore)
	s.waitForCoverageWarning(false)
}

func (s *simulation) waitForCoverageWarning(isExpected bool) {
	s.waitUntil(fmt.Sprint("the warning about the witnesses' coverage is shown: ", isExpected), func() error {
		p := s.findLeader().process
		if p == nil || !p.referee.IsLeading() {
			return errNoLeader
		}
		if problems := fmt.Sprint(p.referee.GetStatus().Problems); strings.Contains(problems, "coverage") != isExpected {
			return fmt.Errorf("the problems are %s", problems)
		}
		return nil
	})
}

// replaceSetBesideStaleReplicas retires too many witnesses for a quorum of their set, while two replicas are down. All
// five then restart without those operators, two others on empty disks. So one disk knows that the set is replaced.
func (s *simulation) replaceSetBesideStaleReplicas() {
	if s.findLyingReplica() != nil { // It would be a third faulty replica.
		s.runPoolOutage()
		return
	}
	view, replicas := s.history.view, s.drawHonestReplicas(len(s.referees))
	members := view.GetWitnessSet().Members
	quorum := segment.NewQuorum(len(members), s.getFaultLimit())
	var departing []*node
	for _, id := range members {
		n := s.findOperator(view.Registry.Operators[id].SigningKey)
		if len(members)-len(departing) >= quorum.AcknowledgementCount && !n.isCheater && !n.isFaultyWitness {
			departing = append(departing, n)
		}
	}
	s.logger.Info("the witness set is replaced beside stale replicas")
	s.stopNodes(replicas[:2]...)
	s.admitOperators(len(departing))
	for _, n := range departing {
		n.isRetiring = true
		s.runTask("a retirement starts", func(done func()) { s.commitAction(&record.Retire{Operator: n.name}, done) })
	}
	s.requireService("the new set witnesses")
	s.advanceBy(propagationDelay)
	s.stopNodes(slices.Concat(departing, replicas[2:])...)
	for _, n := range replicas[2:4] {
		n.disk, n.isDamaged = newEmptyDisk(len(n.disk)), true
	}
	s.resumeNodes(replicas...)
	for _, n := range departing {
		n.absenceDuration = lostAfter
	}
	s.requireService("the referee serves without the replaced witnesses")
	s.resumeNodes(departing...)
}

// checkWitnessCount requires that as many operators as a committee has witness the entry after index.
func (s *simulation) checkWitnessCount(view *ledger.View, index uint64) error {
	set, _ := view.GetWitnessSetAt(index + 1)
	if view.Rules.WitnessesEntries && len(set.Members) < int(s.genesis.CommitteeSize) {
		return fmt.Errorf("ledger index %d has %d witnesses, expected at least %d", index+1, len(set.Members),
			s.genesis.CommitteeSize)
	}
	return nil
}

// checkOperatorStates requires a cause for each retirement and loss of an honest operator.
func (s *simulation) checkOperatorStates(view *ledger.View) (err error) {
	for _, operator := range view.Registry.Operators {
		n := s.findOperator(operator.SigningKey)
		if !n.isCheater && (operator.Status != state.StatusActive && !n.isRetiring ||
			operator.Availability == record.AvailabilityLost && !n.mayBeLost(view.Size)) {
			err = errors.Join(err, fmt.Errorf("honest operator %s is %v and %v", operator.Name, operator.Status,
				operator.Availability))
		}
	}
	return err
}
