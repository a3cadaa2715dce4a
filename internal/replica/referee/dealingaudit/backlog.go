package dealingaudit

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// A scan reads at most maxScanRowCount rows, and takes the turn of one request.
	maxScanRowCount = 2048
	// maxBacklogAge is the age of a backlog from which the status names its member.
	maxBacklogAge = 10 * time.Minute
)

// backlog describes the audits of a member that are only on disk. Nothing but its removal from the pool drops them,
// because any of them may be a cheat.
type backlog struct {
	backlogCount int
	// backlogTime is when backlogCount last rose from 0.
	backlogTime time.Duration
	// scanKey is the key at which the next scan starts, or nil for the first one.
	scanKey []byte
}

func (b *backlog) extendBacklog(now time.Duration) {
	if b.backlogCount++; b.backlogCount == 1 {
		b.backlogTime = now
	}
}

// loadBacklog takes the turn of q, which has no audit to send.
func (s *sender) loadBacklog(q *memberQueue) {
	if q.backlogCount == 0 {
		return
	}
	s.isBusy = true
	var found []auditID
	var err error
	next, rowCount := q.scanKey, 0
	s.Offload(func() {
		next, err = scanAudits(s.Store, next, func(stored *audit) bool {
			if rowCount++; rowCount > maxScanRowCount || len(found) == maxQueueLength {
				return false
			}
			if slices.Contains(stored.members, q.operator) {
				found = append(found, stored.auditID)
			}
			return true
		})
	}, func() {
		s.scheduleNextRequest(requestInterval)
		if err == nil {
			err = s.moveFromBacklog(q, found)
		}
		if err != nil {
			s.ReportFailure(err)
			return
		}
		q.scanKey = next
		s.resetRetry(q)
	})
}

// moveFromBacklog skips those of ids that q holds in memory, or that have ended during their scan.
func (s *sender) moveFromBacklog(q *memberQueue, ids []auditID) error {
	sortAudits(ids)
	for _, id := range ids {
		stored, err := readAudit(s.Store, id)
		if err != nil {
			return err
		}
		if slices.Contains(stored.members, q.operator) && !slices.Contains(q.audits, id) && !slices.Contains(q.deferred, id) {
			q.audits, q.backlogCount = append(q.audits, id), q.backlogCount-1
		}
	}
	return nil
}

// addProblems reports a notice, because one faulty operator can cause it.
func (s *sender) addProblems(report *status.Replica) {
	var names []string
	for operator, q := range s.queues {
		if q.backlogCount > 0 && s.Now()-q.backlogTime >= maxBacklogAge && !s.isRemoved(operator) {
			names = append(names, s.GetView().GetRegistry().Operators[operator].Name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		report.AddProblem(status.Notice, "bring those operators back or, if the replicas' disks fill up, retire them",
			"more than %d unused dealings wait for each of %s: %s", maxQueueLength,
			protocol.FormatCount(len(names), "operator", "operators"), protocol.FormatNames(names))
	}
}
