package pool

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const coordinatorNoticeLifetime = 2 * message.CoordinatorNoticeInterval

func (p *monitor) recordCoordinatorNotice(from machine.Peer, notice *message.CoordinatorNotice) {
	state := p.operators[from.Operator.ID]
	state.coordinatorNoticeExpiry = 0
	if !notice.IsConnected {
		state.coordinatorNoticeExpiry = p.Now() + coordinatorNoticeLifetime
	}
}

// addCoordinatorLinkProblem names the operators that reach no coordinator, unless the leader reaches none either.
// Faulty operators can claim that, so up to f of them are only a notice. It never blocks, because disputes issue keys.
func (p *monitor) addCoordinatorLinkProblem(replica *status.Replica) {
	var names []string
	for _, operator := range p.registry.Operators {
		if p.Now() < p.operators[operator.ID].coordinatorNoticeExpiry && !operator.IsRemoved() {
			names = append(names, operator.Name)
		}
	}
	isConnected := func(party protocol.Party) bool { return p.IsConnected(party.Key) }
	if len(names) == 0 || !slices.ContainsFunc(p.Genesis.Coordinators, isConnected) {
		return
	}
	severity := status.Notice
	if len(names) > int(p.Genesis.CommitteeSize-p.Genesis.Threshold) {
		severity = status.Degraded
	}
	replica.AddProblem(severity, "check the coordinators' firewalls and addresses, and ask the operators' owners to run "+
		"`keyforge operator status`", "%s no coordinator, and cannot sign: %s",
		protocol.FormatCount(len(names), "operator reaches", "operators reach"), protocol.FormatNames(names))
}
