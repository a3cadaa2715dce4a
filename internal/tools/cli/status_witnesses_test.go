package cli

import (
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestStatusListsTheUnhealthyWitnessesByCause(t *testing.T) {
	status := &keyforgev1.GetStatusResponse{RequiredWitnessCount: 3, UncertifiedEntryCount: 2,
		Operators: []*keyforgev1.OperatorStatus{
			{Name: "a", WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_FAILING},
			{Name: "b", WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_HEALTHY},
			{Name: "c"},
			{Name: "d", WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_DISCONNECTED},
			{Name: "e", WitnessHealth: keyforgev1.WitnessHealth_WITNESS_HEALTH_HEALTHY},
		}}
	for _, expected := range []string{"2 of the entries are not certified yet\n",
		"witnesses     2 of 4 healthy, 3 needed\n              1 disconnected: d\n              1 failing: a\n"} {
		if text := formatStatus(status); !strings.Contains(text, expected) {
			t.Errorf("the status is\n%s\nexpected it to contain\n%s", text, expected)
		}
	}
}
