//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// TestScripts runs each file of testdata/scripts. newScriptRunner lists the commands that it adds to testscript's.
func TestScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/scripts/*.txtar")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata/scripts has %d scripts; error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txtar"), func(t *testing.T) {
			r := newScriptRunner(t)
			defer r.stopCluster()
			r.runFile(t, path)
		})
	}
}

type scriptCommand = func(ts *testscript.TestScript, isNegated bool, arguments []string)

// scriptRunner runs testscript scripts, one at a time, which share one cluster. Each starts in the cluster's directory,
// with the administrator's profile in KEYFORGE_PROFILE. $WORK holds the script's own files.
type scriptRunner struct {
	*shell
	commands map[string]scriptCommand
	// stopServers is nil unless the cluster runs.
	stopServers func()
	proxy       *lossyProxy
	// exitStatus is that of the latest keyforge or keyforge-verify.
	exitStatus int
}

func newScriptRunner(t *testing.T) *scriptRunner {
	r := &scriptRunner{shell: newShell(t)}
	r.requireNoError(os.Mkdir(filepath.Join(r.directory, "cluster"), 0o700))
	r.commands = map[string]scriptCommand{
		"keyforge":                   r.newProgramCommand("keyforge"),
		"keyforge-verify":            r.newProgramCommand("keyforge-verify"),
		"exit-status":                newScriptCommand(1, r.requireExitStatus),
		"start-cluster":              newScriptCommand(0, r.startCluster),
		"stop-cluster":               newScriptCommand(0, func(*testscript.TestScript, []string) { r.stopCluster() }),
		"start-proxy":                newScriptCommand(0, r.startProxy),
		"inject-fault":               newScriptCommand(1, r.injectFault),
		"require-fault":              newScriptCommand(1, r.requireFault),
		"run-example":                newScriptCommand(2, r.runScriptExample),
		"save-example":               newScriptCommand(3, r.saveScriptExample),
		"create-profile":             newScriptCommand(1, createProfiles),
		"create-unreachable-profile": newScriptCommand(0, createUnreachableProfile),
		"create-join-request":        newScriptCommand(1, createJoinRequest),
		"wait-for-output":            newScriptCommand(2, waitForOutput),
		"capture":                    newScriptCommand(3, captureMatch),
		"print-field":                newScriptCommand(1, printField),
	}
	return r
}

func newScriptCommand(minArgumentCount int, run func(*testscript.TestScript, []string)) scriptCommand {
	return func(ts *testscript.TestScript, isNegated bool, arguments []string) {
		if isNegated || len(arguments) < minArgumentCount {
			ts.Fatalf("the command needs at least %d arguments, and cannot be negated", minArgumentCount)
		}
		run(ts, arguments)
	}
}

// inlineTest runs a script in the goroutine of its test, which already is parallel and holds a slot.
type inlineTest struct{ *testing.T }

func (inlineTest) Parallel()                              {}
func (inlineTest) Verbose() bool                          { return testing.Verbose() }
func (t inlineTest) Run(_ string, run func(testscript.T)) { run(t) }

func (r *scriptRunner) runFile(t *testing.T, path string) {
	testscript.RunT(inlineTest{t}, testscript.Params{Files: []string{path}, Cmds: r.commands,
		Deadline: time.Now().Add(testTimeout),
		Condition: func(name string) (bool, error) {
			if name != "root" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return os.Geteuid() == 0, nil
		},
		Setup: func(environment *testscript.Env) error {
			environment.Cd = filepath.Join(r.directory, "cluster")
			environment.Setenv("PATH", programDirectory+":"+os.Getenv("PATH"))
			environment.Setenv("XDG_STATE_HOME", r.directory)
			environment.Setenv("KEYFORGE_PROFILE", "client.toml")
			return nil
		}})
}

func (r *scriptRunner) runText(t *testing.T, script string) {
	path := filepath.Join(t.TempDir(), "inline.txtar")
	if err := os.WriteFile(path, []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	r.runFile(t, path)
}

// newProgramCommand implements "[!] PROGRAM ARGUMENT...". Unlike "! exec", it accepts neither a crash nor a timeout.
func (r *scriptRunner) newProgramCommand(program string) scriptCommand {
	return func(ts *testscript.TestScript, isNegated bool, arguments []string) {
		r.exitStatus = 0
		err := ts.Exec(program, arguments...)
		if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.Exited() {
			r.exitStatus, err = exit.ExitCode(), nil
		}
		ts.Check(err)
		if (r.exitStatus != 0) != isNegated || strings.Contains(ts.ReadFile("stderr"), "\ngoroutine ") {
			ts.Fatalf("unexpected exit with status %d", r.exitStatus)
		}
	}
}

// requireExitStatus implements "exit-status STATUS".
func (r *scriptRunner) requireExitStatus(ts *testscript.TestScript, arguments []string) {
	if strconv.Itoa(r.exitStatus) != arguments[0] {
		ts.Fatalf("the exit status is %d, expected %s", r.exitStatus, arguments[0])
	}
}

// startCluster implements "start-cluster [FLAG...]", which creates or resumes a cluster of 31 operators.
func (r *scriptRunner) startCluster(_ *testscript.TestScript, flags []string) {
	r.stopServers = r.startServers("keyforge dev --dir cluster --operators 31 " + strings.Join(flags, " "))
}

// stopCluster implements "stop-cluster", which requires a clean exit.
func (r *scriptRunner) stopCluster() {
	if stop := r.stopServers; stop != nil {
		r.stopServers = nil
		stop()
	}
}

// startProxy implements "start-proxy", which puts a lossyProxy between client.toml and the replicas.
func (r *scriptRunner) startProxy(*testscript.TestScript, []string) { r.proxy = r.startLossyProxy() }

// injectFault implements "inject-fault drop-response|hide-changes|truncate-key-file".
func (r *scriptRunner) injectFault(ts *testscript.TestScript, arguments []string) {
	switch arguments[0] {
	case "drop-response":
		r.proxy.dropsResponse.Store(true)
		ts.Defer(func() { r.proxy.dropsResponse.Store(false) })
	case "hide-changes":
		r.proxy.hidesChanges.Store(true)
	case "truncate-key-file":
		r.proxy.truncatesKeyFile.Store(true)
	default:
		ts.Fatalf("unknown fault %q", arguments[0])
	}
}

// requireFault implements "require-fault FAULT", which fails unless the injected fault has affected a response.
func (r *scriptRunner) requireFault(ts *testscript.TestScript, arguments []string) {
	if !map[string]bool{
		"drop-response":     !r.proxy.dropsResponse.Load(),
		"hide-changes":      r.proxy.hiddenChangeCount.Load() > 0,
		"truncate-key-file": r.proxy.lostEndpoint.Load() != nil,
	}[arguments[0]] {
		ts.Fatalf("fault %q has affected no response", arguments[0])
	}
}

// runScriptExample implements "run-example PAGE TEXT", which runs the page's first code block that contains TEXT.
func (r *scriptRunner) runScriptExample(ts *testscript.TestScript, arguments []string) {
	ts.Check(ts.Exec("bash", "-c", strictShellOptions+r.findExample(arguments[0], arguments[1])))
}

// saveScriptExample implements "save-example PAGE TEXT FILE", which writes that code block to FILE.
func (r *scriptRunner) saveScriptExample(ts *testscript.TestScript, arguments []string) {
	ts.Check(os.WriteFile(ts.MkAbs(arguments[2]), []byte(r.findExample(arguments[0], arguments[1])), 0o600))
}

// createProfiles implements "create-profile NAME...", which writes NAME.crt, NAME.key and NAME.toml.
func createProfiles(ts *testscript.TestScript, names []string) {
	settings := regexp.MustCompile(`(?m)^(certificate|private_key|checkpoint_file).*\n`).
		ReplaceAllString(ts.ReadFile("client.toml"), "")
	for _, name := range names {
		ts.Check(ts.Exec("keyforge", "credentials", "create", name))
		ts.Check(os.WriteFile(ts.MkAbs(name+".toml"),
			fmt.Appendf(nil, "certificate = \"%s.crt\"\nprivate_key = \"%[1]s.key\"\n%s", name, settings), 0o600))
	}
}

// createUnreachableProfile implements "create-unreachable-profile". It writes unreachable.toml, a copy of client.toml
// whose endpoint is the address of a coordinator, which serves no API.
func createUnreachableProfile(ts *testscript.TestScript, _ []string) {
	address := regexp.MustCompile(`(?m)^listen = (.*)`).
		FindStringSubmatch(ts.ReadFile("coordinators/coordinator-1/config.toml"))[1]
	profile := regexp.MustCompile(`(?m)^endpoints.*`).
		ReplaceAllLiteralString(ts.ReadFile("client.toml"), "endpoints = ["+address+"]")
	ts.Check(os.WriteFile(ts.MkAbs("unreachable.toml"), []byte(profile), 0o600))
}

// createJoinRequest implements "create-join-request NAME", which writes NAME.json.
func createJoinRequest(ts *testscript.TestScript, arguments []string) {
	name := arguments[0]
	content := protocoltest.Require(json.Marshal(protocol.NewJoinRequest(name, name, protocoltest.NewKey(name))))
	ts.Check(os.WriteFile(ts.MkAbs(name+".json"), content, 0o600))
}

// waitForOutput implements "wait-for-output TEXT ARGUMENT...", which repeats keyforge until its stdout contains TEXT.
func waitForOutput(ts *testscript.TestScript, arguments []string) {
	for ; ; time.Sleep(200 * time.Millisecond) {
		ts.Check(ts.Exec("keyforge", arguments[1:]...))
		if strings.Contains(ts.ReadFile("stdout"), arguments[0]) {
			return
		}
	}
}

// captureMatch implements "capture VARIABLE PATTERN FILE", which stores the first group of the first match. FILE may be
// stdout or stderr.
func captureMatch(ts *testscript.TestScript, arguments []string) {
	match := regexp.MustCompile("(?m)" + arguments[1]).FindStringSubmatch(ts.ReadFile(arguments[2]))
	if len(match) < 2 {
		ts.Fatalf("%s has no match for a group of %q", arguments[2], arguments[1])
	}
	ts.Setenv(arguments[0], match[1])
}

// printField implements "print-field NAME". It replaces stdout, which must have one JSON object in each line, by one
// line with the objects' values of the field.
func printField(ts *testscript.TestScript, arguments []string) {
	var values []string
	for line := range strings.Lines(ts.ReadFile("stdout")) {
		var object map[string]json.RawMessage
		ts.Check(json.Unmarshal([]byte(line), &object))
		if object[arguments[0]] == nil {
			ts.Fatalf("%s has no field %q", line, arguments[0])
		}
		values = append(values, strings.Trim(string(object[arguments[0]]), `"`))
	}
	fmt.Fprintln(ts.Stdout(), strings.Join(values, " "))
}
