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
	// The counts cover one term, and the status omits the operator while a long pause has made it offline.
	for number := 0; ; number++ {
		status, err := c.Administrator.GetStatus(ctx)
		requireNoError(t, err)
		if slices.ContainsFunc(status.GetOperators(), func(operator *keyforgev1.OperatorStatus) bool {
			return operator.GetName() == slow.Name && operator.GetLateDealingCount() < 3
		}) {
			resume, err := c.PauseNode(slow)
			requireNoError(t, err)
			_, err = c.Administrator.CreateKey(ctx, fmt.Sprint("vault-", number), client.CreateOptions{})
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
