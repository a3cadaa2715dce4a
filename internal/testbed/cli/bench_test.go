package cli

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

func TestBenchDividesFaultyMembersAmongBehaviors(t *testing.T) {
	flags := benchFlags{faultyMemberCount: 10, faultModes: []string{"worst-delay", "flood", "garbage"}}
	expected := []scenario.Adversary{{Behavior: cheat.WorstDelay, PerCommittee: 4},
		{Behavior: cheat.AccusationFlood, PerCommittee: 3}, {Behavior: cheat.Garbage, Operators: 3}}
	if actual, err := flags.buildAdversaries(); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("adversaries %v, error %v, expected %v", actual, err, expected)
	}
	for _, invalid := range []benchFlags{
		{faultyMemberCount: 1, faultModes: []string{"invalid-share"}},
		{faultyMemberCount: 1, faultModes: []string{"silent", "late"}},
		{faultyMemberCount: 1, faultyOperatorCount: 1, faultModes: []string{"silent"}},
	} {
		if _, err := invalid.buildAdversaries(); err == nil {
			t.Errorf("the flags %+v were accepted", invalid)
		}
	}
}
