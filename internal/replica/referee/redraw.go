package referee

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// redrawCall is one call of RedrawKey.
type redrawCall struct {
	node    *Node
	request *record.RequestRedraw
	done    func(error)
	// cancelFunctions cancel the call's reshare requests, of which only the last can be running.
	cancelFunctions []func()
	isCanceled      bool
}

// RedrawKey commits a tenant's request, and calls done(nil) once a newly drawn committee holds the key.
// Other results are refusal.ErrNotLeader and *refusal.Error.
func (n *Node) RedrawKey(request *record.RequestRedraw, done func(error)) (cancel func()) {
	call := &redrawCall{node: n, request: request, done: done}
	if n.term == nil {
		done(refusal.ErrNotLeader)
		return call.cancelCall
	}
	// The ledger accepts a new request that it cannot draw for, and one for a closed vault. A repeated one still gets
	// its result.
	view, command := n.GetView(), n.config.NewCommand(request)
	if err := view.Registry.CheckRedrawCommittee(); err != nil && view.CheckCommand(command) == nil {
		done(refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay, "%v", err))
		return call.cancelCall
	}
	if vault, err := view.FindVaultByPublicKey(request.PublicKey); err == nil {
		if err := vault.CheckNotClosed(); err != nil && view.CheckCommand(command) == nil {
			done(machine.ConvertRejection(err))
			return call.cancelCall
		}
	}
	n.router.RunStep(func() {
		n.process.CheckAndPropose(command, func(_ uint64, err error) {
			if errors.Is(err, state.ErrAlreadyApplied) {
				n.process.RequestReadBarrier(call.deferReshare)
			} else {
				call.deferReshare(machine.ConvertRejection(err))
			}
		})
	})
	return call.cancelCall
}

func (c *redrawCall) cancelCall() {
	c.isCanceled = true
	for _, cancel := range c.cancelFunctions {
		cancel()
	}
}

func (c *redrawCall) deferReshare(err error) { c.node.process.Respond(c.requestReshare, err) }

// requestReshare repeats until the redraw has ended, because a session that was open before the request keeps its
// members. err is the result of the previous step.
func (c *redrawCall) requestReshare(err error) {
	if c.isCanceled {
		return
	}
	var vault *state.Vault
	var redrawState state.RedrawState
	view := c.node.GetView()
	if err == nil {
		vault, err = view.FindVaultByPublicKey(c.request.PublicKey)
	}
	if err == nil {
		redrawState, err = view.GetRedrawState(vault)
	}
	switch {
	case redrawState.IsPending():
		cancel := c.node.ReshareKey(c.request.TenantKey, vault.Owner, uint32(len(vault.Generations)-1), c.requestReshare)
		c.cancelFunctions = append(c.cancelFunctions, cancel)
	case redrawState == state.RedrawFailed:
		c.done(refusal.New(refusal.Rejected, "the pool could not fill a new committee, or all its %d sessions were "+
			"aborted, so the key keeps its members; request another reshare", state.MaxRedrawAttemptCount))
	default:
		c.done(err)
	}
}
