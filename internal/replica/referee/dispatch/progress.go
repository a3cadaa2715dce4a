package dispatch

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// ProgressInterval separates a replica's reports to the leader while its workers run sessions.
const ProgressInterval = 40 * time.Millisecond

// progressDue asks the embedded worker for a progressReported.
type progressDue struct{}

// progressReported holds the state of one worker's sessions.
type progressReported struct {
	worker   signature.PublicKey
	sessions []message.SessionProgress
}

func (d *dispatcher) handleProgress(event progressReported) {
	for _, progress := range event.sessions {
		if r := d.runs[progress.SessionID]; r != nil && r.worker == event.worker {
			r.progress = progress
		}
	}
}

func (d *dispatcher) scheduleReport() {
	if d.isReportScheduled || len(d.runs) == 0 {
		return
	}
	d.isReportScheduled = true
	d.Schedule(ProgressInterval, func() {
		d.isReportScheduled = false
		d.Publish(progressDue{})
		d.Defer(d.sendReport)
		d.scheduleReport()
	})
}

// sendReport lists the sessions without a result. The replica itself replaces a worker that has stopped.
func (d *dispatcher) sendReport() {
	d.reportRuns(slices.DeleteFunc(d.listRuns(), func(r *run) bool { return r.result != nil }))
}

func (d *dispatcher) reportRuns(listed []*run) {
	for runs := range slices.Chunk(listed, message.MaxListedSessionCount) {
		report := new(message.ProgressReport)
		for _, r := range runs {
			report.Sessions = append(report.Sessions, r.progress)
		}
		d.sendToLeader(report)
	}
}
