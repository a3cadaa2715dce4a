//go:build linux && scripts

package knownissue_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
)

const (
	projectDirectory = "../../.."
	scriptTimeout    = 10 * time.Minute
	// python is Debian's, which has the package python3-cryptography.
	python = "/usr/bin/python3"
)

// fixedScripts must succeed, because their bugs are fixed.
var fixedScripts = []string{"restore/lost-machines-stop-replicas"}

// TestScriptsShowTheirBugs runs each file testdata/AREA/NAME, which prints VIOLATION if its bug occurs.
func TestScriptsShowTheirBugs(t *testing.T) {
	programDirectory, scriptDirectory := buildPrograms(t), protocoltest.Require(filepath.Abs("testdata"))
	for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(scriptDirectory, "*", "*"))) {
		if filepath.Ext(path) != "" {
			continue
		}
		name := protocoltest.Require(filepath.Rel(scriptDirectory, path))
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slottest.Acquire(t)
			if slices.Contains(fixedScripts, name) {
				if output, err := runScript(t, path, programDirectory, scriptDirectory); err != nil {
					t.Fatalf("the script failed with %v:\n%s", err, output)
				}
				return
			}
			knownissue.Bug{Name: name}.ExpectFailure(t, func() error {
				output, err := runScript(t, path, programDirectory, scriptDirectory)
				switch {
				case err != nil && bytes.Contains(output, []byte("VIOLATION")):
					return errors.New(string(output))
				case err != nil:
					t.Fatalf("the setup failed with %v:\n%s", err, output)
				}
				t.Logf("the script ended with error %v:\n%s", err, output)
				return nil
			})
		})
	}
}

// buildPrograms returns a directory with this build.
func buildPrograms(t *testing.T) string {
	runCommand := func(name string, arguments ...string) string {
		process := exec.CommandContext(t.Context(), name, arguments...)
		process.Dir, process.Stderr = projectDirectory, os.Stderr
		return strings.TrimSpace(string(protocoltest.Require(process.Output())))
	}
	directory := filepath.Join(t.TempDir(), "bin")
	runCommand("go", "build", "-buildvcs=false", "-o", directory+"/", "./cmd/...")
	return directory
}

func runScript(t *testing.T, path, programDirectory, scriptDirectory string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	process := exec.CommandContext(ctx, python, "-B", path, programDirectory)
	process.Env = append(os.Environ(), "PYTHONPATH="+scriptDirectory,
		"PROJECT_CHECKOUT="+protocoltest.Require(filepath.Abs(projectDirectory)))
	// The nodes of the script's cluster share its process group.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	process.WaitDelay = time.Second
	return process.CombinedOutput()
}
