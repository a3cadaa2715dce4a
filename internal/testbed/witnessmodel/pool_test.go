package witnessmodel

import (
	"fmt"
	"math/bits"
	"testing"

	specification "github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	ruleFullSet     rule = "lost members stay while the set has its minimum size"
	modelPoolSize        = 5
	minWitnessCount      = 4
	wholePool            = operatorMask(1<<modelPoolSize - 1)
)

// operatorMask has one bit per operator.
type operatorMask uint8

func (m operatorMask) countOperators() int { return bits.OnesCount8(uint8(m)) }

// poolState describes a pool whose operators stop and return at any time. The last one is admitted after the start.
type poolState struct {
	admitted, running, lost, members operatorMask
	// requiredSets has a bit for the operatorMask of each set with an unwitnessed entry, and for the latest set.
	requiredSets uint32
}

func (s *poolState) canWitness(running operatorMask) bool {
	for set := range wholePool + 1 {
		if s.requiredSets>>set&1 == 1 &&
			(set&running).countOperators() < specification.NewQuorum(set.countOperators(), 1).AcknowledgementCount {
			return false
		}
	}
	return true
}

// updateSet follows a record that has changed an operator.
func (m *model) updateSet(s poolState) poolState {
	members := s.admitted &^ s.lost
	for operator := operatorMask(1); operator <= wholePool && m.hasRule(ruleFullSet); operator <<= 1 {
		if members.countOperators() < minWitnessCount {
			members |= s.members & operator
		}
	}
	if members != 0 {
		s.members, s.requiredSets = members, s.requiredSets|1<<members
	}
	return s
}

// searchPools fails at a state from which the pool cannot resume while one operator stays away. It also records
// losses during an outage, as replicas can in the moment before they notice one.
func (m *model) searchPools() (stateCount int, err error) {
	initial := m.updateSet(poolState{admitted: wholePool >> 1, running: wholePool})
	queue, seen := []poolState{initial}, map[poolState]bool{initial: true}
	enqueue := func(s poolState) {
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if next := s; s.canWitness(s.running) {
			next.requiredSets = 1 << s.members
			enqueue(next)
		}
		for operator := operatorMask(1); operator <= wholePool; operator <<= 1 {
			if !s.canWitness(wholePool &^ operator) {
				return 0, fmt.Errorf("operator %b alone stops the pool: %+v", operator, s)
			}
			next := s
			next.running ^= operator
			enqueue(next)
			if next = s; s.running&operator != 0 {
				next.admitted, next.lost = s.admitted|operator, s.lost&^operator
			} else {
				next.lost |= operator
			}
			enqueue(m.updateSet(next))
		}
	}
	return len(seen), nil
}

func TestPoolResumesAfterAnyOutage(t *testing.T) {
	stateCount, err := new(model).searchPools()
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d states", stateCount)
}

func TestOneOperatorStopsAPoolWhoseSetShrinks(t *testing.T) {
	_, err := (&model{removedRule: ruleFullSet}).searchPools()
	if err == nil {
		t.Fatal("the pool resumes from every state")
	}
	t.Log(err)
}
