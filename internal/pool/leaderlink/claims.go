package leaderlink

import (
	"cmp"
	"maps"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// minQueryInterval separates the queries that one replica's announcements cause.
const minQueryInterval = message.AnnouncementInterval / 2

// claim is a replica's latest announcement.
type claim struct {
	term                  uint64
	poolSize              uint32
	expiry, nextQueryTime time.Duration
}

// computeTimeout returns announcementTimeout, plus the time by which a larger pool's announcements are rarer.
func computeTimeout(poolSize uint32) time.Duration {
	return announcementTimeout + max(message.ComputeHeartbeatInterval(poolSize)-message.AnnouncementInterval, 0)
}

func (l *Link) isAnnouncementRecent() bool {
	return l.options.Loop.Now()-l.lastAnnouncement < computeTimeout(l.GetPoolSize())
}

// handleAnnouncement follows the replica that compareWithLeader prefers, and otherwise the higher term, which any
// replica can forge. It asks for reports only while announcements contradict each other or those reports.
func (l *Link) handleAnnouncement(from signature.PublicKey, announcement *message.LeaderAnnouncement) {
	now, received, term := l.options.Loop.Now(), &l.claims[l.FindReplica(from)], announcement.Term
	received.term, received.poolSize = term, announcement.PoolSize
	received.expiry = now + computeTimeout(announcement.PoolSize)
	if l.term > 0 && l.isAnnouncementRecent() {
		margin := l.compareWithLeader(from)
		if from != l.leader && (term <= l.term || margin < 0) && now >= received.nextQueryTime {
			received.nextQueryTime = now + minQueryInterval
			for _, replica := range l.options.Referees {
				l.options.Sender.Send(replica.Key, new(message.LeaderQuery))
			}
		}
		if margin < 0 && l.hasLeader || margin <= 0 && term < l.term {
			return
		}
	}
	l.followLeader(from, term, announcement.SendTime)
}

func (l *Link) handleLeaderReport(from, leader signature.PublicKey) {
	l.reportedLeaders[from] = leader
	if index := l.FindReplica(leader); index >= 0 && l.options.Loop.Now() < l.claims[index].expiry &&
		l.compareWithLeader(leader) > 0 {
		l.followLeader(leader, l.claims[index].term, 0)
	}
}

// compareWithLeader is positive if replica has proven a later recovery than the leader, or the same one and more of its
// peers report it as their leader.
func (l *Link) compareWithLeader(replica signature.PublicKey) int {
	return cmp.Or(cmp.Compare(l.recoveries[replica].restartTerm, l.recoveries[l.leader].restartTerm),
		l.countReports(replica)-l.countReports(l.leader))
}

// countReports returns the number of other replicas that have named replica as their leader.
func (l *Link) countReports(replica signature.PublicKey) (count int) {
	for reporter, leader := range l.reportedLeaders {
		if leader == replica && reporter != replica {
			count++
		}
	}
	return count
}

// followLeader sends a heartbeat with announcementTime.
func (l *Link) followLeader(replica signature.PublicKey, term, announcementTime uint64) {
	isUnchanged := l.IsLeader(replica) && term == l.term
	l.leader, l.hasLeader, l.term, l.lastAnnouncement = replica, true, term, l.options.Loop.Now()
	if !l.isSuspended {
		l.SendToLeader(l.buildHeartbeat(announcementTime))
	}
	if !isUnchanged {
		maps.DeleteFunc(l.reportedLeaders, func(_, leader signature.PublicKey) bool { return leader != replica })
		l.options.OnLeader()
	}
}
