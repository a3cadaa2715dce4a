//go:build linux

package main

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestKnownIssueRecoverPollsOnlyTheRestoredReplica(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	c.runCommands("keyforge key create vault; " + backUpReferee)
	c.restoreArchive()
	knownissue.Bug{Name: "recover-polls-only-the-source-replica", NeedsRace: true}.ExpectFailure(t, func() error {
		command := c.newCommand(shellFunctions +
			"exec keyforge referee recover --from-backup --accept-loss --timeout 20s 2>&1")
		pipe, err := command.StdoutPipe()
		c.requireNoError(errors.Join(err, command.Start()))
		defer func() { _ = command.Wait() }()
		output := bufio.NewReader(pipe)
		for line := ""; !strings.Contains(line, "rejoining"); {
			if line, err = output.ReadString('\n'); err != nil {
				return nil // The command has ended without starting a recovery.
			}
		}
		// The pause keeps the command from seeing the referee serve. It may have exited already.
		_ = command.Process.Signal(syscall.SIGSTOP)
		err = c.newCommand(shellFunctions + "keyforge key get vault").Run()
		c.requireNoError(syscall.Kill(c.processIDs[c.manifest.ListNodes(cluster.RoleReferee)[0].Name], syscall.SIGKILL))
		_ = command.Process.Signal(syscall.SIGCONT)
		if rest, _ := io.ReadAll(output); err == nil && strings.Contains(string(rest), "do not serve yet") {
			return errors.New("the command says that the replicas do not serve, although they do")
		}
		return nil
	})
}
