//go:build linux

package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestForbiddenPackagesAreNotLinked(t *testing.T) {
	for directory, pattern := range map[string]string{
		".":                        `internal/testbed|porcupine|(protocol|ledger)test`,
		repositoryRoot + "/client": `pebble|/raft|keyforge/internal/(testbed|referee|operator|coordinator|replication|dkg)`,
	} {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", directory).Output()
		if packages := regexp.MustCompile(`.*(`+pattern+`).*`).FindAllString(string(output), -1); err != nil ||
			len(packages) > 0 {
			t.Errorf("%s imports %v; error %v", directory, packages, err)
		}
	}
}

// A reachable call of a method by reflection, as in text/template, makes the linker keep every
// exported method. That adds megabytes to the resident size of each operator.
func TestLinkerRemovesUnusedMethods(t *testing.T) {
	if testing.Short() {
		t.Skip("links the program")
	}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-dumpdep -s -w", "-o", t.TempDir(),
		".").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "main.main") {
		t.Fatalf("the linker printed no dependencies: error %v, output %.500s", err, output)
	}
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, "<ReflectMethod>") {
			t.Fatalf("a function calls methods by reflection: %s", line)
		}
	}
}

func TestDemoPrintsAKeyAndLeavesNoFile(t *testing.T) {
	s := newShell(t)
	if output := s.runScript("keyforge demo"); !regexp.MustCompile(`public key +[0-9a-f]{64}\n`).MatchString(output) {
		t.Fatalf("the output has no public key:\n%s", output)
	}
	if entries, err := os.ReadDir(s.directory); err != nil || len(entries) > 0 {
		t.Fatalf("the temporary directory holds %v; error %v", entries, err)
	}
}

func TestQuickstartAndResumption(t *testing.T) {
	s := newShell(t)
	example := strings.NewReplacer("bin/keyforge", "keyforge", "/tmp/", "").Replace(s.findExample("README.md",
		"keyforge dev"))
	_, clientScript, _ := strings.Cut(example, "# In another terminal:")
	stop := s.startServers(regexp.MustCompile(`keyforge dev[^#\n]*`).FindString(example) + " --operators 31")
	if output := s.runScript(clientScript); !strings.Contains(output, "The key is valid.") {
		t.Errorf("the quickstart verified no key:\n%s", output)
	}
	issued := s.runScript("keyforge key get vault-1 --profile cluster/client.toml")
	stop()
	for _, processID := range s.readProcessIDs("cluster") {
		if err := syscall.Kill(processID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("process %d still exists after dev has exited: %v", processID, err)
		}
	}

	s.runScript("mv cluster moved")
	defer s.startServers("keyforge dev --dir moved")()
	if read := s.runScript("keyforge key get vault-1 --profile moved/client.toml"); read != issued {
		t.Errorf("the key changed from %s to %s", issued, read)
	}
	s.runScript("keyforge key create after-resumption --profile moved/client.toml")
}

// reservePortRange returns the first of 299 ports below those that "dev" uses. Listening on the port
// before it keeps concurrent runs of this test apart.
func reservePortRange(t *testing.T) int {
	for port := 7600; port < 9000; port += 300 {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { listener.Close() })
			return port + 1
		}
	}
	t.Fatal("no port range is free")
	return 0
}

// The examples run as written, except that machines are on loopback and have 8 operators instead of 30.
func TestDeploymentGuide(t *testing.T) {
	const page = "docs/deployment.md"
	s, firstPort := newShell(t), reservePortRange(t)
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
	defer s.startServers(commandLines...)()
	issued := s.runScript(s.findExample(page, "keyforge status"))
	s.runScript(`cp alice.crt alice.key bob.crt bob.key cluster/clients; cd cluster/clients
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
}
