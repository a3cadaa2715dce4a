// Package closing measures the delay after which a vault closes, and proves closed vaults to their holders.
package closing

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// A replica reports the oldest maxReportCount due steps every reportInterval, until the ledger has them.
	reportInterval = 250 * time.Millisecond
	maxReportCount = 32
)

type pendingStep struct {
	*state.Closing
	// dueTime is a reading of the monitor's clock.
	dueTime time.Duration
}

type monitor struct {
	*Context
	// pending holds the closings in state.VaultClosing, by public key.
	pending map[string]*state.Closing
	// queues holds the steps that are due at once, and those that wait for an interval. Each is in order of due times.
	queues     [2][]pendingStep
	timer      eventloop.Timer
	clock      *machine.ServiceClock
	reopenings *reopeningRelay
}

// StartMonitor starts the machine of every replica.
func StartMonitor(c *Context) {
	m := &monitor{Context: c, pending: make(map[string]*state.Closing), reopenings: startReopeningRelay(c)}
	m.clock = machine.NewServiceClock(c.Scope, func() bool { return len(m.pending) > 0 })
	machine.HandleEvent(c, m.loadClosings)
	machine.HandleEvent(c, func(event machine.Committed) {
		for index := range event.Results {
			if closing := event.Results[index].Closing; closing != nil {
				m.updateClosing(closing)
			} else if record.GetRecovery(event.Results[index].Command.Body) != nil {
				clear(m.pending)
			}
		}
		if event.HasRevocation() {
			m.expediteCanceledClosings()
		}
	})
	machine.HandleEvent(c, m.addProblem)
	machine.HandleEvent(c, m.addMetrics)
	machine.HandleMessage(c, machine.RoleOperator, m.proveClosedKey)
}

func (m *monitor) loadClosings(event machine.LedgerReplaced) {
	clear(m.pending)
	clear(m.queues[:])
	if event.Size == 0 {
		return
	}
	closings, err := m.GetView().ListPendingClosings()
	if err != nil {
		m.ReportFailure(err)
		return
	}
	slices.SortFunc(closings, func(a, b *state.Closing) int { return cmp.Compare(a.ChangeIndex, b.ChangeIndex) })
	for _, closing := range closings {
		m.updateClosing(closing)
	}
}

func (m *monitor) updateClosing(closing *state.Closing) {
	publicKey := string(closing.Request.PublicKey)
	if closing.State != state.VaultClosing {
		delete(m.pending, publicKey)
		return
	}
	step, queue := pendingStep{new(*closing), m.clock.GetServiceTime()}, &m.queues[0]
	step.Request.PublicKey = []byte(publicKey) // A result aliases its Raft entry.
	if closing.NextStep > 0 && !m.GetView().GetRegistry().IsClosingCanceled(closing) {
		queue = &m.queues[1]
		step.dueTime += cmp.Or(m.Settings.ClosingDelay, record.DefaultClosingDelay) / record.LastClosingStep
	}
	m.pending[publicKey], *queue = step.Closing, append(*queue, step)
	m.clock.StartProbes()
	m.scheduleReports()
}

// expediteCanceledClosings makes the next step of each due at once. The ledger accepts it only as a reopening.
func (m *monitor) expediteCanceledClosings() {
	var waiting []pendingStep
	for _, step := range m.queues[1] {
		if m.GetView().GetRegistry().IsClosingCanceled(step.Closing) {
			m.queues[0] = append(m.queues[0], pendingStep{step.Closing, m.clock.GetServiceTime()})
		} else {
			waiting = append(waiting, step)
		}
	}
	m.queues[1] = waiting
}

func (m *monitor) scheduleReports() {
	if m.timer == nil && len(m.pending) > 0 {
		m.timer = m.Schedule(reportInterval, func() {
			m.timer = nil
			m.scheduleReports()
			m.queues[0] = m.reportDueSteps(m.queues[0])
			if m.clock.AllowsExpiry() {
				m.queues[1] = m.reportDueSteps(m.queues[1])
			}
		})
	}
}

// reportDueSteps returns queue without the due steps that are no longer pending.
func (m *monitor) reportDueSteps(queue []pendingStep) []pendingStep {
	var remaining []pendingStep
	visitedCount, reportCount := 0, 0
	for _, step := range queue {
		if step.dueTime > m.clock.GetServiceTime() || reportCount == maxReportCount {
			break
		}
		visitedCount++
		if m.pending[string(step.Request.PublicKey)] == step.Closing {
			remaining = append(remaining, step)
			if !m.reopenings.hasReopening(step.Closing) {
				reportCount++
				m.sendReport(step.Closing)
			}
		}
	}
	queue = queue[visitedCount-len(remaining):]
	copy(queue, remaining)
	return queue
}

func (m *monitor) sendReport(closing *state.Closing) {
	step := record.ClosingStep{ClosingID: closing.Request.ClosingID, Number: closing.NextStep,
		IsExpired: closing.NextStep == 0 && record.NewTimestamp(m.WallClock()) > closing.Request.Expiry}
	report := &message.ClosingReport{Step: step, Approval: protocol.Approval{Signer: uint8(m.ReplicaIndex),
		Signature: m.SigningKey.Sign(step.ComputeDigest(m.GetView().GetStatementScope()))}}
	if leader, hasLeader := m.GetLeader(); hasLeader {
		m.Send(m.Genesis.Referees[leader].Key, report)
	}
}

func (m *monitor) proveClosedKey(from machine.Peer, query *message.ClosedKeyQuery) {
	if closing := findClosing(m.Context, query.PublicKey); closing.State == state.VaultClosed {
		m.ServeCertifiedEntry(from.Key, closing.ChangeIndex, record.ErasureQuorum,
			func(entry *record.CertifiedEntry) message.Message {
				return &message.ClosedKeyProof{CertifiedEntry: *entry}
			})
	}
}
