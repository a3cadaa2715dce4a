package sweep

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
)

var workload = Workload{OperatorCount: 300, Curve: "mixed", Capacity: 200,
	WarmupDuration: time.Second, FaultDuration: 4 * time.Second, RecoveryDuration: 5 * time.Second}

func TestListPointsOmitsEquivalentPoints(t *testing.T) {
	for isGrid, expectedCount := range map[bool]int{false: 5 + 4, true: 3*4 + 2*4} {
		axes := Axes{Faults: []string{"slow", "silent"}, FaultyCounts: []int{30, 0}, Delays: []int{700, 50},
			RoundTrips: []int{0, 200}, Loads: []float64{0.5, 2}, IsGrid: isGrid}
		points := axes.ListPoints()
		if len(points) != expectedCount || points[0] != (Point{Slow, 30, 700, 0, 0.5}) {
			t.Errorf("grid %v: points %v, expected %d that start with the base point", isGrid, points, expectedCount)
		}
		for _, point := range points {
			s := workload.BuildScenario(point)
			if err := s.Validate(); err != nil || len(s.Faults)+len(s.Adversaries) != min(point.FaultyCount, 1) {
				t.Errorf("point %v: faults %v, adversaries %v, error %v", point, s.Faults, s.Adversaries, err)
			}
		}
	}
}

func TestRecoveryEndsAfterTheLastStall(t *testing.T) {
	s := workload.BuildScenario(Point{Load: 0.5})
	for stall, expected := range map[[2]float64]string{{1, 5}: "0.0", {1, 7}: "1.9", {7, 8}: "2.9", {1, 10}: "NaN"} {
		requests := make([]report.Request, 1000)
		for index := range requests {
			request := &requests[index]
			request.ScheduledSeconds = float64(index) / 100
			if request.ScheduledSeconds < stall[0] || request.ScheduledSeconds >= stall[1] {
				request.Latency = new(5.0)
			}
		}
		if actual := fmt.Sprintf("%.1f", computeRecoverySeconds(s, requests)); actual != expected {
			t.Errorf("stall %v: recovery after %s s, expected %s", stall, actual, expected)
		}
	}
}
