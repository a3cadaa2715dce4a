//go:build linux

package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestBenchPrintsSummaryLast(t *testing.T) {
	acquireClusterSlot(t)
	output, err := runProgram(newTestContext(t), programs.Testbed, "bench", "--operators", "31", "--concurrency", "2",
		"--warmup", "100ms", "--duration", "3s", "--report", filepath.Join(t.TempDir(), "report.json"))
	if err != nil || !regexp.MustCompile(`\nkeys_per_hour=[1-9]\d* p99_ms=[1-9]\d* cpu_ms_per_key=[1-9][\d.]*\n$`).Match(
		output) {
		t.Fatalf("output %s, error %v", output, err)
	}
}

func TestScenarioResharesItsKeys(t *testing.T) {
	acquireClusterSlot(t)
	scenarioPath := filepath.Join(t.TempDir(), "scenario.json")
	requireNoError(t, os.WriteFile(scenarioPath,
		[]byte(`{"cluster": {"operators": 40}, "expect": {"keys_issued": {"min": 2}, "keys_not_issued": {"max": 0}},
		"phases": [{"duration_s": 4, "burst": 1, "reshare_concurrency": 1}]}`), 0o600))
	if output, err := runProgram(newTestContext(t), programs.Testbed, "run", scenarioPath, "--report",
		scenarioPath+".report"); err != nil {
		t.Fatalf("output %s, error %v", output, err)
	}
}

func TestLoadAndShareAuditOfRunningCluster(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	scenarioPath := filepath.Join(t.TempDir(), "scenario.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(`{"phases": [{"duration_s": 0.2, "burst": 2}]}`), 0o600))
	output, err := runProgram(ctx, programs.Testbed, "load", scenarioPath, "--profile", c.GetProfilePath(), "--report",
		scenarioPath+".report")
	if err != nil || !strings.Contains(string(output), "keys_issued=2 ") {
		t.Fatalf("output %s, error %v", output, err)
	}
	operators := c.ListNodes(cluster.RoleOperator)
	output, err = runProgram(ctx, programs.Testbed, "audit-shares", "--profile", c.GetProfilePath(), operators[0].Config,
		operators[1].Config)
	if err != nil || !strings.Contains(string(output), "shares_verified=4 ") {
		t.Fatalf("output %s, error %v", output, err)
	}
	keysPath := filepath.Join(t.TempDir(), "keys")
	_, err = runProgram(ctx, programs.Testbed, "export-keys", keysPath, "--profile", c.GetProfilePath())
	requireNoError(t, err)
	output, err = runProgram(ctx, programs.Testbed, "audit-shares", "--keys", keysPath, operators[0].Config)
	if err != nil || !strings.Contains(string(output), "shares_verified=2 ") {
		t.Fatalf("output %s, error %v", output, err)
	}
}

func TestDemoConvictsCheater(t *testing.T) {
	acquireClusterSlot(t)
	output, err := runProgram(newTestContext(t), programs.Testbed, "demo")
	if err != nil || !strings.Contains(string(output), "The altered file is refused") {
		t.Fatalf("output %s, error %v", output, err)
	}
}

// plantedExporter alters the files of a real cluster.
type plantedExporter struct {
	*client.Client
	alterFile func([]byte) []byte
}

func (e plantedExporter) ExportEvidence(ctx context.Context, ledgerIndex uint64) ([]byte, error) {
	file, err := e.Client.ExportEvidence(ctx, ledgerIndex)
	return e.alterFile(file), err
}

func (e plantedExporter) ExportLedger(ctx context.Context, output io.Writer) error {
	var file bytes.Buffer
	exportErr := e.Client.ExportLedger(ctx, &file)
	_, err := output.Write(e.alterFile(file.Bytes()))
	return errors.Join(exportErr, err)
}

func TestLedgerAuditDetectsPlantedBugs(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t, scenario.Adversary{Behavior: cheat.MalformedDealing, Operators: 1})
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	var verdict client.Verdict
	for verdict, err = range c.Administrator.WatchVerdicts(ctx, 0) {
		break
	}
	genesis, readErr := os.ReadFile(c.GetGenesisPath())
	checker, parseErr := verify.NewChecker(genesis)
	requireNoError(t, errors.Join(err, readErr, parseErr))

	type state struct {
		key       client.Key
		verdict   client.Verdict
		alterFile func([]byte) []byte
	}
	flipBit := func(file []byte) []byte { file[len(file)/2] ^= 1; return file }
	for name, test := range map[string]struct {
		plant    func(*state)
		expected []string
	}{
		"no bug": {func(*state) {}, nil},
		"corrupt files": {func(s *state) { s.alterFile = flipBit }, []string{"the evidence against",
			"ledger does not verify"}},
		"lost key": {func(s *state) { s.key.LedgerIndex += 100 }, []string{"the ledger lacks the key"}},
		"changed key": {func(s *state) {
			s.key.PublicKey = s.key.Commitments[1]
		}, []string{"the ledger lacks the key"}},
		"framed operator": {func(s *state) {
			s.verdict.Operator = "honest"
		}, []string{"proves something else", "verdict 1 of the ledger"}},
		"evidence not found": {func(s *state) {
			s.verdict.LedgerIndex = key.LedgerIndex
		}, []string{"the evidence against", "verdict 1 of the ledger"}},
	} {
		s := state{*key, verdict, bytes.Clone}
		test.plant(&s)
		exporter, verdicts := plantedExporter{c.Administrator, s.alterFile}, []client.Verdict{s.verdict}
		violations := append(audit.CheckEvidence(ctx, exporter, checker, verdicts), audit.CheckLedger(ctx, exporter, checker,
			[]*client.Key{&s.key}, verdicts)...)
		if !slices.EqualFunc(violations, test.expected, strings.Contains) {
			t.Errorf("%s: violations %q, expected %q", name, violations, test.expected)
		}
	}
}
