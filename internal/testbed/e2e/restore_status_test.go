//go:build linux

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func (l *lifecycle) requireExitStatus(expectedStatus int, expectedText string, arguments ...string) {
	l.Helper()
	output, err := runProgram(l.ctx, programs.Keyforge, arguments...)
	status := command.ExitSuccess
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		status = exitErr.ExitCode()
	}
	if status != expectedStatus || !strings.Contains(fmt.Sprintf("%s%v", output, err), expectedText) {
		l.Fatalf("keyforge %q printed %q with error %v, expected status %d and %q", arguments, output, err, expectedStatus,
			expectedText)
	}
}

// proposeSeparateRetirements returns the path of a proposal with one immediate retirement for each of operators.
func (l *lifecycle) proposeSeparateRetirements(operators []*cluster.Node) (path string) {
	var proposal administration.Proposal
	var changes []*administration.Change
	for _, operator := range operators {
		path = filepath.Join(l.TempDir(), "proposal.json")
		l.runClient("admin", "retire", "--immediate", operator.Name, "--output", path)
		proposal.Changes = nil
		requireNoError(l.T, json.Unmarshal(readFile(l.T, path), &proposal))
		changes = append(changes, proposal.Changes...)
	}
	proposal.Changes = changes
	requireNoError(l.T, os.WriteFile(path, protocoltest.Require(proposal.Encode()), 0o600))
	return path
}

func TestExitStatusesSayWhetherARevocationOrAnArchiveSurvivesADisaster(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), c.ListNodes(cluster.RoleOperator)
	asAdministrator := func(arguments ...string) []string { return append(arguments, "--profile", c.GetProfilePath()) }
	directory, archivistProfile := filepath.Join(t.TempDir(), "archive"), l.addArchivist()
	l.runClient("key", "create", "first")
	l.runClient("referee", "backup", "--output", directory)
	l.runClient("key", "create", "second")
	l.runClient("referee", "backup", "--output", directory)

	proposalPath := l.proposeSeparateRetirements(operators[:2])
	requireNoError(t, c.KillNodes(operators))
	l.requireExitStatus(command.ExitUnavailable, "not certified yet",
		asAdministrator("admin", "revoke-archivist", "archivist", "--timeout", "5s")...)
	l.requireExitStatus(command.ExitUnavailable, "change 2 of 2: ",
		asAdministrator("admin", "submit", proposalPath, "--timeout", "5s")...)
	l.requireExitStatus(command.ExitUnavailable, "not certified yet",
		asAdministrator("admin", "replace-vrf-key", "--timeout", "8s")...)
	requireNoError(t, c.RestartNodes(operators[2:]))
	l.runClient("admin", "replace-vrf-key")
	requireNoError(t, c.KillNodes(referees))

	path := protocoltest.Require(filepath.Glob(filepath.Join(directory, "pages-*")))[0]
	pages, restore := readFile(t, path), []string{"referee", "restore", directory, "--config", referees[0].Config}
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, os.WriteFile(path, pages[:len(pages)-1], 0o600))
	l.requireExitStatus(command.ExitPartial, "only its intact part is restored", restore...)
	l.requireExitStatus(command.ExitFailure, "expected an empty directory", restore...)
	requireNoError(t, c.ReplaceDisk(referees[0], scenario.Empty))
	interruptedFrame := []byte{0, 0, 1, 0, 42}
	requireNoError(t, os.WriteFile(path, slices.Concat(pages, interruptedFrame), 0o600))
	l.requireExitStatus(command.ExitSuccess, "The backup is valid", restore...)

	l.recoverWithoutLoss()
	l.requireExitStatus(command.ExitFailure, "revoked", "referee", "backup", "--profile", archivistProfile)
}
