package pool

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const forkNoticeLifetime = 4 * message.ForkNoticeInterval

func (p *monitor) recordForkNotice(from machine.Peer, _ *message.ForkNotice) {
	p.operators[from.Operator.ID].forkNoticeExpiry = p.Now() + forkNoticeLifetime
}

func (p *monitor) addForkProblem(replica *status.Replica) {
	var names []string
	for _, operator := range p.registry.Operators {
		if p.Now() < p.operators[operator.ID].forkNoticeExpiry && !operator.IsRemoved() {
			names = append(names, operator.Name)
		}
	}
	if len(names) > 0 {
		replica.AddProblem(p.classifyRefusals(len(names)), "after `keyforge referee recover --accept-loss`, their owners "+
			"run `keyforge operator reset`; otherwise ask them for `forks` from `keyforge operator status --json`, and see "+
			"Forks in security.md", "%s at a fork of the ledger or at lost entries: %s",
			protocol.FormatCount(len(names), "operator has stopped", "operators have stopped"), protocol.FormatNames(names))
	}
}
