// Package sweep builds the scenarios of a sweep over faulty operators, round trips and loads, and summarizes their
// reports.
package sweep

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// maxSteadyLoad limits the load before and after the fault, so that the backlog of an overload can drain.
const maxSteadyLoad = 0.5

// Fault is what the faulty operators of a point do.
type Fault string

// The faults.
const (
	Slow   Fault = "slow"
	Silent Fault = "silent"
)

// Point is one combination of conditions.
type Point struct {
	Fault       Fault
	FaultyCount int
	// Delay is zero unless some operators are slow.
	Delay, RoundTrip scenario.Milliseconds
	// Load is the rate of creates during the fault, as a multiple of the healthy cluster's capacity.
	Load float64
}

// Axes holds the values of each condition. None is empty, and the first value of each is its base value.
type Axes struct {
	Faults       []string
	FaultyCounts []int
	// Delays and RoundTrips are in milliseconds.
	Delays, RoundTrips []int
	Loads              []float64
	// IsGrid selects every combination. Otherwise a point differs from its fault's base point in at most one value.
	IsGrid bool
}

// ListPoints returns each distinct point once, in a fixed order.
func (a *Axes) ListPoints() (distinct []Point) {
	for _, fault := range a.Faults {
		points := []Point{{Fault: Fault(fault)}}
		points = addAxis(points, a.IsGrid, a.FaultyCounts, func(p *Point, count int) { p.FaultyCount = count })
		points = addAxis(points, a.IsGrid, a.Delays, func(p *Point, delay int) {
			p.Delay = scenario.Milliseconds(delay)
		})
		points = addAxis(points, a.IsGrid, a.RoundTrips, func(p *Point, roundTrip int) {
			p.RoundTrip = scenario.Milliseconds(roundTrip)
		})
		points = addAxis(points, a.IsGrid, a.Loads, func(p *Point, load float64) { p.Load = load })
		for _, point := range points {
			if point.Fault != Slow || point.FaultyCount == 0 {
				point.Delay = 0
			}
			if !slices.Contains(distinct, point) {
				distinct = append(distinct, point)
			}
		}
	}
	return distinct
}

// addAxis gives points the first of values, and appends their variations.
func addAxis[T any](points []Point, isGrid bool, values []T, setValue func(*Point, T)) []Point {
	for index := range points {
		setValue(&points[index], values[0])
	}
	originals := points[:1]
	if isGrid {
		originals = points
	}
	for _, value := range values[1:] {
		for _, point := range originals {
			setValue(&point, value)
			points = append(points, point)
		}
	}
	return points
}

// Workload is what all points have in common.
type Workload struct {
	OperatorCount int
	Curve         string
	// Capacity is the healthy cluster's rate at saturation, in keys per second.
	Capacity                                        float64
	WarmupDuration, FaultDuration, RecoveryDuration time.Duration
}

func (w *Workload) newScenario(roundTrip scenario.Milliseconds) *scenario.Scenario {
	s := scenario.NewBenchmark("sweep", w.Curve)
	// Any positive round trip adds the proxies, whose CPU time must be part of every point and of the capacity.
	s.Cluster.Operators, s.Cluster.RoundTrip = w.OperatorCount, cmp.Or(roundTrip, 1e-6)
	return s
}

// BuildCapacityScenario returns a closed loop on a healthy cluster.
func (w *Workload) BuildCapacityScenario(concurrency int) *scenario.Scenario {
	s, duration := w.newScenario(0), w.WarmupDuration+w.FaultDuration
	s.Phases = []scenario.Phase{{Duration: scenario.Seconds(duration.Seconds()), Concurrency: concurrency}}
	return s
}

// BuildScenario returns a warm-up, a phase with the fault, and a phase of recovery.
func (w *Workload) BuildScenario(point Point) *scenario.Scenario {
	newPhase := func(duration time.Duration, load float64) scenario.Phase {
		return scenario.Phase{Duration: scenario.Seconds(duration.Seconds()), CreatesPerSecond: load * w.Capacity,
			Arrival: scenario.Uniform}
	}
	s, steadyLoad := w.newScenario(point.RoundTrip), min(point.Load, maxSteadyLoad)
	s.Phases = []scenario.Phase{newPhase(w.WarmupDuration, steadyLoad), newPhase(w.FaultDuration, point.Load),
		newPhase(w.RecoveryDuration, steadyLoad)}
	switch start, duration := s.Phases[0].Duration, s.Phases[faultPhase].Duration; {
	case point.FaultyCount == 0:
	case point.Fault == Slow:
		s.Faults = []scenario.Fault{{At: start, Duration: &duration, Action: scenario.Slow, Target: scenario.Operator,
			Count: point.FaultyCount, Delay: point.Delay}}
	default:
		s.Adversaries = []scenario.Adversary{{Behavior: cheat.Silent, Operators: point.FaultyCount,
			Start: start, End: start + duration}}
	}
	return s
}
