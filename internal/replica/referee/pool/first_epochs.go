package pool

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// registrationValidity is how long a verified registration counts. Its operator repeats it every second.
const registrationValidity = 3 * time.Second

// firstEpoch is the valid registration of an operator that draws skip because the ledger holds no epoch of it.
// Its times are on observer.clock.
type firstEpoch struct {
	record.RegisterEpoch
	canonicalKeys [][]byte
	// operator is the registry entry against which the registration was verified.
	operator          *state.Operator
	startTime, expiry time.Duration
	// judgedSize is the ledger size up to which draws are accepted or refused.
	judgedSize uint64
}

func needsFirstEpoch(operator *state.Operator) bool {
	return operator != nil && operator.Status == state.StatusActive && !operator.IsDrawable()
}

// requestFirstEpochs makes operators register even if the leader tells them nothing.
func (o *observer) requestFirstEpochs() {
	registry := o.GetView().GetRegistry()
	maps.DeleteFunc(o.firstEpochs, func(_ protocol.OperatorID, e *firstEpoch) bool { return o.clock > e.expiry })
	if o.clock%reportDelay != 0 {
		return
	}
	for _, operator := range registry.Operators {
		if needsFirstEpoch(operator) && o.firstEpochs[operator.ID] == nil && o.IsConnected(operator.SigningKey) {
			o.Send(operator.SigningKey, new(newRegistration(operator)))
		}
	}
}

// handleEpochRegistration keeps only what the leader could commit, so that no operator can block draws.
func (o *observer) handleEpochRegistration(from machine.Peer, registration *message.EpochRegistration) {
	view, body := o.GetView(), record.RegisterEpoch{Operator: from.Operator.ID, Keys: registration.Keys}
	if !needsFirstEpoch(from.Operator) || o.IsLeader(o.ReplicaIndex) {
		return
	}
	// A large pool repeats its registrations faster than a replica can verify them.
	if e := o.firstEpochs[body.Operator]; e != nil && e.operator == from.Operator &&
		bytes.Equal(wire.Encode(&e.Keys), wire.Encode(&body.Keys)) {
		e.expiry = o.clock + registrationValidity
		o.dropIfDuplicate(e)
		return
	}
	if o.isVerifyingEpoch[body.Operator] {
		return
	}
	o.isVerifyingEpoch[body.Operator] = true
	command := o.NewCommand(&body)
	var canonicalKeys [][]byte
	var err error
	o.Offload(func() {
		if err = view.CheckCommand(command); err == nil {
			canonicalKeys, err = body.Keys.ListCanonicalKeys()
		}
	}, func() {
		delete(o.isVerifyingEpoch, body.Operator)
		if err != nil {
			return
		}
		// Other keys restart the delay: an operator could otherwise replace each set just before it becomes a duplicate.
		e := o.firstEpochs[body.Operator]
		if e == nil || !slices.EqualFunc(e.canonicalKeys, canonicalKeys, bytes.Equal) {
			e = &firstEpoch{canonicalKeys: canonicalKeys, startTime: o.clock, judgedSize: o.trackedSize}
		}
		e.RegisterEpoch, e.operator, e.expiry = body, from.Operator, o.clock+registrationValidity
		o.firstEpochs[body.Operator] = e
	})
}

// dropIfDuplicate deletes e if the ledger has gained one of its keys since its verification, and reports that.
func (o *observer) dropIfDuplicate(e *firstEpoch) bool {
	isDuplicate, err := o.GetView().HasEpochKey(e.canonicalKeys...)
	if err != nil {
		o.ReportFailure(err)
	} else if isDuplicate {
		delete(o.firstEpochs, e.Operator)
	}
	return isDuplicate
}

// judgeFirstEpochs returns refused, extended by the new draws that skip an operator whose registration is overdue and
// can still be committed.
func (o *observer) judgeFirstEpochs(refused machine.IndexRange) machine.IndexRange {
	view := o.GetView()
	for _, id := range slices.Sorted(maps.Keys(o.firstEpochs)) {
		e, operator := o.firstEpochs[id], view.GetRegistry().FindOperator(id)
		unjudged := machine.IndexRange{Start: e.judgedSize, End: view.GetSize()}
		// An operator's own registration makes its keys duplicates, and may share a batch with a draw that skips it.
		if o.clock-e.startTime > refusalDelay && !unjudged.IsEmpty() && refused.MergeRange(unjudged) != refused &&
			(!needsFirstEpoch(operator) || !o.dropIfDuplicate(e)) {
			refused = refused.MergeRange(unjudged)
		}
		e.judgedSize = view.GetSize()
		if !needsFirstEpoch(operator) {
			delete(o.firstEpochs, id)
		}
	}
	return refused
}

// listOverdueRegistrations returns those that the leader may not have received.
func (o *observer) listOverdueRegistrations() (overdue []record.RegisterEpoch) {
	for _, id := range slices.Sorted(maps.Keys(o.firstEpochs)) {
		if e := o.firstEpochs[id]; o.clock-e.startTime > reportDelay && len(overdue) < message.MaxRegistrationCount {
			overdue = append(overdue, e.RegisterEpoch)
		}
	}
	return overdue
}
