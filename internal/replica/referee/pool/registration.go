package pool

import (
	"errors"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

var membershipByStatus = [...]message.Membership{
	state.StatusActive:   message.MembershipActive,
	state.StatusRetiring: message.MembershipRetiring,
	state.StatusRetired:  message.MembershipRetired,
	state.StatusEjected:  message.MembershipEjected,
}

func newRegistration(operator *state.Operator) message.Registration {
	registration := message.Registration{Membership: membershipByStatus[operator.Status]}
	if current := operator.GetCurrentEpoch(); current != nil {
		registration.Epoch, registration.RetiredEpoch = current.Keys.Epoch, max(operator.Epochs[0].Keys.Epoch, 1)-1
		copy(registration.ExchangeKey[:], current.Keys.Keys[0])
	} else if operator.IsRemoved() {
		registration.RetiredEpoch = math.MaxUint32
	}
	return registration
}

func (p *monitor) handleEpochRegistration(from machine.Peer, registration *message.EpochRegistration) {
	body := &record.RegisterEpoch{Operator: from.Operator.ID, Keys: registration.Keys, Rotation: registration.Rotation}
	p.registerEpoch(from.Operator, body, &p.operators[from.Operator.ID].isRegistering)
}

// registerEpoch verifies the keys outside the loop, so that invalid ones never reach the Raft log.
func (p *monitor) registerEpoch(operator *state.Operator, body *record.RegisterEpoch, isInProgress *bool) {
	if *isInProgress {
		return
	}
	*isInProgress = true
	p.CheckAndPropose(p.NewCommand(body), func(_ uint64, err error) {
		*isInProgress = false
		if _, isRejection := errors.AsType[*state.Rejection](err); isRejection && !errors.Is(err, state.ErrAlreadyApplied) {
			p.Logger.Warn("refused an epoch", "operator", operator.Name, "epoch", body.Keys.Epoch, "error", err)
		}
	})
}
