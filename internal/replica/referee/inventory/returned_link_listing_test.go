package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestKnownIssueReturnedLinkIsListedAsMissing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.abandonReplacement()
	f.Intercept = nil
	f.requireReplacement("kept", "abandoned", 6*time.Second)
	knownissue.Bug{Name: "returned-link-is-listed-as-missing"}.ExpectFailure(t, func() error {
		if records := f.ListMissingKeys(f.Leader).Records; len(records) > 0 {
			return fmt.Errorf("the missing records are %v, expected none", records)
		}
		return nil
	})
}
