package witnessmodel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const (
	ruleAnchoredHeads   rule = "only anchored stores confirm a ledger"
	ruleAnchorAsHead    rule = "a store reports its anchor as its head"
	ruleConfirmedAnchor rule = "only a confirmed ledger supplies an anchor"
	ruleRunningQuorum   rule = "three running replicas replace the anchored stores, and two do not"
	rulePinned          rule = "a store without an anchor reports its operator's pinned checkpoint"
	ruleUpgradeSet      rule = "a ledger without a set asks that of its upgrade"
	ruleFirstSegment    rule = "the first segment waits for anchored stores"
)

const (
	runningQuorum = 3
	// maxStartLedgerSize limits the ledgers, whose first entry is the selection that starts witnessing.
	maxStartLedgerSize = 3
)

type startWitness struct {
	head, anchor string
	isAnchored   bool
	// acknowledged is the ledger of the latest acknowledgement, which outlives the store.
	acknowledged string
}

// startState holds the replicas as one Raft ledger. A witness is absent for as long as it takes no step.
type startState struct {
	witnesses     [honestSetSize]startWitness
	ledger        string
	witnessedSize int
	// acknowledged is the longest ledger that a client has seen. Operators have pinned only its first entry.
	acknowledged string
	// isChecked is set while the replicas serve. runningCount have run since their ledgers were confirmed.
	isChecked    bool
	runningCount int
	// hasRolledBack makes further entries differ from the original ones.
	hasRolledBack, hasEmptiedStore bool
}

// countConsistentReports includes the liar, which confirms every ledger.
func (m *model) countConsistentReports(s *startState) (count, anchoredCount int) {
	count, anchoredCount = 1, 1
	for _, w := range s.witnesses {
		known := w.head
		if m.hasRule(ruleAnchorAsHead) && len(w.anchor) > len(known) {
			known = w.anchor
		}
		pinned := s.acknowledged[:min(len(s.acknowledged), 1)]
		lacksPin := !w.isAnchored && !strings.HasPrefix(s.ledger, pinned) && m.hasRule(rulePinned)
		if !strings.HasPrefix(s.ledger, known) || lacksPin {
			continue
		}
		if count++; w.isAnchored {
			anchoredCount++
		}
	}
	return count, anchoredCount
}

func (m *model) passesStartCheck(s *startState) bool {
	count, anchoredCount := m.countConsistentReports(s)
	requiredCount := runningQuorum
	if !m.hasRule(ruleRunningQuorum) {
		requiredCount--
	}
	return s.ledger == "" && !m.hasRule(ruleUpgradeSet) || count >= writeQuorum && (anchoredCount >= denialQuorum ||
		s.runningCount >= requiredCount || s.witnessedSize == 0 || !m.hasRule(ruleAnchoredHeads))
}

func (m *model) listReplicaSteps(s startState) (steps []startState) {
	addStep := func(isEnabled bool, change func(*startState)) {
		if next := s; isEnabled {
			change(&next)
			steps = append(steps, next)
		}
	}
	entry := map[bool]string{false: "a", true: "b"}[s.hasRolledBack]
	addStep(len(s.ledger) < maxStartLedgerSize && (s.ledger == "" || s.witnessedSize > 0),
		func(next *startState) { next.ledger += entry })
	addStep(m.passesStartCheck(&s), func(next *startState) { next.isChecked, next.runningCount = true, runningQuorum })
	addStep(true, func(next *startState) { next.isChecked = false }) // An election.
	addStep(true, func(next *startState) { next.isChecked, next.runningCount = false, 0 })
	for size := range len(s.ledger) { // Three disks are rolled back. Size 0 precedes the upgrade.
		addStep(!s.hasRolledBack, func(next *startState) {
			next.ledger, next.witnessedSize, next.hasRolledBack = s.ledger[:size], min(s.witnessedSize, size), true
			next.isChecked, next.runningCount = false, min(s.runningCount, runningQuorum-1)
		})
	}
	count := 1
	for _, w := range s.witnesses {
		if w.acknowledged == s.ledger {
			count++
		}
	}
	addStep(s.isChecked && count >= writeQuorum, func(next *startState) {
		next.witnessedSize, next.acknowledged = len(s.ledger), s.ledger
	})
	return steps
}

func (m *model) listStoreSteps(s startState, index int) (steps []startState) {
	w, next := s.witnesses[index], s
	_, anchoredCount := m.countConsistentReports(&s)
	if s.isChecked && areConsistent(w.head, s.ledger) &&
		(s.witnessedSize > 0 || anchoredCount >= denialQuorum || !m.hasRule(ruleFirstSegment)) {
		next.witnesses[index].head, next.witnesses[index].acknowledged = max(w.head, s.ledger), s.ledger
		steps = append(steps, next)
	}
	if next = s; !w.isAnchored && (s.isChecked || !m.hasRule(ruleConfirmedAnchor)) &&
		(s.witnessedSize == 0 || s.witnessedSize == len(s.ledger)) {
		next.witnesses[index].anchor, next.witnesses[index].isAnchored = s.ledger[:s.witnessedSize], true
		steps = append(steps, next)
	}
	// The replicas count the acknowledgements that they have received before a store is emptied.
	if next = s; len(w.acknowledged) <= len(s.acknowledged) || !s.isChecked {
		next.witnesses[index], next.hasEmptiedStore = startWitness{}, true
		steps = append(steps, next)
	}
	return steps
}

// checkStartState requires that a serving ledger holds what was acknowledged. Without a rollback, the replicas must
// pass their check while three have kept running, or no store was emptied.
func (m *model) checkStartState(s *startState) error {
	switch {
	case s.isChecked && !strings.HasPrefix(s.ledger, s.acknowledged):
		return fmt.Errorf("the replicas serve a ledger without an acknowledged entry: %+v", *s)
	case !s.hasRolledBack && (s.runningCount >= runningQuorum || !s.hasEmptiedStore) && !m.passesStartCheck(s):
		return fmt.Errorf("the replicas refuse without a cause: %+v", *s)
	}
	return nil
}

// searchStarts visits every reachable state. refusalCount counts those in which the ledger lacks an acknowledged entry.
func (m *model) searchStarts() (stateCount, refusalCount int, err error) {
	queue, seen := []startState{{}}, map[startState]bool{{}: true}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if err := m.checkStartState(&s); err != nil {
			return len(seen), refusalCount, err
		}
		if !strings.HasPrefix(s.ledger, s.acknowledged) {
			refusalCount++
		}
		steps := m.listReplicaSteps(s)
		for index := range s.witnesses {
			steps = slices.Concat(steps, m.listStoreSteps(s, index))
		}
		for _, next := range steps {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), refusalCount, nil
}

func TestNoRolledBackLedgerIsConfirmed(t *testing.T) {
	t.Parallel()
	stateCount, refusalCount, err := new(model).searchStarts()
	if err != nil || refusalCount == 0 {
		t.Fatalf("%d of %d states lack an acknowledged entry, with error %v", refusalCount, stateCount, err)
	}
	t.Logf("%d states, of which %d lack an acknowledged entry", stateCount, refusalCount)
}

func TestRemovingAnyStartRuleCausesAViolation(t *testing.T) {
	for _, removedRule := range []rule{ruleAnchoredHeads, ruleAnchorAsHead, ruleConfirmedAnchor, ruleRunningQuorum,
		rulePinned, ruleUpgradeSet, ruleFirstSegment} {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			stateCount, _, err := (&model{removedRule: removedRule}).searchStarts()
			if err == nil {
				t.Fatalf("none of the %d states has a violation", stateCount)
			}
			t.Log(stateCount, err)
		})
	}
}
