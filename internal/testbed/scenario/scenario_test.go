package scenario

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const onePhase = `"phases": [{"duration_s": 100}]`

func TestParseRefusesInvalidScenarios(t *testing.T) {
	const killLeader = `{"at_s": 1, "action": "kill", "target": "referee-leader", "duration_s": 5, "disk": "old"}`
	for fields, expected := range map[string]string{
		`"phase": []`:                       `unknown field "phase"`,
		"\n":                                "line 2: invalid character '}'",
		"\n\n\"seed\": true":                "line 3: ",
		`"phases": []`:                      "phases is empty",
		`"cluster": {"operators": 30}`:      "cluster.operators is 30, expected 31",
		`"cluster": {"referees": 3}`:        "cluster.referees is 3",
		`"curves": {"p256": 1}`:             `curve is "p256"`,
		`"curves": {"ed25519": 0}`:          "sum to 0",
		`"expect": {"keys_issued": {}}`:     "neither min nor max",
		`"phases": [{"arrival": "bursty"}]`: `phases[0]: arrival is "bursty"`,
		`"phases": [{"creates_per_s": 1, "concurrency": 1}]`:                    "mutually exclusive",
		`"phases": [{"saturation_fraction": 0.5}]`:                              "needs an earlier phase",
		`"adversaries": [{"behavior": "silent"}]`:                               "exactly one of",
		`"adversaries": [{"behavior": "censor", "operators": 1}]`:               `behavior is "censor"`,
		`"adversaries": [{"behavior": "silent", "operators": 301}]`:             "adversaries[].operators is 301",
		`"adversaries": [{"behavior": "invalid-share", "per_committee": 1}]`:    "only unprovable",
		`"faults": [{"action": "slow", "target": "all"}]`:                       "delay_ms is 0",
		`"faults": [{"action": "pause", "target": "all", "disk": "old"}]`:       `needs action "kill"`,
		`"faults": [{"action": "kill", "target": "all", "disk": "empty"}]`:      "5 referee disks",
		`"faults": [{"action": "kill", "target": "all", "at_s": 101}]`:          "at_s is 101",
		`"faults": [{"action": "duplicate", "target": "coordinator"}]`:          `target is "coordinator"`,
		`"random_faults": [{"choices": [{"action": "kill", "target": "all"}]}]`: "expected duration_s",
		`"faults": [` + killLeader +
			`, {"at_s": 6, "action": "kill", "target": "referee-follower", "count": 2, "disk": "empty"}]`: "3 referee disks",
	} {
		if _, err := Parse([]byte("{" + onePhase + "," + fields + "}")); err == nil || !strings.Contains(err.Error(),
			expected) {
			t.Errorf("%s: error %v, expected %q", fields, err, expected)
		}
	}
}

func TestPerCommitteeIsSummedOnlyOverSimultaneousEntries(t *testing.T) {
	for secondStart, isValid := range map[string]bool{"9": false, "10": true} {
		_, err := Parse([]byte(`{` + onePhase + `, "adversaries": [{"behavior": "late", "per_committee": 20, "end_s": 10},
			{"behavior": "silent", "per_committee": 20, "start_s": ` + secondStart + `}]}`))
		if (err == nil) != isValid {
			t.Errorf("second start_s %s: error %v, expected validity %v", secondStart, err, isValid)
		}
	}
}

func TestRandomFaultsAreSeededAndSequential(t *testing.T) {
	parsed, err := Parse([]byte(`{"seed": 1, ` + onePhase + `, "random_faults": [{"mean_gap_s": 2, "choices": [
		{"action": "kill", "target": "referee-follower", "count": 2, "disk": "empty", "duration_s": 3},
		{"action": "partition", "target": "operator", "duration_s": 1}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	faults := parsed.ListFaults()
	if len(faults) < 15 || !reflect.DeepEqual(faults, parsed.ListFaults()) || !parsed.NeedsProxies() {
		t.Fatalf("%d faults, expected at least 15 that are repeatable and need proxies", len(faults))
	}
	for index, fault := range faults[1:] {
		if previous := faults[index]; fault.At <= previous.At+*previous.Duration {
			t.Errorf("the fault at %v s overlaps the one at %v s", fault.At, previous.At)
		}
	}
	parsed.Seed++
	if reflect.DeepEqual(faults, parsed.ListFaults()) {
		t.Error("another seed gives the same faults")
	}
}

func TestProjectScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d scenario files, error %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := ReadFile(path); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{` + onePhase +
		`, "adversaries": [{"behavior": "late", "per_committee": 3}], "expect": {"reads": {"min": 1}},
		"faults": [{"at_s": 1, "action": "slow", "target": "operator", "delay_ms": 5}],
		"random_faults": [{"mean_gap_s": 9, "choices": [{"action": "kill", "target": "all", "duration_s": 1}]}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse(content)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(parsed)
		if err != nil {
			t.Fatal(err)
		}
		if reparsed, err := Parse(encoded); err != nil || !reflect.DeepEqual(parsed.ListFaults(), reparsed.ListFaults()) {
			t.Fatalf("%s does not survive a round trip: error %v", encoded, err)
		}
	})
}
