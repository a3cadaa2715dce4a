//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
)

// The examples run as written, except that machines are on loopback and have 8 operators instead of 30.
func TestDeploymentGuide(t *testing.T) {
	const page = "docs/deployment.md"
	s, firstPort := newShell(t), slottest.Acquire(t).FirstPort
	for _, rack := range []string{"rack1", "rack2", "rack3", "rack4"} {
		s.runScript(strings.NewReplacer("rack1", rack, "--count 30", "--count 8", "/var/lib/keyforge",
			rack).Replace(s.findExample(page, "operator init")))
	}
	for _, machine := range []string{"referee1", "referee2", "referee3", "referee4", "referee5"} {
		s.runScript(strings.NewReplacer("referee1", machine, "/var/lib/keyforge",
			machine).Replace(s.findExample(page, "referee new-key")))
	}
	for _, name := range []string{"alice", "bob", "carol", "custody"} {
		s.runScript(strings.ReplaceAll(s.findExample(page, "credentials create"), "alice", name))
	}
	var machines []string
	machinePattern := regexp.MustCompile(`\{name = "((?:referee|relay|rack)\d)"(, host = "[^"]*")?`)
	topology := machinePattern.ReplaceAllStringFunc(s.findExample(page, "machines = ["), func(match string) string {
		name := machinePattern.FindStringSubmatch(match)[1]
		machines = append(machines, name)
		return fmt.Sprintf(`{name = %q, host = "127.0.0.1", listen_host = "127.0.0.1", first_port = %d`, name,
			firstPort+12*len(machines))
	})
	if strings.Count(topology, `host = "`) != strings.Count(topology, `host = "127.0.0.1"`) {
		t.Fatalf("the topology has a host other than loopback:\n%s", topology)
	}
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "topology.toml"), []byte(topology), 0o600))
	s.runScript("mkdir requests; cp rack?/keys/*.join.json requests; cp referee?/keys/*.crt .")
	s.runScript(s.findExample(page, "genesis propose"))
	var commandLines []string
	for _, machine := range machines {
		s.runScript(fmt.Sprintf("mkdir -p %s; cp -r cluster/machines/%[1]s/* %[1]s", machine))
		commandLines = append(commandLines, "keyforge up "+machine)
	}
	stop := s.startServers(commandLines...)
	s.runScript("cp bob.crt bob.key custody.crt custody.key cluster/clients")
	s.runScript(s.findExample(page, "cp alice.crt"))
	issued := s.runScript("keyforge key create vault-1 --profile cluster/clients/custody.toml")
	checkOnboardingGuide(s)
	s.runScript(`cd cluster/clients
		keyforge admin replace-vrf-key --output change.json --profile alice.toml
		keyforge admin approve change.json --profile bob.toml
		keyforge admin submit change.json --profile alice.toml | grep "ledger index .*VRF key"`)
	if output := s.runScript("! keyforge console --profile cluster/clients/custody.toml 2>&1"); !strings.Contains(output,
		"administrator") {
		t.Errorf("the console printed %q for a tenant, expected a refusal", output)
	}

	// Unless "up" restarts these replicas, no quorum remains.
	for _, machine := range machines[:3] {
		s.requireNoError(syscall.Kill(s.readProcessIDs(machine)[0], syscall.SIGKILL))
	}
	if read := s.runScript(
		"keyforge key get vault-1 --timeout 2m --profile cluster/clients/custody.toml"); !strings.Contains(issued, read) {
		t.Errorf("the key changed from %s to %s", issued, read)
	}

	s.runScript("keyforge referee backup --output archive --profile cluster/clients/alice.toml")
	stop()
	checkRestoreOfDeployment(s, commandLines, issued)
}

// checkOnboardingGuide runs the page's commands, with the endpoints of the test's cluster in its profile.
func checkOnboardingGuide(s *shell) {
	const page = "docs/onboarding.md"
	settings, _, _ := strings.Cut(s.findExample(page, "endpoints = "), "endpoints = ")
	output := s.runScript(fmt.Sprintf(`cd cluster/clients
		printf %%s '%s' >acme.toml; grep endpoints custody.toml >>acme.toml
		printf %%s '%s' >vaults.csv
		%s`, settings, s.findExample(page, "vault_id,curve\n"), s.listPromptedCommands(page)))
	for _, pattern := range []string{`pinned +true`, `client-1003,secp256k1,\w+,open,bc1p`, `Z  sign +request`} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			s.Errorf("the output of %s does not match %q:\n%s", page, pattern, output)
		}
	}
}

// checkRestoreOfDeployment loses every disk of the stopped replicas, whose key files lack the referee secret because
// they generated them, and restores the directory "archive". issued is the output of "key create vault-1".
func checkRestoreOfDeployment(s *shell, commandLines []string, issued string) {
	const (
		eraseDisks = "rm -r referee?/referees/*/data"
		recovery   = "keyforge referee recover --timeout 2m --proposal recovery.json " +
			"--profile cluster/clients/alice.toml"
		// The replicas are not ready before the recovery, so the script waits for their APIs instead.
		startReplicas = `for machine in referee?; do keyforge up $machine >/dev/null & pids="$pids $!"; done
			trap 'kill $pids; wait' EXIT; trap exit TERM
			until grep -q 'referees  *5 of 5' < <(keyforge status --timeout 2s --profile cluster/clients/alice.toml); do
				sleep 0.1
			done
			`
	)
	output := s.runScript(eraseDisks + "\n" + startReplicas + "! " + recovery + " --accept-loss 2>&1")
	if !strings.Contains(output, "holds no ledger") {
		s.Errorf("a recovery of five empty disks printed %q, expected a request for a restore", output)
	}
	var startOthers string
	for _, commandLine := range commandLines[protocol.RefereeCount:] {
		startOthers += commandLine + ` >/dev/null & pids="$pids $!"` + "\n"
	}
	const restoreReplicas = `trap 'kill $pids; wait' EXIT
		keyforge referee fence --output fence.json --profile cluster/clients/alice.toml >&2
		keyforge admin approve fence.json --profile cluster/clients/bob.toml >&2
		for config in referee[12]/referees/*/config.toml; do
			keyforge referee restore archive --fence fence.json --config "$config" >&2
		done
		`
	script := eraseDisks + "\n" + startOthers + restoreReplicas + startReplicas
	if read := s.runScript(script + fmt.Sprintf(`if %[1]s >refusal 2>&1; then exit 1; fi
		grep "lacks 1 signature" refusal >&2
		keyforge admin approve recovery.json --profile cluster/clients/bob.toml >&2
		%[1]s >&2
		keyforge key get vault-1 --timeout 2m --profile cluster/clients/custody.toml`, recovery)); read != issued {
		s.Errorf("the restore changed the key from %s to %s", issued, read)
	}
}
