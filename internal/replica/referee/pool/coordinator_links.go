package pool

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	coordinatorNoticeLifetime = 2 * message.CoordinatorNoticeInterval
	coordinatorLinkRemedy     = "check the coordinators' firewalls and addresses, and ask the operators' owners to run " +
		"`keyforge operator status`"
)

func (p *monitor) recordCoordinatorNotice(from machine.Peer, notice *message.CoordinatorNotice) {
	state := p.operators[from.Operator.ID]
	state.coordinatorNotice, state.coordinatorNoticeExpiry = *notice, p.Now()+coordinatorNoticeLifetime
}

// addCoordinatorLinkProblem names the operators that reach no coordinator, unless the leader reaches none either.
// Faulty operators can claim that, so up to f of them are only a notice. It never blocks, because disputes issue keys.
// It also reports a pool that is split between the coordinators.
func (p *monitor) addCoordinatorLinkProblem(replica *status.Replica) {
	var names []string
	missingCounts := make(map[protocol.Index]int)
	for _, operator := range p.registry.Operators {
		if state := p.operators[operator.ID]; p.Now() < state.coordinatorNoticeExpiry && !operator.IsRemoved() {
			if !state.coordinatorNotice.IsConnected {
				names = append(names, operator.Name)
			}
			for index := range state.coordinatorNotice.Unreachable.All() {
				missingCounts[index]++
			}
		}
	}
	isConnected := func(party protocol.Party) bool { return p.IsConnected(party.Key) }
	if !slices.ContainsFunc(p.Genesis.Coordinators, isConnected) {
		return
	}
	faultLimit := int(p.Genesis.CommitteeSize - p.Genesis.Threshold)
	isSplit := len(names) <= faultLimit
	for index, party := range p.Genesis.Coordinators {
		isSplit = isSplit && (!isConnected(party) || missingCounts[protocol.Index(index+1)] > faultLimit)
	}
	if isSplit {
		replica.AddProblem(status.Degraded, coordinatorLinkRemedy,
			"every coordinator lacks links to more than %d operators, so signatures can fail", faultLimit)
	}
	if len(names) == 0 {
		return
	}
	severity := status.Notice
	if len(names) > faultLimit {
		severity = status.Degraded
	}
	replica.AddProblem(severity, coordinatorLinkRemedy, "%s no coordinator, and cannot sign: %s",
		protocol.FormatCount(len(names), "operator reaches", "operators reach"), protocol.FormatNames(names))
}
