package cli

import (
	"slices"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestStatusListsTheLargestRepairsWithRateAndEnd(t *testing.T) {
	stalled := &keyforgev1.RepairProgress{Cause: keyforgev1.RepairCause_REPAIR_CAUSE_MARGIN, TotalKeyCount: 1,
		RemainingKeyCount: 1}
	status := &keyforgev1.GetStatusResponse{Repairs: append(slices.Repeat([]*keyforgev1.RepairProgress{stalled}, 11),
		&keyforgev1.RepairProgress{Cause: keyforgev1.RepairCause_REPAIR_CAUSE_RETIREMENT, Operator: "a", TotalKeyCount: 900,
			RemainingKeyCount: 200, KeysPerSecond: 0.254, ExpectedEndTime: "2027-01-02T03:04:05Z"})}
	for _, expected := range []string{"repair        2 more, which --json lists\n",
		"repair        retirement of a: 700 of 900 keys done, 0.25 a second, expected to end at 2027-01-02T03:04:05Z\n" +
			"repair        keys with too few live holders: 0 of 1 key done, no recent progress\n"} {
		if text := formatStatus(status); !strings.Contains(text, expected) {
			t.Errorf("the status is\n%s\nexpected it to contain\n%s", text, expected)
		}
	}
}
