//go:build linux

package main

import (
	"errors"
	"os"
	"os/exec"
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
	t.Parallel()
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
