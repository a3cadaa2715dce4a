package cpuload

import "testing"

func TestOtherProcessLoadExcludesIdleAndOwnTime(t *testing.T) {
	before := &reading{totalSeconds: 100, idleSeconds: 50, processSeconds: 10}
	for name, test := range map[string]struct {
		before, after *reading
		expected      int
	}{
		"saturated by this process": {before, &reading{totalSeconds: 104, idleSeconds: 50, processSeconds: 14.1}, 0},
		"shared":                    {before, &reading{totalSeconds: 104, idleSeconds: 50.5, processSeconds: 10.5}, 75},
		"first reading":             {new(reading), before, Unknown},
		"no elapsed tick":           {before, before, Unknown},
	} {
		if percent := computeOtherProcessPercent(test.before, test.after); percent != test.expected {
			t.Errorf("%s: the load is %d%%, expected %d%%", name, percent, test.expected)
		}
	}
}
