package dealingaudit

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// maxQueueLength bounds the audits that a replica keeps in memory for one member. Further ones wait on disk.
	maxQueueLength = 512
	// A request delays the replica's next one by requestInterval, plus dealingInterval per dealing: 5 MB a second.
	requestInterval = 1500 * time.Microsecond
	dealingInterval = 500 * time.Microsecond
	// The delay before a request is repeated doubles within these limits. A new link resets it.
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
)

var (
	storedMetric = machine.NewMetric("referee_unused_dealings_total",
		"Dealings that are in no key, and that this replica has stored for members that had not checked them.")
	sentMetric = machine.NewMetric("referee_audited_dealings_total",
		"Unused dealings that this replica or its workers have sent to members, counted per member and attempt.")
	droppedMetric = machine.NewMetric("referee_dropped_dealings_total",
		"Unused dealings that exceeded their sender's budget, or whose session was too old.")
)

// sender stores dealings, and sends each to its members until they respond.
type sender struct {
	*Context
	hasLedger bool
	// queues is nil until the stored audits are loaded.
	queues map[protocol.OperatorID]*memberQueue
	// copyLimiters is keyed by member.
	copyLimiters map[protocol.OperatorID]*rate.Limiter
	copyPass     copyPass
	// due lists the queues whose next request is due.
	due []*memberQueue
	// isBusy is set while a request is read, and for the interval after it.
	isBusy bool
}

// memberQueue exists while the row of an audit lists its operator.
type memberQueue struct {
	operator protocol.OperatorID
	audits   []auditID
	// deferred holds at most maxQueueLength audits for which the member lacked the epoch secret. They return to audits
	// with its next link, because a restore of its key file needs a restart.
	deferred   []auditID
	isDue      bool
	retryDelay time.Duration
	retryTimer eventloop.Timer
	// responseTime is that of the latest audit that the member has completed.
	responseTime time.Duration
	backlog
}

func (q *memberQueue) hasWork() bool { return len(q.audits)+q.backlogCount > 0 }

func startSender(c *Context) *sender {
	s := &sender{Context: c, copyLimiters: make(map[protocol.OperatorID]*rate.Limiter)}
	machine.HandleEvent(c, s.handleLedger)
	machine.HandleEvent(c, s.addProblems)
	machine.HandleEvent(c, s.findPendingAudits)
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleReplica {
			s.requestCopyPass()
		}
		if peer.Role != machine.RoleOperator {
			return
		}
		if q := s.queues[peer.Operator.ID]; q != nil {
			q.audits, q.deferred = append(q.audits, q.deferred...), nil
			s.resetRetry(q)
		}
	})
	machine.HandleMessage(c, machine.RoleOperator, s.handleResponse)
	return s
}

func (s *sender) handleLedger(event machine.LedgerReplaced) {
	s.hasLedger = event.Size > 0
	if s.queues == nil {
		s.queues = make(map[protocol.OperatorID]*memberQueue)
		if _, err := scanAudits(s.Store, nil, func(stored *audit) bool {
			s.enqueueAudit(stored.auditID, stored.members)
			return true
		}); err != nil {
			s.ReportFailure(err)
			return
		}
		for _, q := range s.queues {
			sortAudits(q.audits)
		}
		s.requestCopyPass()
	}
	s.sendNextRequest()
}

// findPendingAudits omits the deferred audits, whose epoch the member lacks already.
func (s *sender) findPendingAudits(query *machine.PendingAuditQuery) {
	query.CloseIndices = make(map[protocol.OperatorID]uint64)
	for member, q := range s.queues {
		switch {
		case s.isRemoved(member):
		case q.backlogCount > 0:
			query.CloseIndices[member] = 0
		case len(q.audits) > 0:
			query.CloseIndices[member] = slices.MinFunc(q.audits, compareCloseIndices).closeIndex
		}
	}
}

func (s *sender) enqueueAudit(added auditID, members []protocol.OperatorID) {
	for _, operator := range members {
		q := s.queues[operator]
		if q == nil {
			q = &memberQueue{operator: operator}
			s.queues[operator] = q
		}
		if !q.hasWork() && !q.isDue {
			q.retryDelay, q.isDue, s.due = 0, true, append(s.due, q)
		}
		if len(q.audits) < maxQueueLength {
			q.audits = append(q.audits, added)
		} else {
			q.extendBacklog(s.Now())
		}
	}
}

// storeDealings takes the inspection of a closed session.
func (s *sender) storeDealings(result *inspection) {
	registry, batch := s.GetView().GetRegistry(), s.Store.NewBatch()
	defer batch.Close()
	var originals []originalDealing
	hasRequest := false
	for _, unchecked := range result.dealings {
		id := auditID{result.SessionID, result.closeIndex, unchecked.Dealing.Header.Dealer}
		if registry.IsEjected(result.GetDealer(id.dealer).SigningKey) {
			continue
		}
		target, err := readAudit(batch, id) // Another replica may have sent a copy, which can name fewer members.
		if err != nil {
			s.ReportFailure(err)
			return
		}
		members := s.selectMembers(result, unchecked.CheckedBy, target)
		if len(members) == 0 {
			continue
		}
		if len(target.members) == 0 {
			if !hasRequest {
				batch.Set(buildRequestKey(id.sessionID), result.emptyRequest)
				hasRequest = true
			}
			batch.Set(id.buildKey(dealingPrefix), wire.Encode(storedDealing{unchecked.Dealing}))
			s.RecordMetric(storedMetric, 1)
		}
		target.members = append(target.members, members...)
		target.writeRow(batch)
		s.enqueueAudit(target.auditID, members)
		if !result.isCopy {
			originals = append(originals, originalDealing{unchecked.Dealing, id, result.GetAllIndices()})
		}
	}
	s.commitBatch(batch)
	s.sendCopies(result.Members, originals, true)
	s.sendNextRequest()
}

// selectMembers returns the members outside checkedBy that target lacks.
func (s *sender) selectMembers(
	result *inspection, checkedBy protocol.IndexSet, target *audit,
) (members []protocol.OperatorID) {
	for index := range (result.GetAllIndices() &^ checkedBy).All() {
		operator := result.GetMember(index).Operator
		if operator != result.GetDealer(target.dealer).Operator && !s.isRemoved(operator) &&
			!slices.Contains(target.members, operator) {
			members = append(members, operator)
		}
	}
	return members
}

func (s *sender) commitBatch(batch kv.Batch) {
	if err := batch.Commit(kv.NoSync); err != nil {
		s.ReportFailure(wrapStorageError(err))
	}
}

// isRemoved also holds for an operator whose admission a last resort has lost.
func (s *sender) isRemoved(operator protocol.OperatorID) bool {
	operators := s.GetView().GetRegistry().Operators
	return int(operator) >= len(operators) || operators[operator].IsRemoved()
}

func (s *sender) handleResponse(from machine.Peer, response *message.DealingAuditResponse) {
	switch q := s.queues[from.Operator.ID]; {
	case q == nil || len(q.audits) == 0 || q.audits[0].sessionID != response.SessionID:
	case response.LacksEpoch:
		s.deferAudits(q, response.SessionID)
	default:
		s.removeAudits(q, func(a auditID) bool {
			return a.sessionID == response.SessionID && response.Dealers.Contains(a.dealer)
		})
	}
}

// deferAudits lets the member of q continue with the session after id. It drops the oldest deferred audits, whose
// secrets are the most likely to be erased, beyond maxQueueLength.
func (s *sender) deferAudits(q *memberQueue, id protocol.SessionID) {
	var remaining []auditID
	for _, a := range q.audits {
		if a.sessionID == id {
			q.deferred = append(q.deferred, a)
		} else {
			remaining = append(remaining, a)
		}
	}
	dropped := q.deferred[:max(len(q.deferred)-maxQueueLength, 0)]
	q.audits, q.deferred = append(remaining, dropped...), q.deferred[len(dropped):]
	if len(dropped) == 0 {
		s.resetRetry(q)
		return
	}
	s.RecordMetric(droppedMetric, len(dropped))
	s.Logger.Warn("dropped the unused dealings of a member that lacks the epoch secret", "operator", q.operator)
	s.removeAudits(q, func(a auditID) bool { return slices.Contains(dropped, a) })
}

// removeAudits ends the selected audits for the member of q, and continues with its next session.
func (s *sender) removeAudits(q *memberQueue, isSelected func(auditID) bool) {
	if !slices.ContainsFunc(q.audits, isSelected) {
		return
	}
	batch := s.Store.NewBatch()
	defer batch.Close()
	for _, id := range q.audits {
		if !isSelected(id) {
			continue
		}
		if err := removeMember(batch, id, q.operator); err != nil {
			s.ReportFailure(err)
			return
		}
	}
	s.commitBatch(batch)
	q.audits, q.responseTime = slices.DeleteFunc(q.audits, isSelected), s.Now()
	if !q.hasWork() && len(q.deferred) == 0 {
		delete(s.queues, q.operator)
	}
	s.resetRetry(q)
}

// resetRetry follows a change of q, and makes its request due at once.
func (s *sender) resetRetry(q *memberQueue) {
	q.retryDelay = 0
	s.markDue(q)
}

func (s *sender) markDue(q *memberQueue) {
	eventloop.StopTimer(q.retryTimer)
	if !q.isDue && q.hasWork() {
		q.isDue, s.due = true, append(s.due, q)
	}
	s.sendNextRequest()
}

// sendNextRequest serves the first due queue whose member is connected.
func (s *sender) sendNextRequest() {
	for s.hasLedger && !s.isBusy && len(s.due) > 0 {
		q, view := s.due[0], s.GetView()
		s.due, q.isDue = s.due[1:], false
		if len(q.audits) == 0 {
			s.loadBacklog(q)
			continue
		}
		q.retryDelay = eventloop.ComputeBackoff(q.retryDelay, minRetryDelay, maxRetryDelay)
		q.retryTimer = s.Schedule(q.retryDelay, func() { s.markDue(q) })
		switch {
		case s.isRemoved(q.operator):
			if s.hasApplied(q.audits[0]) {
				s.removeAudits(q, func(auditID) bool { return true })
			}
		case s.IsConnected(view.GetRegistry().Operators[q.operator].SigningKey):
			s.sendRequest(q)
		}
	}
}

// hasApplied is false while the replica catches up after a restart, and after a last resort has shortened the ledger.
func (s *sender) hasApplied(id auditID) bool { return s.GetView().GetSize() > id.closeIndex }

// sendRequest sends the member of q the dealings of its oldest session.
func (s *sender) sendRequest(q *memberQueue) {
	id, member := q.audits[0].sessionID, s.GetView().GetRegistry().Operators[q.operator].SigningKey
	var keys [][]byte
	for _, queued := range q.audits {
		if queued.sessionID == id && len(keys) < protocol.MaxCommitteeSize {
			keys = append(keys, queued.buildKey(dealingPrefix))
		}
	}
	s.isBusy = true
	var request *message.DealingAuditRequest
	var err error
	view, hasApplied := s.GetView(), s.hasApplied(q.audits[0])
	s.Offload(func() { request, err = readRequest(view, s.Store, id, keys) }, func() {
		s.scheduleNextRequest(requestInterval + time.Duration(len(keys))*dealingInterval)
		switch {
		case err == nil && len(request.Dealings) > 0:
			s.Send(member, request)
			s.RecordMetric(sentMetric, len(request.Dealings))
		case errors.Is(err, ledger.ErrNotFound) && !hasApplied:
		case errors.Is(err, ledger.ErrNotFound):
			s.RecordMetric(droppedMetric, len(keys))
			s.Logger.Warn("dropped the unused dealings of a session that is pruned or lost", "session", id)
			fallthrough
		case err == nil:
			s.removeAudits(q, func(a auditID) bool { return a.sessionID == id })
		default:
			s.ReportFailure(err)
		}
	})
}

func (s *sender) scheduleNextRequest(delay time.Duration) {
	s.Schedule(delay, func() {
		s.isBusy = false
		s.sendNextRequest()
	})
}

func readRequest(
	view Ledger, store kv.Reader, id protocol.SessionID, keys [][]byte,
) (*message.DealingAuditRequest, error) {
	request, err := readEmptyRequest(store, id)
	if request == nil {
		request, err = rebuildEmptyRequest(view, id)
	}
	if err != nil {
		return nil, err
	}
	request.Dealings, err = readDealings(store, keys)
	return request, err
}

func rebuildEmptyRequest(view Ledger, id protocol.SessionID) (*message.DealingAuditRequest, error) {
	session, err := view.FindSession(id)
	if err != nil {
		return nil, err
	}
	descriptor, err := view.GetDescriptor(session)
	if err != nil {
		return nil, err
	}
	return buildEmptyRequest(view, descriptor)
}
