package dispatch

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// minRelayedSessionRate is the rate below which a follower takes message.DutyFanOut back.
const minRelayedSessionRate = machine.HighSessionRate / 4

// assignDuty gives one ready worker the work that the replica would do for single operators.
func (r *roster) assignDuty() {
	index := slices.IndexFunc(r.workers, func(w *separateWorker) bool { return w.Duty != message.DutyNone })
	previous := message.DutyNone
	if index >= 0 {
		previous, r.workers[index].Duty = r.workers[index].Duty, message.DutyNone
	}
	if index < 0 || !r.workers[index].IsReady {
		index = slices.IndexFunc(r.workers, func(w *separateWorker) bool { return w.IsReady && !w.IsSlow })
	}
	switch rate := r.GetSessionRate(); {
	case index < 0:
	case r.IsLeader(r.ReplicaIndex):
		r.workers[index].Duty = message.DutyPads
	case rate >= machine.HighSessionRate || previous == message.DutyFanOut && rate >= minRelayedSessionRate:
		r.workers[index].Duty = message.DutyFanOut
	}
}
