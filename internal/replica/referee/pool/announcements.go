package pool

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (p *monitor) announceToOtherRoles() {
	for _, party := range slices.Concat(p.Genesis.Referees, p.Genesis.Coordinators) {
		p.sendAnnouncement(party.Key, false)
	}
}

// continueAnnouncements spreads a round over the ticks of one heartbeat interval, because other messages would queue
// behind one burst. A leader that is late starts the next round late, so its operators' heartbeats do not accumulate.
func (p *monitor) continueAnnouncements() {
	interval, elapsed := message.ComputeHeartbeatInterval(uint32(p.poolSize)), p.Now()-p.announcementTime
	p.announceToOperators(int(time.Duration(len(p.registry.Operators)) * elapsed / interval))
	if elapsed >= interval {
		p.announcementTime, p.announcedCount = p.Now(), 0
	}
}

// announceToOperators continues the round up to the operator ID endID.
func (p *monitor) announceToOperators(endID int) {
	for ; p.announcedCount < min(endID, len(p.registry.Operators)); p.announcedCount++ {
		p.sendAnnouncement(p.registry.Operators[p.announcedCount].SigningKey, true)
	}
}

// expediteHeartbeats finds a failed member of a large pool before its turn in the round.
func (p *monitor) expediteHeartbeats(event machine.MembersAwaited) {
	for _, id := range event.Operators {
		if p.detector.ExpediteHeartbeat(id) {
			p.watchOperator(id)
			p.sendAnnouncement(p.registry.Operators[id].SigningKey, true)
		}
	}
}

func (p *monitor) sendAnnouncement(peer signature.PublicKey, isOperator bool) {
	announcement := &message.LeaderAnnouncement{Term: p.term, SendTime: uint64(p.Now())}
	if isOperator {
		announcement.PoolSize = uint32(p.poolSize)
	}
	if p.IsConnected(peer) {
		p.Send(peer, announcement)
	}
}
