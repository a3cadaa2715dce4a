package simulation

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestSimulationEndsAForkOfOneReplica(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes several seconds")
	}
	t.Parallel()
	const expectedText = "that an operator detects the fork"
	knownissue.Bug{Name: "simulation-waits-for-an-uncertified-fork", NeedsRace: true}.ExpectFailure(t, func() error {
		violation := RunSeed(8388, Options{}).Violation
		if violation != nil && !strings.Contains(violation.Error(), expectedText) {
			t.Errorf("the seed reports %v, expected %q", violation, expectedText)
		}
		return violation
	})
}
