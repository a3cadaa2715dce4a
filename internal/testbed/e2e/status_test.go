//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestStatusNamesAnOperatorThatDealsLate(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	slow := c.ListNodes(cluster.RoleOperator)[0]
	readStatus := func() (uint64, *keyforgev1.OperatorStatus) {
		status, err := c.Administrator.GetStatus(ctx)
		requireNoError(t, err)
		operators := status.GetOperators()
		return status.GetTerm(), operators[slices.IndexFunc(operators, func(operator *keyforgev1.OperatorStatus) bool {
			return operator.GetName() == slow.Name
		})]
	}
	// The counts cover one term, and the status omits the operator while a long pause has made it offline.
	// pauseCounts holds, by term, the creates throughout which the operator was paused and online. Three must suffice.
	pauseCounts := make(map[uint64]int)
	for number := 0; ; number++ {
		if term, before := readStatus(); before.GetLateDealingCount() < 3 && pauseCounts[term] < 3 {
			resume, err := c.PauseNode(slow)
			requireNoError(t, err)
			_, err = c.Administrator.CreateKey(ctx, fmt.Sprint("vault-", number), client.CreateOptions{})
			const online = keyforgev1.OperatorState_OPERATOR_STATE_ONLINE
			if laterTerm, after := readStatus(); laterTerm == term && before.GetState() == online && after.GetState() == online {
				pauseCounts[term]++
			}
			requireNoError(t, errors.Join(err, resume()))
			continue
		}
		output := requireClientOutput(t, ctx, c, 0, "", "status")
		if strings.Contains(output, "causes disputes: "+slow.Name) && strings.Contains(output, slow.Name+" (3 late, ") {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
