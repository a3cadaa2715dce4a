package inventory

import (
	"sort"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// peerConfirmationQuorum includes an honest replica.
	peerConfirmationQuorum = 2
	// peerQueryInterval is the least time between two queries to the other replicas.
	peerQueryInterval = 100 * time.Millisecond
)

// peerConfirmations lets a replica that too few operators reach rely on the counts of the other replicas.
// See journal/bugs/leader-below-confirmation-quorum.md.
type peerConfirmations struct {
	*retentionServer
	// reports holds the latest response of each other replica, by index in the genesis.
	reports       [protocol.RefereeCount]message.RetentionConfirmation
	nextQueryTime time.Duration
}

func startPeerConfirmations(s *retentionServer) {
	p := &peerConfirmations{retentionServer: s}
	machine.HandleEvent(s, p.answerQuery)
	machine.HandleEvent(s, func(machine.LedgerReplaced) { clear(p.reports[:]) })
	machine.HandleMessage(s, machine.RoleReplica, p.sendReport)
	machine.HandleMessage(s, machine.RoleReplica, func(from machine.Peer, report *message.RetentionConfirmation) {
		p.reports[from.Index] = *report
	})
	machine.HandleEvent(s, func(peer machine.Disconnected) {
		if peer.Role == machine.RoleReplica { // The report of a replaced key must not count beside that of a later liar.
			p.reports[peer.Index] = message.RetentionConfirmation{}
		}
	})
}

// answerQuery also asks the operators and the other replicas if the records are unconfirmed, so that a repetition of
// query can succeed.
func (p *peerConfirmations) answerQuery(query *RetentionQuery) {
	p.countConfirmations(query)
	reportCount := 0
	for _, report := range p.reports {
		if p.coversIndex(report, query.EndIndex) {
			reportCount++
		}
	}
	query.IsConfirmed = query.ConfirmedCount >= query.RequiredCount || reportCount >= peerConfirmationQuorum
	if query.IsConfirmed || p.Now() < p.nextQueryTime {
		return
	}
	p.nextQueryTime = p.Now() + peerQueryInterval
	p.repeatNotice()
	for index, replica := range p.Genesis.Referees {
		if index != p.ReplicaIndex {
			p.sendNotice(replica.Key)
		}
	}
}

// sendReport responds with the highest end index that a quorum of operators has confirmed to this replica itself.
func (p *peerConfirmations) sendReport(from machine.Peer, _ *message.RetentionNotice) {
	view := p.GetView()
	endIndex := sort.Search(int(view.GetRetentionEndIndex()), func(index int) bool {
		query := &RetentionQuery{EndIndex: uint64(index) + 1}
		p.countConfirmations(query)
		return query.ConfirmedCount < query.RequiredCount
	})
	p.Send(from.Key, &message.RetentionConfirmation{EndIndex: uint64(endIndex),
		RestartTerm: view.GetLatestRecovery().RestartTerm})
}
