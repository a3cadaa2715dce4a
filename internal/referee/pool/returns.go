package pool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

const (
	// A replica reports an operator that answers while the ledger shows it offline after reportDelay. It refuses the
	// draws of new keys after refusalDelay.
	reportDelay  = 2 * probeTimeout
	refusalDelay = 3 * time.Second
	// The leader acts on its own report, or on those of reportQuorum followers. With fewer, a follower that has
	// reported nothing can sign the key.
	reportQuorum   = 2
	reportValidity = time.Second
)

// ownReport is the event that carries a leader's report to its own monitor.
type ownReport struct{ *message.ReturnReport }

// updateOmissions starts or ends the last range of o.omissions.
func (o *observer) updateOmissions() {
	view := o.GetView()
	isOmitted, endIndex := false, uint64(0)
	for id, s := range o.subjects {
		if operator := view.Registry.FindOperator(id); operator == nil || o.clock-s.answerStart <= refusalDelay {
			continue
		} else if operator.Availability != record.AvailabilityOnline {
			isOmitted = true
		} else {
			endIndex = max(endIndex, operator.AvailabilityIndex)
		}
	}
	for id, e := range o.firstEpochs {
		if o.clock-e.startTime > refusalDelay {
			isOmitted, endIndex = isOmitted || needsFirstEpoch(view.Registry.FindOperator(id)), view.Size
		}
	}
	switch {
	case isOmitted == o.hasCurrentOmission():
		return
	case isOmitted && o.clock <= refusalDelay+probeInterval: // The omission may be older than this process.
		o.omissions = machine.OmittedReturns{{End: math.MaxUint64}}
	case isOmitted:
		o.omissions = append(o.omissions, machine.IndexRange{Start: view.Size, End: math.MaxUint64})
	default:
		o.omissions[len(o.omissions)-1].End = cmp.Or(endIndex, view.Size)
	}
	o.publishOmissions()
}

func (o *observer) hasCurrentOmission() bool {
	return len(o.omissions) > 0 && o.omissions[len(o.omissions)-1].End == math.MaxUint64
}

func (o *observer) publishOmissions() {
	omissions := slices.Clone(o.omissions)
	if o.isCheckingReturns { // No report lists this range, so it aborts no session.
		omissions = machine.OmittedReturns{{End: math.MaxUint64}}
	}
	o.Publish(omissions)
}

// listRefusedSessions returns the open indices of the sessions in o.omissions, and drops those once none is needed.
func (o *observer) listRefusedSessions() (openIndices []uint64) {
	if len(o.omissions) == 0 {
		return nil
	}
	sessions, err := o.GetView().ListOpenSessions()
	if err != nil {
		o.StopOnError(err)
		return nil
	}
	for _, session := range sessions {
		if session.Generation == 0 && o.omissions.ContainsIndex(session.OpenIndex) && len(openIndices) < record.MaxBatchSize {
			openIndices = append(openIndices, session.OpenIndex)
		}
	}
	if len(openIndices) == 0 && !o.hasCurrentOmission() {
		o.omissions = nil
		o.publishOmissions()
	}
	return openIndices
}

// reportReturns lets an honest leader record the return of an operator that it cannot reach itself.
func (o *observer) reportReturns() {
	leader, hasLeader := o.GetLeader()
	if !hasLeader || !o.GetView().HasVersion3Rules() {
		return
	}
	o.updateOmissions()
	o.requestFirstEpochs()
	report := &message.ReturnReport{RefusedOpenIndices: o.listRefusedSessions(),
		Registrations: o.listOverdueRegistrations()}
	for id, s := range o.subjects {
		if o.clock-s.answerStart > reportDelay {
			report.Operators = append(report.Operators, id)
		}
	}
	slices.Sort(report.Operators)
	switch report.Operators = report.Operators[:min(len(report.Operators), record.MaxBatchSize)]; {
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

// handleReturnReport aborts the sessions whose keys would get too few signatures. Their requests open new ones.
func (p *monitor) handleReturnReport(replica int, report *message.ReturnReport) {
	p.returnReports[replica] = receivedReport{*report, p.Now() + reportValidity}
	for _, forwarded := range report.Registrations {
		if operator := p.registry.FindOperator(forwarded.Operator); needsFirstEpoch(operator) {
			p.registerEpoch(machine.Peer{Operator: operator}, &message.EpochRegistration{Keys: forwarded.Keys})
		}
	}
	for _, openIndex := range report.RefusedOpenIndices {
		if p.abortingSessions[openIndex] ||
			!isReported(p, openIndex, func(r *receivedReport) []uint64 { return r.RefusedOpenIndices }) {
			continue
		}
		if session, err := p.GetView().GetSession(openIndex); err != nil {
			p.StopOnError(err)
		} else if session.State == ledger.SessionOpen {
			p.abortingSessions[openIndex] = true
			p.ProposeRecord(&record.Abort{SessionID: session.ID, Reason: "the draw skipped an operator that had returned"},
				func(error) { delete(p.abortingSessions, openIndex) })
		}
	}
}

func (p *monitor) isReturnReported(id protocol.OperatorID) bool {
	return isReported(p, id, func(r *receivedReport) []protocol.OperatorID { return r.Operators })
}

// isReported reports whether the leader acts on value, in the ascending list that getList selects from each report.
// The followers of a quorum need not list the same value: each refuses draws for its own.
func isReported[T cmp.Ordered](p *monitor, value T, getList func(*receivedReport) []T) bool {
	reportCount, isListed := 0, false
	for replica := range p.returnReports {
		report := &p.returnReports[replica]
		if _, found := slices.BinarySearch(getList(report), value); len(getList(report)) > 0 && p.Now() < report.expiry {
			reportCount, isListed = reportCount+1, isListed || found
			if isListed && reportCount >= reportQuorum || found && replica == p.ReplicaIndex {
				return true
			}
		}
	}
	return false
}
