package member

import (
	"bytes"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxLateHeaders bounds a member's memory. Beyond it, the oldest unsettled header is dropped.
	maxLateHeaders = 4096
	// Every lateHeaderInterval, a member resends up to maxResendCount headers, which is below the leader's limit.
	lateHeaderInterval = time.Second
	maxResendCount     = 16
)

// compareHeader remembers header and reports whether its dealer is free of accusations afterwards.
func (m *Member) compareHeader(s *session, header *protocol.Header) bool {
	if !s.GetAllIndices().Contains(header.Dealer) || s.evidence[header.Dealer] != nil {
		return false
	}
	seen := &s.seenHeaders[header.Dealer-1]
	if seen.Dealer != 0 {
		switch isSame := seen.HasSameContent(header); {
		case isSame && seen.Signature == header.Signature:
			return true
		case s.VerifyHeader(header) != nil:
			return false
		case !isSame && s.VerifyHeader(seen) == nil:
			m.reportEvidence(s, s.NewEquivocationEvidence(*seen, *header))
			return false
		}
	}
	s.validShareDealers.Remove(header.Dealer)
	*seen, s.hasNewHeaders = *header, true
	seen.Constant = bytes.Clone(header.Constant) // The original keeps its whole message in memory.
	return true
}

func (m *Member) reportEvidence(s *session, evidence *protocol.Evidence) {
	submission := &message.EvidenceSubmission{Culprit: s.GetDealer(evidence.Header.Dealer).SigningKey, Evidence: *evidence}
	if s.evidence == nil {
		s.evidence = make(map[protocol.Index]*message.EvidenceSubmission)
	}
	s.evidence[evidence.Header.Dealer] = submission
	m.submitEvidence(s, submission)
}

func (m *Member) submitEvidence(s *session, submission *message.EvidenceSubmission) {
	if s.quota.admitCulprit(submission.Culprit) {
		m.config.Host.ReportEvidence(submission)
	} else {
		s.deferredEvidence = append(s.deferredEvidence, submission)
	}
}

// HandleOutcome forgets a closed session, after comparing the headers that the member saw with those of the closing
// record.
func (m *Member) HandleOutcome(outcome *protocol.Outcome) {
	m.replayFilter.recordOutcome(outcome)
	m.settleRestoredHeaders(outcome)
	s, found := m.sessions.Peek(outcome.Descriptor.SessionID)
	if found && s.conflicting != nil {
		s = m.findSession(outcome.Descriptor.SessionID, outcome.Descriptor.ComputeContext())
	}
	if s == nil || s.OpenIndex != outcome.Descriptor.OpenIndex {
		return
	}
	m.compareOutcome(s, outcome)
	m.removeSessions(s) // The stored headers are deleted only after what follows from them is stored.
}

// compareOutcome reports each header of s that differs from the closing record's, or that the record lacks.
func (m *Member) compareOutcome(s *session, outcome *protocol.Outcome) {
	unlisted := s.GetAllIndices()
	known := outcome.ListKnownHeaders()
	for index := range known {
		m.compareHeader(s, &known[index])
		unlisted.Remove(known[index].Dealer)
	}
	if s.deferredEvidence != nil && s.Context == outcome.Descriptor.ComputeContext() {
		for _, submission := range s.deferredEvidence {
			m.config.Host.ReportEvidence(submission)
		}
	}
	var late []*protocol.Header
	for dealer := range unlisted.All() {
		if header := &s.seenHeaders[dealer-1]; header.Dealer != 0 && s.evidence[dealer] == nil {
			late = append(late, header)
		}
	}
	for _, header := range s.SelectAuthenticHeaders(late) {
		m.lateHeaders.addHeader(&message.LateHeader{SessionID: s.SessionID, Header: *header}, outcome.LedgerIndex)
	}
}

// DiscardLateHeaders forgets the late headers of the outcomes from branchIndex on, which the ledger has lost and so
// never settles. That includes the restored ones, whose index is unknown.
func (m *Member) DiscardLateHeaders(branchIndex uint64) {
	for _, late := range slices.Clone(m.lateHeaders.unsettled) {
		if late.outcomeIndex == 0 || late.outcomeIndex >= branchIndex {
			m.lateHeaders.removeHeader(late.GetHeaderID())
		}
	}
}

type unsettledHeader struct {
	*message.LateHeader
	// outcomeIndex is the ledger index of the record that lacks the header, or 0 after a restart.
	outcomeIndex uint64
}

// lateHeaderQueue sends late headers to the leader until it has settled them.
type lateHeaderQueue struct {
	loop              eventloop.Loop
	host              Host
	store             HeaderStore
	unsettled         []unsettledHeader
	isResendScheduled bool
	// resendCount halves in each interval, down to 1, and rises with each new or settled header. A fixed count would keep
	// a slow leader too busy to settle any. See journal/bugs/starved-cluster-makes-no-progress.md.
	resendCount int
}

func (q *lateHeaderQueue) addHeader(late *message.LateHeader, outcomeIndex uint64) {
	if len(q.unsettled) >= maxLateHeaders {
		q.removeHeader(q.unsettled[0].GetHeaderID())
	}
	q.store.PutLateHeader(late)
	q.unsettled = append(q.unsettled, unsettledHeader{late, outcomeIndex})
	q.host.SendToLeader(late)
	q.resendCount = maxResendCount
	q.scheduleResend()
}

func (q *lateHeaderQueue) removeHeader(id message.HeaderID) {
	q.unsettled = slices.DeleteFunc(q.unsettled, func(late unsettledHeader) bool { return late.GetHeaderID() == id })
	q.store.DeleteLateHeader(id)
	q.resendCount = min(q.resendCount+2, maxResendCount)
}

func (q *lateHeaderQueue) scheduleResend() {
	if q.isResendScheduled || len(q.unsettled) == 0 {
		return
	}
	q.isResendScheduled = true
	q.loop.Schedule(lateHeaderInterval, func() {
		count := min(len(q.unsettled), max(q.resendCount, 1))
		q.resendCount /= 2
		for _, late := range q.unsettled[:count] {
			q.host.SendToLeader(late.LateHeader)
		}
		q.unsettled, q.isResendScheduled = slices.Concat(q.unsettled[count:], q.unsettled[:count]), false
		q.scheduleResend()
	})
}
