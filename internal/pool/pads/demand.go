package pads

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// demandTimeConstant is that of the moving average of a scope's demand.
	demandTimeConstant = 2 * time.Second
	// orderDelay is what an order normally takes at most, and batchDuration how long a batch should last.
	orderDelay    = time.Second
	batchDuration = 10 * time.Second
)

// demandRate is the number of pads that a scope needs per second. Committees are random, so it tells a stream's
// demand long before the stream's own few uses do.
type demandRate struct {
	perSecond  float64
	sampleTime time.Duration
	// isStarted is set by the first justification, which alone gives no rate.
	isStarted bool
}

func (r *demandRate) getRate(now time.Duration) float64 {
	return r.perSecond * math.Exp(-float64(now-r.sampleTime)/float64(demandTimeConstant))
}

func (r *demandRate) addDemand(padCount int, now time.Duration) {
	if r.isStarted {
		r.perSecond = r.getRate(now) + float64(padCount)/demandTimeConstant.Seconds()
	}
	r.sampleTime, r.isStarted = now, true
}

// estimateDemand returns the number of pads that the average stream of the scope needs within duration.
func (s *scope) estimateDemand(duration, now time.Duration) float64 {
	return s.demand.getRate(now) * duration.Seconds() / float64(max(s.streamCount, 1))
}

// getReserve returns the number of unused pads at which the next batch is ordered. It covers three standard deviations
// of the average stream's demand during an order.
func (s *stream) getReserve(now time.Duration) uint32 {
	mean := s.scope.estimateDemand(orderDelay, now)
	return max(s.reserve, uint32(min(math.Round(mean+3*math.Sqrt(mean)), protocol.MaxPadBatchSize-1)))
}

// getBatchSize grows with the stream's use and with the scope's demand.
func (s *stream) getBatchSize(now time.Duration) uint32 {
	expectedCount := max(float64(s.demand/2), s.scope.estimateDemand(batchDuration, now))
	return max(s.getReserve(now)+1, uint32(min(expectedCount, maxGrownBatchSize)))
}
