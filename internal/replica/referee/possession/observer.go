package possession

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// observer runs a follower's checks.
type observer struct{ *checker }

// StartObserver starts the machine by which every replica checks the operators that the leader claims are lost.
func StartObserver(c *Context) {
	o := observer{startChecker(c)}
	o.onResult = o.publishResult
	// A state transfer can replace a follower's ledger during a check, so a failed read only ends that check.
	o.onReadError = func(err error) { c.Logger.Warn("a possession check could not read the ledger", "error", err) }
	o.getReachability = func(operator *state.Operator) liveness.State {
		if c.IsConnected(operator.SigningKey) {
			return liveness.Online
		}
		return liveness.Offline
	}
	machine.HandleEvent(c, o.probeOperator)
	machine.HandleEvent(c, o.probeReturn)
	startChallengeRelay(o.checker)
}

func (o observer) probeReturn(event machine.ReturnSuspected) {
	operator, tracked := o.GetView().GetRegistry().Operators[event.Operator], o.getState(event.Operator)
	if event.IsFirst {
		maps.DeleteFunc(tracked.epochs, func(_ uint32, epoch epochState) bool { return epoch.isCleared })
	}
	o.publishPossession(operator, false)
	if epoch := tracked.selectEpoch(operator.Epochs); epoch != nil && o.Now() >= tracked.nextProbeTime &&
		o.hasCapacity(samplingRequester) {
		o.probeEpoch(operator.ID, epoch, max(o.Settings.SampleInterval, possessionTimeout))
	}
}

func (o observer) probeOperator(event machine.LossSuspected) {
	operator, tracked := o.GetView().GetRegistry().Operators[event.Operator], o.getState(event.Operator)
	if o.Now() < tracked.nextProbeTime || !o.hasCapacity(samplingRequester) {
		return
	}
	if tracked.computeStatus(operator) == machine.PossessionProven {
		clear(tracked.epochs) // The proofs may precede the loss.
	}
	if epoch := tracked.selectEpoch(operator.Epochs); epoch != nil {
		o.probeEpoch(operator.ID, epoch, possessionTimeout)
	}
}

func (o observer) publishResult(check *possessionCheck, failed protocol.IndexSet) {
	for index := range (failed | check.result.Proved).All() {
		if operator := o.GetView().GetRegistry().FindOperator(check.session.Members[index-1].Operator); operator != nil {
			o.publishPossession(operator, true)
		}
	}
}

func (o observer) publishPossession(operator *state.Operator, isNewResult bool) {
	tracked := o.getState(operator.ID)
	event := machine.PossessionObserved{Operator: operator.ID, Status: tracked.computeStatus(operator)}
	event.IsLost = isNewResult && event.Status == machine.PossessionFailed
	for _, epoch := range tracked.epochs {
		if len(epoch.failedVaults) > 0 {
			event.Status = machine.PossessionFailed
		}
	}
	o.Publish(event)
}
