//go:build linux

package e2e

import "testing"

func TestTestbedReportsTheTimeToFullRedundancy(t *testing.T) {
	result := runScenario(t, 40, `"phases": [{"duration_s": 1, "burst": 6},
		{"duration_s": 1, "creates_per_s": 2, "departures": {"operators": 2}}]`)
	requireAllKeysWithoutViolations(t, result)
	if repair := result.Repair; repair == nil || repair.DepartureCount != 1 || repair.FullRedundancySeconds <= 0 ||
		result.MinHonestHolders != 31 {
		t.Fatalf("the repair is %+v and a key has %d holders, expected one departure and 31", repair, result.MinHonestHolders)
	}
}
