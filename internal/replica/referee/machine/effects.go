package machine

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Effect is an action that the replica takes after a step. A continuation in an effect runs as a later step.
type Effect interface{ isEffect() }

// Send sends a message to a peer.
type Send struct {
	To      signature.PublicKey
	Message message.Message
}

// Publish delivers an event to its subscribers.
type Publish struct{ Event any }

// Resume runs a continuation, after the earlier effects of the step.
type Resume struct{ Continuation func() }

// StartTimer runs Done after Delay. It implements eventloop.Timer.
type StartTimer struct {
	Delay time.Duration
	// Done is nil after Stop.
	Done func()
	// Running is set by the executor.
	Running eventloop.Timer
}

// Stop implements eventloop.Timer.
func (t *StartTimer) Stop() {
	t.Done = nil
	eventloop.StopTimer(t.Running)
}

// Offload runs Work outside the loop, and then Done.
type Offload struct{ Work, Done func() }

// Propose submits a command to Raft. Done receives its ledger index, a *state.Rejection, or the refusal that says
// why it is undecided.
type Propose struct {
	Command *state.Command
	Done    func(index uint64, err error)
}

// RequestReadBarrier calls Done(nil) once the local ledger holds every record that was committed before.
type RequestReadBarrier struct{ Done func(error) }

// RecordMetric adds Value to a counter, or raises a peak to it.
type RecordMetric struct {
	Metric *Metric
	Value  uint64
}

// Fail stops the process if Err wraps ledger.ErrStorage. Any other error is only logged, because a peer or a record
// may have caused it.
type Fail struct{ Err error }

func (Send) isEffect()               {}
func (Publish) isEffect()            {}
func (Resume) isEffect()             {}
func (*StartTimer) isEffect()        {}
func (Offload) isEffect()            {}
func (Propose) isEffect()            {}
func (RequestReadBarrier) isEffect() {}
func (RecordMetric) isEffect()       {}
func (Fail) isEffect()               {}
