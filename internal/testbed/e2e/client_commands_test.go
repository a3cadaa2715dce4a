//go:build linux

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/verify"
)

// requireClientOutput runs a client command, checks its exit status and that its output has expectedText, and returns
// standard output.
func requireClientOutput(
	t *testing.T, ctx context.Context, c *localcluster.Cluster, expectedStatus int, expectedText string,
	arguments ...string,
) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	status := cli.Run(ctx, append(arguments, "--profile", c.GetProfilePath()), &stdout, &stderr)
	if status != expectedStatus || !strings.Contains(stdout.String()+stderr.String(), expectedText) {
		t.Fatalf("%q: exit status %d, output %.500q, errors %q; expected %d and %q", arguments, status, &stdout, &stderr,
			expectedStatus, expectedText)
	}
	return stdout.String()
}

func TestClientCommands(t *testing.T) {
	acquireClusterSlot(t)
	ctx := newTestContext(t)
	s := scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = 32, []scenario.Adversary{{Behavior: "invalid-share", Operators: 1}}
	c, err := localcluster.Start(ctx, s, newClusterOptions(t))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.Stop()) })
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	run := func(expectedStatus int, expectedText string, arguments ...string) string {
		t.Helper()
		return requireClientOutput(t, ctx, c, expectedStatus, expectedText, arguments...)
	}

	t.Run("bulk creation resumes after SIGKILL", func(t *testing.T) { checkBulkResumption(t, ctx, c) })
	t.Run("documented examples", func(t *testing.T) { checkAPIExamples(t, ctx, c) })

	created := run(0, `"vault_id":"007"`, "key", "create", "007", "--json")
	run(0, created, "key", "get", "007", "--json")
	run(0, "'007,ed25519,", "key", "list", "--csv")
	run(command.ExitFailure, "ed25519", "key", "create", "007", "--curve", "secp256k1")
	run(command.ExitUsage, "empty", "key", "create", "")
	run(command.ExitUsage, "p256", "key", "create", "v", "--curve", "p256")
	run(command.ExitNotFound, "no key", "key", "get", "v")
	run(0, "holders proved possession", "key", "check", "007")
	run(0, "generation    1", "key", "reshare", "007")
	run(0, "issued", "session", "get", "--vault", "007")

	// The cheater is in 31 of 32 committees, and the bulk run has drawn 40.
	var verdict client.Verdict
	requireNoError(t, json.Unmarshal([]byte(run(0, "offense", "verdict", "list", "--json")), &verdict))
	run(0, "1 ejected: "+verdict.Operator, "status")
	run(0, "permanently", "session", "get", verdict.SessionID)
	run(command.ExitNotFound, "verdict", "evidence", "export", "1")
	genesis, err := os.ReadFile(c.GetGenesisPath())
	requireNoError(t, err)
	checker, err := verify.NewChecker(genesis)
	requireNoError(t, err)
	line := run(0, "", "evidence", "export", fmt.Sprint(verdict.LedgerIndex), "--json")
	if _, err := checker.VerifyEvidence(strings.NewReader(line)); err != nil || strings.Count(line, "\n") != 1 {
		t.Errorf("the evidence with --json has %d lines and the error %v, expected 1 line", strings.Count(line, "\n"), err)
	}
	_, err = checker.VerifyEvidence(strings.NewReader(run(0, "", "evidence", "export", fmt.Sprint(verdict.LedgerIndex))))
	requireNoError(t, err)
	_, err = checker.VerifyKey(strings.NewReader(run(0, "", "key", "export", "007")))
	requireNoError(t, err)
	_, err = checker.VerifyLedger(ctx, strings.NewReader(run(0, "", "ledger", "export")), t.TempDir())
	requireNoError(t, err)

	requireNoError(t, c.KillNodes(c.ListNodes(cluster.RoleReferee)))
	run(command.ExitUnavailable, "unreachable", "key", "get", "007", "--timeout", "300ms")
}

func checkBulkResumption(t *testing.T, ctx context.Context, c *localcluster.Cluster) {
	const vaultCount = 40
	path, content := filepath.Join(t.TempDir(), "vaults.csv"), []byte("\ufeffvault_id;curve\r\n\r\n")
	for number := range vaultCount {
		content = fmt.Appendf(content, "bulk-%02d;\r\n", number)
	}
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireClientOutput(t, ctx, c, command.ExitUsage, "--file", "key", "create", path)
	arguments := []string{"key", "create", "--file", path, "--concurrency", "2"}
	process := exec.CommandContext(ctx, programs.Keyforge, append(arguments, "--profile", c.GetProfilePath())...)
	stdout, err := process.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, process.Start())
	firstLine, err := bufio.NewReader(stdout).ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, process.Process.Kill())
	_ = process.Wait() // Reports the kill.

	resumed := requireClientOutput(t, ctx, c, 0, firstLine, arguments...)
	if listed := requireClientOutput(t, ctx, c, 0, "", "key", "list"); listed != resumed ||
		strings.Count(listed, "\n") != vaultCount {
		t.Errorf("the resumed run printed %q, and the listing %q; expected the same %d keys", resumed, listed, vaultCount)
	}
}

func checkAPIExamples(t *testing.T, ctx context.Context, c *localcluster.Cluster) {
	page, err := os.ReadFile("../../../docs/api.md")
	requireNoError(t, err)
	findBlock := func(language string) string {
		return string(regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1])
	}
	source, err := os.ReadFile("client_commands_test.go")
	requireNoError(t, err)
	if !strings.Contains(strings.ReplaceAll(string(source), "\n\t", "\n"), findBlock("go")) {
		t.Error("the Go example of docs/api.md differs from runGoExample")
	}
	requireNoError(t, runGoExample(ctx, c.GetProfilePath()))

	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the shell example needs curl")
	}
	shell := exec.CommandContext(ctx, "sh", "-ec", findBlock("sh"))
	shell.Env = append(os.Environ(), "DIR="+c.Directory, "ENDPOINT="+c.ListNodes(cluster.RoleReferee)[0].APIAddress)
	if output, err := shell.CombinedOutput(); err != nil || !bytes.Contains(output, []byte(`"public_key"`)) {
		t.Errorf("the shell example failed with %v: %.1000s", err, output)
	}
}

func runGoExample(ctx context.Context, profilePath string) error {
	keyforge, err := client.Open(profilePath)
	if err != nil {
		return err
	}
	defer keyforge.Close()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	key, err := keyforge.CreateKey(ctx, "vault-2", client.CreateOptions{Curve: client.Ed25519})
	if err != nil {
		return err
	}
	fmt.Println(key.PublicKey, key.Committee)
	return nil
}
