package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

const (
	// A worker is slow while one of its peak delays exceeds twice the median worker's by slowMargin.
	slowMargin = 50 * time.Millisecond
	// peakHalfLife lets a slow worker return, although it gets no session.
	peakHalfLife = 20 * time.Second
)

// draftBuilt reports the time that a worker took from a session's assignment to its first draft.
type draftBuilt struct {
	worker signature.PublicKey
	delay  time.Duration
}

// peakDelay is the largest sample, which decays with its age.
type peakDelay struct{ delay, sampleTime time.Duration }

func (p peakDelay) getDelay(now time.Duration) time.Duration {
	return time.Duration(float64(p.delay) * math.Exp2(-float64(now-p.sampleTime)/float64(peakHalfLife)))
}

func (p *peakDelay) addSample(delay, now time.Duration) {
	if delay > p.getDelay(now) {
		*p = peakDelay{delay, now}
	}
}

func (r *roster) recordDraftDelay(event draftBuilt) {
	if w := r.findWorker(event.worker); w != nil {
		w.draftDelay.addSample(event.delay, r.Now())
	}
}

// markSlowWorkers marks at most half of the ready workers. It marks none in a busy cluster, which needs all processors,
// and in which a slow worker's unfinished sessions already keep further ones away.
func (r *roster) markSlowWorkers() {
	for _, w := range r.workers {
		w.IsSlow = false
	}
	ready := slices.DeleteFunc(slices.Clone(r.workers), func(w *separateWorker) bool { return !w.IsReady })
	if len(ready) < 2 || r.IsBusy() {
		return
	}
	slowCount := 0
	for _, getPeak := range []func(*separateWorker) peakDelay{
		func(w *separateWorker) peakDelay { return w.draftDelay },
		func(w *separateWorker) peakDelay { return w.reportDelay },
	} {
		var delays []time.Duration
		for _, w := range ready {
			if peak := getPeak(w); peak.sampleTime != 0 {
				delays = append(delays, peak.getDelay(r.Now()))
			}
		}
		slices.Sort(delays)
		for _, w := range ready {
			if len(delays) > 0 && !w.IsSlow && slowCount < len(ready)/2 &&
				getPeak(w).getDelay(r.Now()) > 2*delays[(len(delays)-1)/2]+slowMargin {
				w.IsSlow = true
				slowCount++
			}
		}
	}
}
