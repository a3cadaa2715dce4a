package signingservice

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	clockReportInterval = 500 * time.Millisecond
	// maxClockLead limits how far a reading may be ahead of the leader's clock, and so postpone an enrollment.
	maxClockLead = 10 * time.Minute
	// repeatedDelayDivisor bounds the part of an enrollment delay that a replica repeats after its start.
	repeatedDelayDivisor = 7
	// Operators learn of a delay only within maxNoticePeriod of its start, or within that fraction of a shorter delay.
	// Each counts the whole delay from then on, so it refuses the enrolled key for at most that long.
	maxNoticePeriod     = time.Minute
	noticePeriodDivisor = 20
)

// enrollmentMonitor reads its replica's clock for pending enrollments, and tells operators about enrollments.
type enrollmentMonitor struct {
	*Context
	pending         []*state.Enrollment
	hasActiveTenant bool
	timer           eventloop.Timer
	// delayStarts is the content of the latest DelayNotice.
	delayStarts []record.Timestamp
	clock       *machine.ServiceClock
	// observations has an entry for the start of each delay in pending.
	observations  map[record.Timestamp]delayObservation
	cancellations *cancellationRelay
}

// delayObservation describes the moment at which the replica learned of the start of a delay.
type delayObservation struct {
	// outageTime is the result of getOutageTime.
	outageTime time.Duration
	// minServiceTime is the reading of the clock before which the delay does not end. It makes up for the time before
	// the observation, in which the referee may have been down.
	minServiceTime time.Duration
	// noticeEnd is the reading of the clock from which operators are no longer told of the delay.
	noticeEnd time.Duration
}

// StartEnrollmentMonitor makes a replica report its clock for each pending enrollment.
func StartEnrollmentMonitor(c *Context) {
	m := &enrollmentMonitor{Context: c, cancellations: startCancellationRelay(c)}
	m.clock = machine.NewServiceClock(c.Scope, func() bool { return len(m.pending) > 0 })
	machine.HandleEvent(c, func(event machine.LedgerReplaced) {
		m.pending = nil
		if event.Size > 0 {
			m.loadEnrollments(0)
		}
	})
	machine.HandleEvent(c, func(event machine.Committed) {
		if changesEnrollment(event) {
			m.loadEnrollments(event.Results[0].Command.Time)
		}
	})
	machine.HandleEvent(c, func(event machine.Connected) {
		if event.Role == machine.RoleOperator && m.hasActiveTenant {
			c.Send(event.Key, new(message.EnrollmentNotice))
		}
		if starts := m.listNewDelays(); event.Role == machine.RoleOperator && len(starts) > 0 {
			c.Send(event.Key, &message.DelayNotice{DelayStarts: starts})
		}
	})
	machine.HandleEvent(c, m.addMetrics)
	machine.HandleEvent(c, m.addProblem)
}

// loadEnrollments takes the time of the first record since its last call that can have started a delay, or 0.
func (m *enrollmentMonitor) loadEnrollments(changeTime record.Timestamp) {
	enrollments, err := m.GetView().ListEnrollments()
	if err != nil {
		m.ReportFailure(err)
		return
	}
	if !m.hasActiveTenant && slices.ContainsFunc(enrollments, func(e *state.Enrollment) bool { return e.Active != nil }) {
		m.hasActiveTenant = true
		m.notifyOperators(new(message.EnrollmentNotice))
	}
	m.pending = slices.DeleteFunc(enrollments, func(e *state.Enrollment) bool { return e.Pending == nil })
	m.observeDelays(changeTime)
	if starts := m.listNewDelays(); !slices.Equal(starts, m.delayStarts) {
		m.delayStarts = starts
		m.notifyOperators(&message.DelayNotice{DelayStarts: starts})
	}
	m.cancellations.pruneRequests(m.pending)
	m.clock.StartProbes()
	m.scheduleReports()
}

func (m *enrollmentMonitor) getDelay() time.Duration {
	return cmp.Or(m.Settings.EnrollmentDelay, protocol.DefaultEnrollmentDelay)
}

// getOutageTime returns the monotonic time in which the clock has not run.
func (m *enrollmentMonitor) getOutageTime() time.Duration { return m.Now() - m.clock.GetServiceTime() }

func (m *enrollmentMonitor) observeDelays(changeTime record.Timestamp) {
	previous := m.observations
	m.observations = make(map[record.Timestamp]delayObservation)
	for _, enrollment := range m.pending {
		start := enrollment.Pending.DelayStart
		observation, isKnown := previous[start]
		if !isKnown {
			missedTime := m.WallClock().Sub(max(start, changeTime).ToTime())
			now := m.clock.GetServiceTime()
			observation = delayObservation{outageTime: m.getOutageTime(),
				minServiceTime: now + min(missedTime, m.getDelay()/repeatedDelayDivisor),
				noticeEnd:      now + min(maxNoticePeriod, m.getDelay()/noticePeriodDivisor) - max(missedTime, 0)}
		}
		m.observations[start] = observation
	}
}

// hasDelayEnded does not count the time in which the tenant could not cancel the enrollment.
func (m *enrollmentMonitor) hasDelayEnded(start record.Timestamp) bool {
	observation := m.observations[start]
	end := start.ToTime().Add(m.getDelay() + m.getOutageTime() - observation.outageTime)
	return !m.WallClock().Before(end) && m.clock.GetServiceTime() >= observation.minServiceTime && m.clock.AllowsExpiry()
}

func (m *enrollmentMonitor) notifyOperators(notice message.Message) {
	for _, operator := range m.GetView().GetRegistry().Operators {
		m.Send(operator.SigningKey, notice)
	}
}

// listNewDelays omits older delays, which an operator with a new disk would count from their beginning again.
func (m *enrollmentMonitor) listNewDelays() (starts []record.Timestamp) {
	for _, enrollment := range m.pending {
		if start := enrollment.Pending.DelayStart; start != 0 && len(starts) < message.MaxDelayCount &&
			m.clock.GetServiceTime() < m.observations[start].noticeEnd {
			starts = append(starts, start)
		}
	}
	return starts
}

func (m *enrollmentMonitor) scheduleReports() {
	if m.timer == nil && len(m.pending) > 0 {
		m.timer = m.Schedule(clockReportInterval, m.sendReports)
	}
}

func (m *enrollmentMonitor) sendReports() {
	m.timer = nil
	m.scheduleReports()
	leader, hasLeader := m.GetLeader()
	now := record.NewTimestamp(m.WallClock())
	for _, enrollment := range m.pending {
		start := enrollment.Pending.DelayStart
		if m.cancellations.relayRequest(enrollment.ID) || !hasLeader || start != 0 && !m.hasDelayEnded(start) {
			continue
		}
		approval := protocol.Approval{Signer: uint8(m.ReplicaIndex),
			Signature: m.SigningKey.Sign(enrollment.ID.ComputeClockDigest(m.GetView().GetStatementScope(), start, now))}
		report := &message.ClockReport{Advance: record.AdvanceEnrollment{ID: enrollment.ID, DelayStart: start,
			Readings: []record.ClockReading{{Time: now, Approval: approval}}}}
		m.Send(m.Genesis.Referees[leader].Key, report)
	}
}

// clockCollector turns ClockReports into records.
type clockCollector struct {
	*Context
	// advances holds the incomplete record of each tenant.
	advances map[string]*pendingAdvance
}

type pendingAdvance struct {
	record.AdvanceEnrollment
	readings quorum.Collector[record.ClockReading]
}

// StartClockCollector makes the leader propose a record from each quorum of ClockReports, and each cancellation.
func StartClockCollector(c *Context) {
	collector := &clockCollector{c, make(map[string]*pendingAdvance)}
	machine.HandleMessage(c, machine.RoleReplica, collector.handleReport)
	machine.HandleEvent(c, func(due cancellationDue) {
		c.CheckAndPropose(c.NewCommand(due.request), func(uint64, error) {})
	})
}

func (c *clockCollector) handleReport(_ machine.Peer, report *message.ClockReport) {
	reported, tenant := &report.Advance, report.Advance.ID.Tenant
	enrollment, err := c.GetView().GetEnrollment(tenant)
	if err != nil {
		c.ReportFailure(err)
		return
	}
	if enrollment.Pending == nil || enrollment.ID != reported.ID || enrollment.Pending.DelayStart != reported.DelayStart ||
		len(reported.Readings) != 1 || reported.Readings[0].Time > record.NewTimestamp(c.WallClock().Add(maxClockLead)) {
		return
	}
	advance := c.advances[tenant]
	if advance == nil || advance.ID != reported.ID || advance.DelayStart != reported.DelayStart {
		advance = new(pendingAdvance)
		advance.ID, advance.DelayStart = reported.ID, reported.DelayStart
		c.advances[tenant] = advance
	}
	view, reading := c.GetView(), reported.Readings[0]
	if !advance.readings.HasSigner(reading.Approval.Signer) {
		digest := advance.ID.ComputeClockDigest(view.GetStatementScope(), advance.DelayStart, reading.Time)
		advance.readings.AddSignature(view.GetAuthority(), reading, digest, reading.Approval)
	}
	advance.Readings = advance.readings.ListStatements()
	if len(advance.Readings) == record.ClockQuorum {
		delete(c.advances, tenant)
		c.ProposeRecord(&advance.AdvanceEnrollment, func(error) {}) // After a failure, the replicas report again.
	}
}
