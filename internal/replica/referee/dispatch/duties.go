package dispatch

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// minRelayedSessionRate is the rate below which a follower takes its workers' duties back.
	minRelayedSessionRate = machine.HighSessionRate / 4
	// A duty leaves a worker whose utilization is overloadPercent after minDutyDuration, if another's is expected to be
	// minGainPercent lower. Utilization includes the time that the hypervisor withholds.
	overloadPercent = 75
	minGainPercent  = 15
	minDutyDuration = 5 * time.Second
	// overloadRetention keeps a duty that overloads every worker from circulating among them.
	overloadRetention = 10 * time.Minute
	// smoothingReportCount is the time constant of dutyState.meanPercent, in reports.
	smoothingReportCount = 10
)

var dutyChangesMetric = machine.NewMetric("referee_duty_changes_total",
	"Duties that this replica has moved from an overloaded worker to another one.")

// dutyState is what the roster knows about one worker's capacity for a duty.
type dutyState struct {
	meanPercent float64
	startTime   time.Duration
	// peakPercent is the utilization at which the worker last lost a duty. It counts until peakExpiry.
	peakPercent float64
	peakExpiry  time.Duration
}

func (s *dutyState) addUtilization(percent uint8) {
	if percent <= 100 {
		s.meanPercent += (float64(percent) - s.meanPercent) / smoothingReportCount
	}
}

func (s *dutyState) estimateUtilization(now time.Duration) float64 {
	if now < s.peakExpiry {
		return max(s.meanPercent, s.peakPercent)
	}
	return s.meanPercent
}

// assignDuties gives ready workers the work that the replica would do for single operators.
func (r *roster) assignDuties() {
	var duties []message.Duty
	switch rate := r.GetSessionRate(); {
	case r.IsLeader(r.ReplicaIndex):
		duties = []message.Duty{message.DutyPads}
	case rate >= machine.HighSessionRate || rate >= minRelayedSessionRate && r.findHolder(message.DutyFanOut) != nil:
		duties = []message.Duty{message.DutyFanOut, message.DutySegments}
	}
	for _, w := range r.workers {
		if !w.IsReady || !slices.Contains(duties, w.Duty) {
			w.Duty = message.DutyNone
		}
	}
	// A single ready worker takes both duties as message.DutyFanOut.
	if w := r.findHolder(message.DutySegments); w != nil && r.findHolder(message.DutyFanOut) == nil {
		w.Duty = message.DutyNone
	}
	for _, duty := range duties {
		r.assignDuty(duty)
	}
}

func (r *roster) findHolder(duty message.Duty) *separateWorker {
	if index := slices.IndexFunc(r.workers, func(w *separateWorker) bool { return w.Duty == duty }); index >= 0 {
		return r.workers[index]
	}
	return nil
}

// assignDuty gives duty to the least utilized worker that has none, if its holder is missing or overloaded.
func (r *roster) assignDuty(duty message.Duty) {
	now := r.Now()
	var best *separateWorker
	for _, w := range r.workers {
		if w.IsReady && !w.IsSlow && w.Duty == message.DutyNone &&
			(best == nil || w.capacity.estimateUtilization(now) < best.capacity.estimateUtilization(now)) {
			best = w
		}
	}
	if best == nil {
		return
	}
	if holder := r.findHolder(duty); holder != nil {
		load := &holder.capacity
		if now-load.startTime < minDutyDuration || load.meanPercent < overloadPercent ||
			best.capacity.estimateUtilization(now) > load.meanPercent-minGainPercent {
			return
		}
		holder.Duty, load.peakPercent, load.peakExpiry = message.DutyNone, load.meanPercent, now+overloadRetention
		r.RecordMetric(dutyChangesMetric, 1)
	}
	best.Duty, best.capacity.startTime = duty, now
}
