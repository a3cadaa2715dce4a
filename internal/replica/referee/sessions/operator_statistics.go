package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A late dealing adds lateDealingScore to an operator's score, and a timely one subtracts 1. The status calls the
// operator slow from slowScore, until no late dealing has followed for lateDealingTimeout. At any rate of sessions,
// that takes three late dealings, and more than a fifth of its recent ones.
const (
	lateDealingScore   = 4
	slowScore          = 3 * lateDealingScore
	maxScore           = 2 * slowScore
	lateDealingTimeout = 5 * time.Minute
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

// lateDealings counts the dealings that have missed their grace period. One runner reports them,
// so the counts affect nothing but the status.
type lateDealings struct {
	totalCount uint64
	score      int
	lastTime   time.Duration
}

func (d *lateDealings) isFrequent(now time.Duration) bool {
	return d.score >= slowScore && now-d.lastTime < lateDealingTimeout
}

// countLateDealings takes a session that has issued its key.
func (m *manager) countLateDealings(s *session) {
	if !s.isRunning() || s.IsReshare() { // A reshare does not wait for every dealer.
		return
	}
	missing := s.lateDealers & s.GetAllIndices()
	if missing.Count() > s.GetFaultLimit() { // The runner is the likelier cause.
		return
	}
	for dealer := range s.GetAllIndices().All() {
		late := &m.getStatistics(s.GetDealer(dealer).Operator).lateDealings
		if missing.Contains(dealer) {
			late.totalCount, late.score, late.lastTime = late.totalCount+1, min(late.score+lateDealingScore, maxScore), m.Now()
		} else {
			late.score = max(late.score-1, 0)
		}
	}
}

func (m *manager) countExclusions(closed *state.ClosedSession, key *protocol.KeyRecord) {
	dealers, qualified := closed.Members, key.GetQualified()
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
