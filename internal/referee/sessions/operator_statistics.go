package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// The status calls an operator slow after minLateDealingCount late dealings, until none has followed for
// lateDealingTimeout.
const (
	minLateDealingCount = 3
	lateDealingTimeout  = 5 * time.Minute
)

// operatorStatistics covers this term.
type operatorStatistics struct {
	exclusionCount uint64
	lateDealings   lateDealings
}

func (m *manager) getStatistics(operator protocol.OperatorID) *operatorStatistics {
	if m.statistics[operator] == nil {
		m.statistics[operator] = new(operatorStatistics)
	}
	return m.statistics[operator]
}

// lateDealings counts an operator's dealings that missed a coordinator's deadline. Coordinators are
// not trusted, so the counts affect nothing but the status.
type lateDealings struct {
	totalCount, recentCount uint64
	lastTime                time.Duration
}

func (d *lateDealings) isFrequent(now time.Duration) bool {
	return d.recentCount >= minLateDealingCount && now-d.lastTime < lateDealingTimeout
}

func (m *manager) countLateDealings(session *protocol.Session, dealers protocol.IndexSet) {
	if session.IsReshare() { // A reshare does not wait for every dealer.
		return
	}
	now := m.Now()
	for dealer := range dealers.All() {
		late := &m.getStatistics(session.Members[dealer-1].Operator).lateDealings
		if now-late.lastTime >= lateDealingTimeout {
			late.recentCount = 0
		}
		late.totalCount, late.recentCount, late.lastTime = late.totalCount+1, late.recentCount+1, now
	}
}

func (m *manager) countExclusions(closed *ledger.ClosedSession, qualified protocol.IndexSet) {
	dealers := closed.Members
	if len(closed.PreviousMembers) > 0 {
		if qualified.Count() == int(m.Genesis.Threshold) { // The record may omit dealers that were in time.
			return
		}
		dealers = closed.PreviousMembers
	}
	for dealer := range (protocol.NewIndexRange(len(dealers)) &^ qualified).All() {
		m.getStatistics(dealers[dealer-1].Operator).exclusionCount++
	}
}
