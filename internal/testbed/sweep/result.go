package sweep

import (
	"fmt"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

const (
	faultPhase, recoveryPhase = 1, 2
	// The rate has returned once each second has at least recoveredFraction of the offered keys.
	recoveredFraction = 0.9
	stepsPerSecond    = 10
)

// Header names the tab-separated columns of FormatRow.
const Header = "fault\tfaulty_operators\tdelay_ms\tround_trip_ms\tload\t" +
	"creates_per_s\tkeys_per_s\tp50_ms\tp99_ms\trecovery_s\tkeys_not_issued\tviolations"

// FormatRow summarizes the result of s, which BuildScenario returned for point.
func FormatRow(point Point, s *scenario.Scenario, result *report.Report) string {
	measured := result.Phases[faultPhase]
	return fmt.Sprintf("%s\t%d\t%v\t%v\t%v\t%.1f\t%.1f\t%.0f\t%.0f\t%.1f\t%d\t%d",
		point.Fault, point.FaultyCount, point.Delay, point.RoundTrip, point.Load,
		s.Phases[faultPhase].CreatesPerSecond, measured.KeysPerHour/3600, measured.Latency.P50, measured.Latency.P99,
		computeRecoverySeconds(s, result.Requests), result.KeysNotIssued, len(result.Violations))
}

// computeRecoverySeconds returns the time from the fault's end until the rate has returned for the rest of the load,
// or NaN if it has not returned in the last second.
func computeRecoverySeconds(s *scenario.Scenario, requests []report.Request) float64 {
	phase := s.Phases[recoveryPhase]
	faultEnd := float64(s.GetDuration() - phase.Duration)
	var completionTimes []float64
	for _, request := range requests {
		if request.Latency != nil {
			completionTimes = append(completionTimes, request.ScheduledSeconds+*request.Latency/1000-faultEnd)
		}
	}
	slices.Sort(completionTimes)
	recoverySeconds, expectedCount := math.NaN(), max(1, int(recoveredFraction*phase.CreatesPerSecond))
	for step := int((phase.Duration - 1) * stepsPerSecond); step >= 0; step-- {
		windowStart := float64(step) / stepsPerSecond
		first, _ := slices.BinarySearch(completionTimes, windowStart)
		end, _ := slices.BinarySearch(completionTimes, windowStart+1)
		if end-first < expectedCount {
			break
		}
		recoverySeconds = windowStart
	}
	return recoverySeconds
}
