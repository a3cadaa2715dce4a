package repair

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// A key with failures is checked again after minRecheckDelay if a failed member has since proved another share of
	// the same epoch, and otherwise after maxRecheckDelay.
	minRecheckDelay = 5 * time.Second
	maxRecheckDelay = 10 * time.Minute
	// One step of the maintenance examines maxExaminedCount keys. At most maxRecheckCount checks run at once.
	maxExaminedCount = 1024
	maxRecheckCount  = 4
)

// recheckQueue repeats the checks of keys with failures, which random sampling would rarely reach again.
type recheckQueue struct {
	// keys holds each value of planner.failures, and some former ones.
	keys []*failedKey
	// proofTimes holds, for each epoch that has failed a check, the time of its latest proof since, or 0.
	proofTimes   map[record.EpochID]time.Duration
	runningCount int
}

func (q *recheckQueue) recordProofs(check machine.KeyChecked, now time.Duration) {
	for index := range check.Proved.All() {
		if _, hasFailed := q.proofTimes[check.Session.Members[index-1]]; hasFailed {
			q.proofTimes[check.Session.Members[index-1]] = now
		}
	}
	for index := range check.Failed.All() {
		q.proofTimes[check.Session.Members[index-1]] = 0
	}
}

func (q *recheckQueue) isDue(key *failedKey, now time.Duration) bool {
	for index := range key.failed.All() {
		if q.proofTimes[key.session.Members[index-1]] > key.checkTime {
			return now >= key.checkTime+minRecheckDelay
		}
	}
	return now >= key.checkTime+maxRecheckDelay
}

func (p *planner) recheckKeys(machine.MaintenanceDue) {
	q := &p.rechecks
	if len(p.failures) == 0 {
		clear(q.proofTimes)
	}
	for count := min(len(q.keys), maxExaminedCount); count > 0 && q.runningCount < maxRecheckCount; count-- {
		key := q.keys[0]
		if q.keys = q.keys[1:]; p.failures[key.session.CloseIndex] != key {
			continue
		}
		if q.keys = append(q.keys, key); q.isDue(key, p.Now()) {
			key.checkTime = p.Now()
			q.runningCount++
			p.Publish(machine.CheckRequested{Requester: "/recheck",
				Generation: state.Generation{OpenIndex: key.session.OpenIndex, IssueIndex: key.session.CloseIndex},
				Done:       func(machine.CheckResult, error) { q.runningCount-- }})
		}
	}
}
