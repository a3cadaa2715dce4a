//go:build linux

package e2e

import (
	"context"
	"flag"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
)

// scenarioTimeout only ends a scenario that hangs.
const scenarioTimeout = 5 * time.Minute

// scenarioWeight is the load of a scenario file, in slots.
const scenarioWeight = 4

var scenarioNames = flag.String("scenarios", "", "comma-separated names of the files in scenarios/ to run")

// The files' loads need more than two cores, so this runs only those in the flag.
func TestScenarioFilesPassTheirSafetyChecks(t *testing.T) {
	if *scenarioNames == "" {
		t.Skip("needs -scenarios")
	}
	for name := range strings.SplitSeq(*scenarioNames, ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slottest.AcquireWeighted(t, scenarioWeight)
			parsed, err := scenario.ReadFile(filepath.Join("../../../scenarios", name+".json"))
			requireNoError(t, err)
			maps.DeleteFunc(parsed.Expect, func(path string, _ scenario.Range) bool {
				return strings.Contains(path, "latency_ms") || strings.HasSuffix(path, "recovery_s")
			})
			requireScenarioPasses(t, parsed)
		})
	}
}

// CI also runs this under the race detector, which then covers every node.
func TestEveryRoleRestartsUnderLoadWithACheater(t *testing.T) {
	acquireClusterSlot(t)
	requireScenarioPasses(t, parseScenario(t, 32, `"drain_s": 180,
		"phases": [{"duration_s": 2, "burst": 2},
			{"duration_s": 18, "concurrency": 1, "reshare_concurrency": 1, "signature_concurrency": 1, "reads_per_s": 2}],
		"adversaries": [{"behavior": "malformed-dealing", "operators": 1}],
		"faults": [{"at_s": 5, "action": "kill", "target": "referee-leader", "disk": "empty", "duration_s": 1},
			{"at_s": 9, "action": "kill", "target": "operator", "count": 2, "disk": "empty", "duration_s": 1},
			{"at_s": 13, "action": "kill", "target": "coordinator", "duration_s": 1}],
		"expect": {"ejected_cheaters": {"min": 1}, "injected.kill": {"min": 3}}`))
}

func requireScenarioPasses(t *testing.T, parsed *scenario.Scenario) {
	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	defer cancel()
	result, err := testbed.Run(ctx, parsed, newClusterOptions(t),
		testbed.Options{Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	requireNoError(t, err)
	t.Logf("%d keys, injected %v", result.KeysIssued, result.Injected)
	requireAllKeysWithoutViolations(t, result)
}
