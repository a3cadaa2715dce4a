package pool

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	clockSampleInterval = 30 * time.Second
	reportedClockOffset = time.Minute
	// blockingClockOffset is the lifetime of the SDK's authorizations.
	blockingClockOffset = protocol.MaxAuthorizationLifetime / 2
)

type operatorClock struct {
	nextRequestTime time.Duration
	// offset is the absolute difference between the operator's last sample and the leader's wall clock.
	offset time.Duration
}

func (p *monitor) requestClockSample(operator *state.Operator) {
	state := p.operators[operator.ID]
	if p.Now() >= state.clock.nextRequestTime {
		state.clock.nextRequestTime = p.Now() + clockSampleInterval
		p.Send(operator.SigningKey, &message.ClockSample{Time: record.NewTimestamp(p.WallClock())})
	}
}

func (p *monitor) recordClockSample(from machine.Peer, sample *message.ClockSample) {
	// A later response shows a delay, and not an offset.
	if clock := &p.operators[from.Operator.ID].clock; p.Now() < clock.nextRequestTime {
		clock.offset = sample.Time.ToTime().Sub(p.WallClock()).Abs()
	}
}

func (p *monitor) addClockProblem(replica *status.Replica) {
	var names []string
	blockedCount := 0
	for _, operator := range p.registry.Operators {
		offset := p.operators[operator.ID].clock.offset
		if offset <= reportedClockOffset || operator.IsRemoved() || operator.IsUnavailable() {
			continue
		}
		names = append(names, operator.Name)
		if offset >= blockingClockOffset {
			blockedCount++
		}
	}
	if len(names) == 0 {
		return
	}
	replica.AddProblem(p.classifyRefusals(blockedCount),
		"ask their owners to synchronize them; five minutes can make a holder refuse to sign",
		"%s by more than a minute: %s", protocol.FormatCount(len(names), "operator's clock is wrong",
			"operators' clocks are wrong"), protocol.FormatNames(names))
}
