package sessions

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
)

// keyCheckBatch collects the runners' results at a high rate of sessions, so that one equation verifies their
// signatures. See journal/record-copies.md.
type keyCheckBatch struct {
	commands  []*state.Command
	callbacks []func(error)
}

// addCheck passes the result of CheckCommand to done, after at most machine.ComputeSendDelay.
func (b *keyCheckBatch) addCheck(c *Context, command *state.Command, done func(error)) {
	b.commands, b.callbacks = append(b.commands, command), append(b.callbacks, done)
	if delay := machine.ComputeSendDelay(c.GetSessionRate()); delay == 0 {
		b.runChecks(c)
	} else if len(b.commands) == 1 {
		c.Schedule(delay, func() { b.runChecks(c) })
	}
}

func (b *keyCheckBatch) runChecks(c *Context) {
	view, batch := c.GetView(), *b
	*b = keyCheckBatch{}
	var errs []error
	c.Offload(func() { errs = view.CheckCommands(batch.commands) }, func() {
		for index, done := range batch.callbacks {
			done(errs[index])
		}
	})
}
