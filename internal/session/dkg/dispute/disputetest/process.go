package disputetest

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// process wraps a Leader's loop and ledger. Like machine.Scope, it drops every continuation once it has stopped.
type process struct {
	eventloop.Loop
	Ledger
	isStopped bool
}

func (p *process) bindToLifetime(continuation func()) func() {
	return func() {
		if !p.isStopped {
			continuation()
		}
	}
}

func (p *process) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	return p.Loop.Schedule(delay, p.bindToLifetime(callback))
}

func (p *process) Offload(work, done func()) { p.Loop.Offload(work, p.bindToLifetime(done)) }

func (p *process) ProposeVerdict(evidence *protocol.Evidence, done func(error)) {
	p.Ledger.ProposeVerdict(evidence, func(err error) { p.bindToLifetime(func() { done(err) })() })
}

func (p *process) ProposeLateHeader(session *protocol.Session, header protocol.Header, done func(error)) {
	p.Ledger.ProposeLateHeader(session, header, func(err error) { p.bindToLifetime(func() { done(err) })() })
}
