//go:build linux

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestLateSubmissionDoesNotWidenAnExemption(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)
	index := fmt.Sprint(protocoltest.Require(l.createKey(0)).LedgerIndex)
	requireFailure := func(expected string, arguments ...string) {
		t.Helper()
		if err := l.runAdmin(arguments...); !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("%v yields %v, expected %q", arguments, err, expected)
		}
	}
	requireFailure("no holder of the key", "exempt-keys", index)
	l.joinOperators("successor-a", 1)
	l.joinOperators("successor-b", 1)
	l.stopOperators(operators[2:14])
	// The remaining operators are too few for a reshare or a confirmation.
	const unconfirmed = "the latest change is in effect"
	proposal := filepath.Join(t.TempDir(), "proposal.json")
	requireFailure(unconfirmed, "retire", operators[0].Name, "--timeout", "5s")
	requireNoError(t, l.runAdmin("exempt-keys", index, "--output", proposal))
	requireFailure(unconfirmed, "retire", operators[1].Name, "--timeout", "5s")
	requireFailure(unconfirmed, "submit", proposal, "--timeout", "5s")
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRED, operators[0])
	waitForOutput(t, ctx, c, "retirements wait for 1 key that does not move: ledger indices "+index, "status")
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRING, operators[1])
}
