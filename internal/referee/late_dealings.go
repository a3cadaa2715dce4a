package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// The status calls an operator slow after minLateDealingCount late dealings, until none has followed for lateDealingTimeout.
const (
	minLateDealingCount = 3
	lateDealingTimeout  = 5 * time.Minute
)

// lateDealings counts an operator's dealings that missed a coordinator's deadline. Coordinators are
// not trusted, so the counts affect nothing but the status.
type lateDealings struct {
	totalCount, recentCount uint64
	lastTime                time.Duration
}

func (d *lateDealings) isFrequent(now time.Duration) bool {
	return d.recentCount >= minLateDealingCount && now-d.lastTime < lateDealingTimeout
}

func (l *leader) countLateDealings(session *protocol.Session, dealers protocol.IndexSet) {
	if session.IsReshare() { // A reshare does not wait for every dealer.
		return
	}
	now := l.loop.Now()
	for dealer := range dealers.All() {
		late := &l.pool.operators[session.Members[dealer-1].Operator].lateDealings
		if now-late.lastTime >= lateDealingTimeout {
			late.recentCount = 0
		}
		late.totalCount, late.recentCount, late.lastTime = late.totalCount+1, late.recentCount+1, now
	}
}
