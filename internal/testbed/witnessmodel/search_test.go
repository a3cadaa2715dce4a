package witnessmodel

import (
	"flag"
	"maps"
	"testing"
)

var usesLargeBounds = flag.Bool("large-bounds", false, "also search the models that take minutes and gigabytes")

var (
	fixedSets       = [2][honestSetSize]int{{0, 1, 2}, {0, 1, 2}}
	overlappingSets = [2][honestSetSize]int{{0, 1, 2}, {1, 2, 3}}
	disjointSets    = [2][honestSetSize]int{{0, 1, 2}, {3, 4, 5}}
)

var smallModels = map[string]model{
	"three fences": {initialLedgers: []string{"a"}, sets: fixedSets, maxSize: 1, maxSegmentSize: 1, lastTerm: 3},
	"overlapping segments": {initialLedgers: []string{"aa"}, sets: fixedSets, maxSize: 2, maxSegmentSize: 2,
		lastTerm: 1, maxDeletionCount: 2},
	"fork": {initialLedgers: []string{"aa", "bb"}, sets: fixedSets, maxSize: 2, maxSegmentSize: 1, lastTerm: 1,
		maxDeletionCount: 2},
	"fork at a set change": {initialLedgers: []string{"sa", "aa"}, sets: disjointSets, maxSize: 2, maxSegmentSize: 1,
		lastTerm: 1},
}

var largeModels = map[string]model{
	"recovery with overlapping segments": {initialLedgers: []string{"aa"}, sets: fixedSets, maxSize: 2,
		maxSegmentSize: 2, lastTerm: 2},
	"recovery with deleted pieces": {initialLedgers: []string{"aa"}, sets: fixedSets, maxSize: 2, maxSegmentSize: 1,
		lastTerm: 2, maxDeletionCount: 2},
	"recovery after a fork": {initialLedgers: []string{"aa", "bb"}, sets: fixedSets, maxSize: 2, maxSegmentSize: 1,
		lastTerm: 2},
	"recovery at a set change": {initialLedgers: []string{"sa"}, sets: overlappingSets, maxSize: 2, maxSegmentSize: 1,
		lastTerm: 2},
	"recovery with three entries": {initialLedgers: []string{"aaa"}, sets: fixedSets, maxSize: 3, maxSegmentSize: 1,
		lastTerm: 2},
	"fork with three deletions": {initialLedgers: []string{"aa", "bb"}, sets: fixedSets, maxSize: 2, maxSegmentSize: 1,
		lastTerm: 1, maxDeletionCount: 3},
}

func TestNoCertifiedEntryIsLostOrContradicted(t *testing.T) {
	models := maps.Clone(smallModels)
	if *usesLargeBounds {
		maps.Copy(models, largeModels)
	}
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, err := m.search()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestRemovingAnyRuleCausesAViolation(t *testing.T) {
	for removedRule, modelName := range map[rule]string{
		ruleWriteQuorum:   "three fences",
		ruleDenialQuorum:  "three fences",
		ruleFence:         "three fences",
		ruleHighestTerm:   "three fences",
		ruleRewitness:     "three fences",
		ruleSecondMarker:  "three fences",
		ruleContiguity:    "overlapping segments",
		ruleHead:          "fork",
		ruleOwnSegment:    "fork",
		ruleConflict:      "fork",
		ruleOldSet:        "fork at a set change",
		ruleFirstPosition: "overlapping segments",
		ruleAnchor:        "fork",
	} {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			m := smallModels[modelName]
			m.removedRule = removedRule
			stateCount, err := m.search()
			if err == nil {
				t.Fatalf("none of the %d states of the model %q has a violation", stateCount, modelName)
			}
			t.Log(err)
		})
	}
}
