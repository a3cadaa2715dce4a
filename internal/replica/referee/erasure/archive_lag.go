package erasure

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
)

// maxArchiveLag is the age of an unarchived entry from which the status has a problem. It is also the lifetime of a
// report, because an archive that has stopped reporting may be damaged or destroyed.
const maxArchiveLag = 30 * time.Second

// ArchiveReport says that a following archive has synced the first Size entries.
type ArchiveReport struct{ Size uint64 }

// archiveMonitor reports what a disaster would lose now. Its state is in memory, because an archive repeats its report.
type archiveMonitor struct {
	*Context
	startTime time.Duration
	// size is the largest reported one, or 0. A smaller one replaces it once the report of reportTime has expired.
	size       uint64
	reportTime time.Duration
}

func startArchiveMonitor(c *Context) {
	m := &archiveMonitor{Context: c, startTime: c.Now()}
	machine.HandleEvent(c, m.recordReport)
	machine.HandleEvent(c, m.addStatus)
	machine.HandleEvent(c, func(query *machine.MetricsQuery) {
		if _, hasLeader := c.GetLeader(); hasLeader { // Otherwise the view may be empty or old.
			lag := m.computeLag()
			if m.isReportExpired() {
				lag = max(lag, m.Now()-m.reportTime)
			}
			query.AddSample("archive_lag_seconds",
				"Age of the oldest ledger entry that no following archive has reported, or of an expired report.",
				uint64(lag.Seconds()))
		}
	})
}

func (m *archiveMonitor) recordReport(report ArchiveReport) {
	if report.Size >= m.size || m.isReportExpired() {
		m.size, m.reportTime = report.Size, m.Now()
	}
}

func (m *archiveMonitor) isReportExpired() bool {
	return m.size > 0 && m.Now()-m.reportTime >= maxArchiveLag
}

// computeLag returns the age of the oldest unarchived entry, but at most the time since the replica started.
func (m *archiveMonitor) computeLag() time.Duration {
	view, index, uptime := m.GetView(), max(m.size, 1), m.Now()-m.startTime
	if index >= view.GetSize() {
		return 0
	}
	oldest, err := view.GetRecord(index)
	if err != nil { // A state transfer can replace the store.
		return uptime
	}
	return min(max(m.WallClock().Sub(oldest.Time.ToTime()), 0), uptime)
}

func (m *archiveMonitor) addStatus(report *status.Replica) {
	const remedy = "start `keyforge referee backup --output DIRECTORY --follow`, or read its log"
	view := m.GetView()
	if m.isReportExpired() {
		report.AddProblem(status.Degraded, remedy,
			"the archive is not running, or is damaged or unreachable: it last reported %d of %d ledger entries %s ago",
			m.size, view.GetSize(), (m.Now() - m.reportTime).Truncate(time.Second))
		return
	}
	report.ArchiveSize = m.size
	if lag := m.computeLag(); lag >= maxArchiveLag && (m.size > 0 || view.GetRegistry().HasArchivist()) {
		report.AddProblem(status.Degraded, remedy,
			"the archive is %s behind: it has reported %d of %d ledger entries, and a disaster would lose the rest",
			lag.Truncate(time.Second), m.size, view.GetSize())
	}
}
