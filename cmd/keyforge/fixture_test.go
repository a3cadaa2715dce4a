//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
)

const (
	repositoryRoot = "../.."
	// testTimeout only ends a test that hangs.
	testTimeout = 5 * time.Minute
	// strictShellOptions precedes each shell script. These options ignore the failure of "! COMMAND".
	strictShellOptions = "set -eo pipefail\n"
)

// programDirectory receives the programs of buildPrograms.
var programDirectory string

func TestMain(m *testing.M) {
	var err error
	if programDirectory, err = os.MkdirTemp("", "keyforge-programs-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programDirectory)
	m.Run()
}

var buildPrograms = sync.OnceValue(func() error {
	compiler := exec.Command("go", "build", "-buildvcs=false", "-o", programDirectory, ".", "../keyforge-verify")
	if output, err := compiler.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", compiler, err, output)
	}
	return nil
})

// shell runs command lines in a temporary directory, with the built programs on PATH. It is for the manual's shell
// examples. Other tests use a scriptRunner.
type shell struct {
	*testing.T
	directory string
}

// newShell marks t as parallel, and waits for a slot of the machine.
func newShell(t *testing.T) *shell {
	if testing.Short() {
		t.Skip("builds the programs and starts about 40 processes")
	}
	t.Parallel()
	if err := buildPrograms(); err != nil {
		t.Fatal(err)
	}
	slottest.Acquire(t)
	return &shell{t, t.TempDir()}
}

func (s *shell) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// newCommand returns a command whose process group receives SIGTERM when the test ends, or after testTimeout.
func (s *shell) newCommand(script string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.Context(), testTimeout)
	s.Cleanup(cancel)
	command := exec.CommandContext(ctx, "bash", "-c", strictShellOptions+script)
	command.Dir, command.Stderr = s.directory, new(bytes.Buffer)
	command.Env = append(os.Environ(), "PATH="+programDirectory+":"+os.Getenv("PATH"), "TMPDIR="+s.directory,
		"XDG_STATE_HOME="+s.directory)
	// Bash does not forward a signal to the script's commands, which would keep its pipes open.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	return command
}

func (s *shell) runScript(script string) string {
	s.Helper()
	command := s.newCommand(script)
	output, err := command.Output()
	if err != nil {
		s.Fatalf("%s: %v\n%s", script, err, command.Stderr)
	}
	return string(output)
}

// startServers runs "dev" or "up" commands, and returns once all are ready. stop requires clean exits.
func (s *shell) startServers(commandLines ...string) (stop func()) {
	s.Helper()
	outputByCommand := make(map[*exec.Cmd]*bufio.Reader)
	for _, commandLine := range commandLines {
		if strings.HasPrefix(commandLine, "keyforge dev") {
			commandLine += fmt.Sprint(" --first-port ", slottest.Acquire(s).FirstPort)
		}
		command := s.newCommand("exec " + commandLine)
		output, err := command.StdoutPipe()
		s.requireNoError(errors.Join(err, command.Start()))
		s.Cleanup(func() { _ = command.Wait() })
		outputByCommand[command] = bufio.NewReader(output)
	}
	for command, output := range outputByCommand {
		if line, _ := output.ReadString('\n'); !strings.HasPrefix(line, "ready") {
			s.Fatalf("%s printed %q and returned %v\n%s", command, line, errors.Join(command.Cancel(), command.Wait()),
				command.Stderr)
		}
	}
	return func() {
		for command := range outputByCommand {
			if err := errors.Join(command.Cancel(), command.Wait()); err != nil {
				s.Fatalf("%s: %v\n%s", command, err, command.Stderr)
			}
		}
	}
}

func (s *shell) readProcessIDs(clusterDirectory string) (processIDs []int) {
	s.Helper()
	var manifest struct{ Nodes []struct{ PID int } }
	content, err := os.ReadFile(filepath.Join(s.directory, clusterDirectory, "cluster.json"))
	s.requireNoError(errors.Join(err, json.Unmarshal(content, &manifest)))
	for _, node := range manifest.Nodes {
		processIDs = append(processIDs, node.PID)
	}
	return processIDs
}

// findExample returns the first code block of a Markdown page that contains text.
func (s *shell) findExample(page, text string) string {
	s.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, page))
	s.requireNoError(err)
	for _, match := range regexp.MustCompile("(?s)```\\w*\n(.*?)```").FindAllStringSubmatch(string(content), -1) {
		if strings.Contains(match[1], text) {
			return match[1]
		}
	}
	s.Fatalf("no code block of %s contains %q", page, text)
	return ""
}

// listPromptedCommands returns the command lines of a Markdown page that follow the prompt "$ ", as one script.
func (s *shell) listPromptedCommands(page string) (script string) {
	s.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, page))
	s.requireNoError(err)
	for line := range strings.Lines(string(content)) {
		if commandLine, hasPrompt := strings.CutPrefix(line, "$ "); hasPrompt {
			script += commandLine
		}
	}
	return script
}
