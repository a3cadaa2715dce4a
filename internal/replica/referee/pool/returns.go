package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// reportDelay is how long a replica waits before it reports a skipped operator that answers, or a refused session.
	reportDelay    = 2 * probeTimeout
	reportValidity = time.Second
)

// ownReport is the event that carries a leader's report to its own monitor.
type ownReport struct{ *message.ReturnReport }

// reportReturns lets an honest leader record the return of an operator that it cannot reach itself.
func (o *observer) reportReturns() {
	leader, hasLeader := o.GetLeader()
	if !hasLeader {
		return
	}
	o.requestFirstEpochs()
	report := &message.ReturnReport{RefusedOpenIndices: o.listRefusedSessions(),
		Registrations: o.listOverdueRegistrations()}
	for id, s := range o.subjects {
		if s.skippedDuration > 0 && o.clock-o.getAnswerStart(id) > reportDelay {
			report.Operators = append(report.Operators, id)
		}
	}
	slices.Sort(report.Operators)
	report.Operators = report.Operators[:min(len(report.Operators), record.MaxBatchSize)]
	switch {
	case len(report.Operators) == 0 && len(report.RefusedOpenIndices) == 0 && len(report.Registrations) == 0:
	case leader == o.ReplicaIndex:
		o.Publish(ownReport{report})
	default:
		o.Send(o.Genesis.Referees[leader].Key, report)
	}
}

// receivedReport is a replica's latest report.
type receivedReport struct {
	message.ReturnReport
	expiry time.Duration
}

// handleReturnReport aborts the sessions that would get too few signatures. Their requests open new ones.
func (p *monitor) handleReturnReport(replica int, report *message.ReturnReport) {
	p.returnReports[replica] = receivedReport{*report, p.Now() + reportValidity}
	for _, forwarded := range report.Registrations {
		if operator := p.registry.FindOperator(forwarded.Operator); needsFirstEpoch(operator) {
			p.registerEpoch(operator, &forwarded, &p.operators[operator.ID].isForwarding[replica])
		}
	}
	for _, openIndex := range report.RefusedOpenIndices {
		if p.abortingSessions[openIndex] ||
			!isReported(p, openIndex, func(r *receivedReport) []uint64 { return r.RefusedOpenIndices }) {
			continue
		}
		if session, err := p.GetView().GetSession(openIndex); err != nil {
			p.ReportFailure(err)
		} else if session.State == state.SessionOpen {
			p.abortingSessions[openIndex] = true
			p.ProposeRecord(&record.Abort{SessionID: session.ID, Reason: "the draw skipped an operator that had returned"},
				func(error) { delete(p.abortingSessions, openIndex) })
		}
	}
}

func (p *monitor) isReturnReported(id protocol.OperatorID) bool {
	return isReported(p, id, func(r *receivedReport) []protocol.OperatorID { return r.Operators })
}

// computeReportQuorum returns the number of followers on whose reports the leader acts. That is two, so that one cannot
// abort sessions, unless the others are too few to approve a reshare.
func (p *monitor) computeReportQuorum() int {
	connectedCount := 0
	for index, party := range p.Genesis.Referees {
		if index != p.ReplicaIndex && p.IsConnected(party.Key) {
			connectedCount++
		}
	}
	if connectedCount < protocol.ReshareQuorum {
		return 1
	}
	return 2
}

// isReported reports whether the leader acts on value, in the ascending list that getList selects from each report.
// The followers of a quorum need not list the same value: each refuses draws for its own.
func isReported[T cmp.Ordered](p *monitor, value T, getList func(*receivedReport) []T) bool {
	reportCount, isListed := 0, false
	for replica := range p.returnReports {
		report := &p.returnReports[replica]
		if _, found := slices.BinarySearch(getList(report), value); len(getList(report)) > 0 && p.Now() < report.expiry {
			reportCount, isListed = reportCount+1, isListed || found
			if isListed && reportCount >= p.computeReportQuorum() || found && replica == p.ReplicaIndex {
				return true
			}
		}
	}
	return false
}
