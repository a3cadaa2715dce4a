package possession

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxStepOperatorCount bounds the operators that one step of the maintenance examines.
const maxStepOperatorCount = 500

// sampler runs the leader's checks.
type sampler struct {
	*checker
	// published holds the last status that was published for each operator.
	published      map[protocol.OperatorID]machine.PossessionStatus
	nextSampleTime time.Duration
	// nextOperatorID starts the next step of sampleKeys.
	nextOperatorID int
}

// Start starts the leader's machine.
func Start(c *Context) {
	p := &sampler{checker: startChecker(c), published: make(map[protocol.OperatorID]machine.PossessionStatus),
		nextSampleTime: c.Now() + c.Settings.SampleInterval}
	reachability := machine.TrackReachability(c)
	p.getReachability = func(operator *state.Operator) liveness.State { return reachability[operator.ID] }
	p.onResult = p.publishResult
	machine.HandleEvent(c, p.handleRequest)
	startAdmission(p.checker)
	machine.HandleEvent(c, p.challengeConnectedMember)
	machine.HandleMessage(c, machine.RoleReplica, p.handleRelayedProof)
	machine.HandleEvent(c, p.sampleKeys)
	machine.HandleEvent(c, func(event machine.OperatorExpired) {
		delete(p.operators, event.Operator)
		p.publishStatus(event.Operator)
	})
}

func (p *sampler) publishResult(check *possessionCheck, failed protocol.IndexSet) {
	for _, member := range check.session.Members {
		p.publishStatus(member.Operator)
	}
	p.Publish(machine.KeyChecked{Session: check.session, Proved: check.result.Proved, Failed: failed})
}

func (p *sampler) publishStatus(id protocol.OperatorID) {
	if status := p.getState(id).computeStatus(p.GetView().GetRegistry().Operators[id]); status != p.published[id] {
		p.published[id] = status
		p.Publish(machine.PossessionChanged{Operator: id, Status: status})
	}
}

// sampleKeys checks a random key once per interval. It also probes the epochs of lost operators that are reachable
// again, epochs with failures, and replaced epochs, whose secrets an operator with an old key file lacks.
func (p *sampler) sampleKeys(machine.MaintenanceDue) {
	now := p.Now()
	if now >= p.nextSampleTime {
		p.nextSampleTime = now + p.Settings.SampleInterval
		p.checkRandomKey()
	}
	operators, probeCount := p.GetView().GetRegistry().Operators, 0
	start := p.nextOperatorID
	if start >= len(operators) {
		start = 0
	}
	p.nextOperatorID = min(start+maxStepOperatorCount, len(operators))
	for _, operator := range operators[start:p.nextOperatorID] {
		if operator.IsRemoved() || p.getReachability(operator) != liveness.Online {
			continue
		}
		p.publishStatus(operator.ID)
		tracked := p.getState(operator.ID)
		epoch := tracked.selectEpoch(operator.Epochs)
		if epoch == nil || now < tracked.nextProbeTime || probeCount == maxProbeCount {
			continue
		}
		if operator.Availability == record.AvailabilityLost || epoch != operator.GetCurrentEpoch() ||
			len(tracked.epochs[epoch.Keys.Epoch].failedVaults) > 0 {
			probeCount++
			p.probeEpoch(operator.ID, epoch, max(p.Settings.SampleInterval, possessionTimeout))
		}
	}
}

func (p *sampler) checkRandomKey() {
	var start protocol.Digest
	if err := p.ReadRandom(start[:]); err != nil {
		p.ReportFailure(err)
		return
	}
	var vault *state.Vault
	p.OffloadRead(func(view Ledger) (err error) {
		vault, err = view.FindNextVault(start)
		return err
	}, func() {
		if vault != nil {
			p.handleRequest(machine.CheckRequested{Requester: samplingRequester, Generation: vault.GetCurrentGeneration()})
		}
	})
}
