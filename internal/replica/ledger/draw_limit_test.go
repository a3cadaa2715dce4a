package ledger_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestVaultWhoseCommitteesAllFailGetsNoOther(t *testing.T) {
	f, hasFailed := newVersion3Fixture(ledgertest.NewCluster(60, 4, 3)), make(map[string]bool)
	for range state.MaxDrawCount {
		hasFailed[fmt.Sprint(f.abortNextSession("vault"))] = true
	}
	knownissue.Bug{Name: "all-draws-fail"}.ExpectFailure(t, func() error {
		for range 2 * state.MaxDrawCount {
			if !hasFailed[fmt.Sprint(f.abortNextSession("vault"))] {
				return nil
			}
		}
		return fmt.Errorf("every later session draws one of the %d committees that have failed", len(hasFailed))
	})
}
