package report

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

func TestComputePercentiles(t *testing.T) {
	var durations []time.Duration
	for value := 200; value > 0; value-- {
		durations = append(durations, time.Duration(value)*time.Millisecond)
	}
	for count, expected := range map[int]Percentiles{0: {}, 1: {200, 200, 200}, 2: {199, 200, 200}, 200: {100, 198, 200}} {
		if actual := ComputePercentiles(durations[:count]); actual != expected {
			t.Errorf("%d durations: %v, expected %v", count, actual, expected)
		}
	}
}

func TestCheckExpectations(t *testing.T) {
	report := Report{KeysIssued: 5, Phases: []Phase{{Latency: Percentiles{P99: 30}}}}
	err := report.CheckExpectations(map[string]scenario.Range{
		"keys_issued":             {Min: new(6.0)},
		"keys_not_issued":         {Min: new(0.0), Max: new(0.0)},
		"phases.0.latency_ms.p99": {Max: new(20.0)},
		"phases.1.keys_per_hour":  {Max: new(1.0)},
	})
	expected := []string{
		"keys_issued is 5, expected at least 6",
		"phases.0.latency_ms.p99 is 30, expected at most 20",
		"expect names phases.1.keys_per_hour, which is not a number in the report",
	}
	if err != nil || !slices.Equal(report.Violations, expected) {
		t.Fatalf("violations %q, error %v; expected %q", report.Violations, err, expected)
	}
}

func TestAddViolationsIsBounded(t *testing.T) {
	var report Report
	for range 3 * maxViolationCount {
		report.AddViolations("violation")
	}
	if len(report.Violations) != maxViolationCount+1 {
		t.Fatalf("%d violations, expected %d", len(report.Violations), maxViolationCount+1)
	}
}

func TestWriteFileEncodesEmptyViolationsAsArray(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := new(Report).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(path); err != nil || !strings.Contains(string(content), `"violations": []`) {
		t.Fatalf("content %s, error %v", content, err)
	}
}
