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
	for number := range 3 {
		resume, err := c.PauseNode(slow)
		requireNoError(t, err)
		_, err = c.Administrator.CreateKey(ctx, fmt.Sprint("vault-", number), client.CreateOptions{})
		requireNoError(t, errors.Join(err, resume()))
	}
	isExpected := func(problem *keyforgev1.Problem) bool {
		return strings.Contains(problem.GetDescription(), "causes disputes: "+slow.Name)
	}
	// After a long pause, the operator is offline until its next heartbeat.
	for ; ; time.Sleep(50 * time.Millisecond) {
		status, err := c.Administrator.GetStatus(ctx)
		requireNoError(t, err)
		if slices.ContainsFunc(status.GetProblems(), isExpected) {
			break
		}
	}
	requireClientOutput(t, ctx, c, 0, slow.Name+" (3 late, ", "status")
}
