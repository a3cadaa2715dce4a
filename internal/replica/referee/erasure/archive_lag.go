package erasure

import (
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxArchiveLag is the age of an unarchived entry from which the status has a problem. It is also the lifetime of a
// report, because an archive that has stopped reporting may be damaged or destroyed.
const maxArchiveLag = 6 * protocol.ArchivePollInterval

// ArchiveReport says that the following archive of the caller with Key has synced the first Size entries.
type ArchiveReport struct {
	Key  signature.PublicKey
	Size uint64
}

// archiveMonitor reports the unarchived entries. Its state is in memory, because an archive repeats its report.
type archiveMonitor struct {
	*Context
	startTime time.Duration
	// size is the largest reported one, or 0. A smaller one replaces it once the report of reportTime has expired.
	size       uint64
	reportTime time.Duration
	// reportTimes holds the time of each caller's latest report.
	reportTimes map[signature.PublicKey]time.Duration
}

func startArchiveMonitor(c *Context) {
	m := &archiveMonitor{Context: c, startTime: c.Now(), reportTimes: make(map[signature.PublicKey]time.Duration)}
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
	m.reportTimes[report.Key] = m.Now()
	if report.Size >= m.size || m.isReportExpired() {
		m.size, m.reportTime = report.Size, m.Now()
		m.Publish(machine.ArchiveSynced{Size: m.size})
	}
}

func (m *archiveMonitor) isReportExpired() bool {
	return m.size > 0 && m.Now()-m.reportTime >= maxArchiveLag
}

// listStoppedArchivists returns the names of the current archivists whose reports have expired.
// No backup may be recorded without them.
func (m *archiveMonitor) listStoppedArchivists() (names []string) {
	registry := m.GetView().GetRegistry()
	for key, reportTime := range m.reportTimes {
		if m.Now()-reportTime >= maxArchiveLag && registry.HasRole(key, state.RoleArchivist) {
			names = append(names, registry.FindObserverByKey(key).Name)
		}
	}
	slices.Sort(names)
	return names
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
	if names := m.listStoppedArchivists(); len(names) > 0 {
		report.AddProblem(status.Degraded, "restart its archive, or run `keyforge admin revoke-archivist NAME`",
			"another archive is running, but these archivists have stopped following the ledger: %s", strings.Join(names, ", "))
	}
	if lag := m.computeLag(); lag >= maxArchiveLag && (m.size > 0 || view.GetRegistry().HasArchivist()) {
		report.AddProblem(status.Degraded, remedy,
			"the archive is %s behind: it has reported %d of %d ledger entries",
			lag.Truncate(time.Second), m.size, view.GetSize())
	}
}
