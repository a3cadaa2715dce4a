//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func getAuthorityPath(node *cluster.Node) string {
	return filepath.Join(filepath.Dir(node.KeyFile), node.Name+".authority")
}

func TestStatusReportsAnUnstoredAuthorityChange(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, operator := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)[0]
	nodes := append(c.ListNodes(cluster.RoleReferee), operator)
	waitForReports := func(isExpected bool) {
		checkReport := func(output string, err error) error {
			const text = "cannot store authority change 1"
			if err == nil && strings.Contains(output, text) != isExpected {
				return fmt.Errorf("the status is %q, expected the presence of %q to be %t", output, text, isExpected)
			}
			return err
		}
		for endpoint := range c.Administrator.GetEndpointCount() {
			l.waitUntil(func() error {
				status, err := c.Administrator.GetReplicaStatus(ctx, endpoint)
				return checkReport(fmt.Sprint(status.GetProblems()), err)
			})
		}
		l.waitUntil(func() error {
			output, err := runProgram(ctx, programs.Keyforge, "operator", "status", "--config", operator.Config)
			return checkReport(string(output), err)
		})
	}
	for _, node := range nodes {
		requireNoError(t, os.Mkdir(getAuthorityPath(node), 0o700))
	}
	l.waitUntil(func() error { return l.runAdmin("replace-vrf-key") })
	waitForReports(true)
	for _, node := range nodes {
		requireNoError(t, os.Remove(getAuthorityPath(node)))
	}
	waitForReports(false)
}

// The witnesses' segments hold the change, so its acknowledgement does not wait for the nodes' authority files.
func TestUnstoredAuthorityChangeIsLearnedAndWrittenAgain(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	nodes := append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleReferee)[0],
		c.ListNodes(cluster.RoleCoordinator)[0])
	for _, node := range nodes {
		requireNoError(t, os.Mkdir(getAuthorityPath(node), 0o700)) // Every write fails to replace the directory.
	}
	l := newLifecycle(ctx, t, c)
	requireNoError(t, l.runAdmin("replace-vrf-key"))
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		l.waitForStatus(node, func(status *control.Status) bool {
			return strings.Contains(fmt.Sprint(status.Warnings), "cannot store authority change 1")
		})
	}
	forgetful := nodes[:1] // It restarts without the change.
	requireNoError(t, c.KillNodes(forgetful))
	for _, node := range nodes {
		requireNoError(t, os.Remove(getAuthorityPath(node)))
	}
	l.restartNodes(forgetful...)
	for _, node := range nodes {
		l.waitUntil(func() error {
			_, err := os.ReadFile(getAuthorityPath(node))
			return err
		})
	}
	l.waitUntil(func() error { return l.runAdmin("replace-vrf-key") })
}
