//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestAdviceAfterARecoveryKeepsTheSharesOfALostKey(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	holders := c.ListNodes(cluster.RoleOperator)[:1]
	waitForWarning := func(isExpected bool) {
		t.Helper()
		l.waitUntil(func() error {
			output, err := runProgram(ctx, programs.Keyforge, "operator", "status", "--config", holders[0].Config)
			if text := string(output); !strings.Contains(text, "caught up") ||
				strings.Contains(text, "keep the data directory") != isExpected {
				return errors.Join(err, fmt.Errorf("the status is %q, expected a warning: %t", text, isExpected))
			}
			return nil
		})
	}
	recorded, path := protocoltest.Require(l.createKey(0)), filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, l.runClient("referee", "backup"), 0o600))
	lost := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "lost", "--profile", c.GetProfilePath()))
	l.waitForStoredShares(2)
	waitForWarning(false)
	l.destroyReplicas()
	l.acceptLoss(path)
	l.resetOperators()
	waitForOutput(t, ctx, c, "repeat that with --accept-loss, and restart", "key", "list")
	l.resumeTenant()
	waitForWarning(true)

	// The operator follows the advice for a damaged directory, and later returns to the one that it has kept.
	directory := holders[0].DataDirectory
	export := []string{"share", "export", lost.PublicKey.String(), "--config", holders[0].Config}
	requireNoError(t, c.KillNodes(holders))
	requireNoError(t, errors.Join(os.Rename(directory, directory+".kept"), os.Mkdir(directory, 0o700)))
	requireNoError(t, c.RestartNodes(holders))
	waitForWarning(false)
	l.requireOutput(false, export, "has no key")
	requireNoError(t, c.KillNodes(holders))
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".kept", directory)))
	requireNoError(t, c.RestartNodes(holders))
	waitForWarning(true)
	l.requireOutput(true, export)
	requireNoError(t, c.Administrator.ResetCheckpoint())
	requireServiceResumes(t, ctx, c, recorded)
}
