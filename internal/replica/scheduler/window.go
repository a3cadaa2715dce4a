package scheduler

import (
	"slices"
	"time"
)

// Window holds the latest samples of a delay. It is the scheduler's only estimator: a low quantile of it is immune to
// outliers, and to a minority of nodes that answer late on purpose.
type Window struct {
	// samples is in order of arrival.
	samples  []time.Duration
	capacity int
}

// NewWindow returns an empty window that holds up to capacity samples.
func NewWindow(capacity int) Window { return Window{capacity: capacity} }

// AddSample replaces the oldest sample of a full window.
func (w *Window) AddSample(sample time.Duration) {
	if len(w.samples) == w.capacity {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
	w.samples = append(w.samples, sample)
}

// FindMinimum returns the lowest of the latest sampleCount samples, or 0 if the window is empty.
func (w *Window) FindMinimum(sampleCount int) time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.Min(w.samples[max(len(w.samples)-sampleCount, 0):])
}

// ComputeMean returns 0 if the window is empty.
func (w *Window) ComputeMean() time.Duration {
	var sum time.Duration
	for _, sample := range w.samples {
		sum += sample
	}
	return sum / time.Duration(max(len(w.samples), 1))
}

// FindLowerQuartile returns 0 if the window is empty.
func (w *Window) FindLowerQuartile() time.Duration { return w.findRankedSample(len(w.samples) / 4) }

// FindMedian returns the lower median, or 0 if the window is empty.
func (w *Window) FindMedian() time.Duration { return w.findRankedSample((len(w.samples) - 1) / 2) }

func (w *Window) findRankedSample(rank int) time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w.samples))[rank]
}
