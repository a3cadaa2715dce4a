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
	if err := l.runAdmin("exempt-keys", index); !strings.Contains(fmt.Sprint(err), "no holder of the key") {
		t.Fatalf("an exemption without a retirement yields %v, expected a refusal", err)
	}
	l.joinWitnesses()
	l.stopOperators(operators[2:14]) // The remaining holders are too few for a reshare.
	proposal := filepath.Join(t.TempDir(), "proposal.json")
	requireNoError(t, l.runAdmin("retire", operators[0].Name))
	requireNoError(t, l.runAdmin("exempt-keys", index, "--output", proposal))
	requireNoError(t, l.runAdmin("retire", operators[1].Name))
	requireNoError(t, l.runAdmin("submit", proposal))
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRED, operators[0])
	waitForOutput(t, ctx, c, "retirements wait for 1 key that does not move: ledger indices "+index, "status")
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRING, operators[1])
}
