//go:build linux

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRecoveryFromLessThanTheRecordedBackupNeedsItsOwnFlag(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees, directory := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), t.TempDir()
	shortArchive, recordedArchive := filepath.Join(directory, "short"), filepath.Join(directory, "recorded")
	asAdministrator := func(arguments ...string) []string { return append(arguments, "--profile", c.GetProfilePath()) }
	waitForText := func(expected string, arguments ...string) {
		t.Helper()
		l.waitUntil(func() error {
			output, err := runProgram(ctx, programs.Keyforge, arguments...)
			if !strings.Contains(fmt.Sprintf("%s%v", output, err), expected) {
				return fmt.Errorf("keyforge %q printed %q with error %w, expected %q", arguments, output, err, expected)
			}
			return nil
		})
	}
	l.runClient("key", "create", "vault")
	l.runClient("referee", "backup", "--output", shortArchive)
	l.runClient("admin", "rotate-pool")
	waitForText("The ledger records a backup", asAdministrator("referee", "backup", "--output", recordedArchive)...)
	// An operator that has erased a secret has also copied the earlier record of the backup.
	l.waitUntil(func() error {
		l.runClient("referee", "backup", "--output", recordedArchive)
		output, err := runProgram(ctx, programs.Keyforge, "operator", "status", "--config",
			c.ListNodes(cluster.RoleOperator)[0].Config)
		if err == nil && !strings.Contains(string(output), "key file holds [2]") {
			return fmt.Errorf("the operator's status is %q, expected only epoch 2", output)
		}
		return err
	})

	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	l.requireOutput(true, []string{"referee", "restore", shortArchive, "--config", referees[0].Config})
	requireNoError(t, c.RestartNodes(referees))
	waitForText("The list is complete", asAdministrator("referee", "recover", "--from-backup")...)
	acceptance := asAdministrator("referee", "recover", "--from-backup", "--accept-loss")
	l.requireOutput(false, acceptance, "lost reshare", "do not contain the latest recorded backup")
	l.requireOutput(true, append(acceptance, "--accept-erased-secrets"), "The referee serves again")
}
