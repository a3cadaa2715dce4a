package simulation

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestSeedsOfKnownIssuesShowTheirViolations(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes several seconds")
	}
	for name, test := range map[string]struct {
		seed         uint64
		expectedText string
	}{
		"dealer-qualifies-across-an-election":      {3915, "after the leader had received the evidence"},
		"simulation-confuses-sessions-with-one-id": {3626, "although its cheat reached the healthy member"},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.Bug{Name: name, NeedsRace: true}.ExpectFailure(t, func() error {
				violation := RunSeed(test.seed, Options{HasDisaster: true}).Violation
				if violation != nil && !strings.Contains(violation.Error(), test.expectedText) {
					t.Errorf("seed %d reports %v, expected %q", test.seed, violation, test.expectedText)
				}
				return violation
			})
		})
	}
}
