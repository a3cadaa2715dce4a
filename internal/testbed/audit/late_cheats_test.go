package audit

import (
	"slices"
	"testing"
)

func TestEachCheaterGetsOneWaitForItsVerdict(t *testing.T) {
	honest, outstanding, ejected, twoOutstanding := new(EjectionAudit), newEjectionAudit(), newEjectionAudit(),
		newEjectionAudit()
	second := twoOutstanding.Events[0]
	second.Node = "operator-3"
	outstanding.Verdicts, twoOutstanding.Verdicts, twoOutstanding.Events = nil, nil, append(twoOutstanding.Events, second)
	// Each case holds the inputs before the first wait, and after each expected one.
	for name, states := range map[string][]*EjectionAudit{
		"no cheat":                         {honest, honest},
		"timely verdict":                   {outstanding, ejected},
		"cheat during the read":            {honest, outstanding, ejected},
		"late cheat without a verdict":     {honest, outstanding, outstanding},
		"late cheat beside an overdue one": {outstanding, twoOutstanding},
	} {
		waitCount := 0
		var readIndices []int
		err := states[0].ReadAfterVerdicts(func() { waitCount++ }, func() (*EjectionAudit, error) {
			if waitCount >= len(states) {
				t.Fatalf("%s: wait %d exceeds the expected count", name, waitCount)
			}
			readIndices = append(readIndices, waitCount)
			return states[waitCount], nil
		})
		if expected := []int{1, 2}[:len(states)-1]; err != nil || !slices.Equal(readIndices, expected) {
			t.Errorf("%s: the reads follow the waits %v with error %v, expected %v", name, readIndices, err, expected)
		}
	}
}
