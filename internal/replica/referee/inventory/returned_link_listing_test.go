package inventory_test

import (
	"fmt"
	"strings"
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
		for _, missing := range f.ListMissingKeys(f.Leader).Records {
			if strings.Contains(missing.Description, "replaced its spending key") {
				return fmt.Errorf("the active link is listed as missing: %s", missing.Description)
			}
		}
		return nil
	})
}
