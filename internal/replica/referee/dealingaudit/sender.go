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
	// Once maxQueueLength dealings have waited for one member for overflowPeriod, it is not shown those of later
	// sessions. The draw skips an absent member much sooner, so it loses only those of later reshares that keep it. A
	// member that never responds then causes no further writes, and displaces nothing of another member.
	maxQueueLength = 512
	overflowPeriod = 30 * time.Second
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
		"Unused dealings that exceeded their sender's budget or a member's queue, or whose session was too old.")
)

// sender stores dealings, and sends each to its members until they respond.
type sender struct {
	*Context
	hasLedger bool
	// queues is nil until the stored audits are loaded.
	queues map[protocol.OperatorID]*memberQueue
	// sessionAudits holds the stored dealings of each session.
	sessionAudits map[protocol.SessionID][]*audit
	// copyLimiters is keyed by member.
	copyLimiters map[protocol.OperatorID]*rate.Limiter
	// due lists the queues whose next request is due.
	due []*memberQueue
	// isBusy is set while a request is read, and for the interval after it.
	isBusy bool
}

type memberQueue struct {
	operator protocol.OperatorID
	audits   []*audit
	// deferred holds at most maxQueueLength audits for which the member lacked the epoch secret. They return to audits
	// with its next link, because a restore of its key file needs a restart.
	deferred   []*audit
	isDue      bool
	retryDelay time.Duration
	retryTimer eventloop.Timer
	// responseTime is that of the latest audit that the member has completed.
	responseTime time.Duration
	// overflowTimer is set while audits has maxQueueLength elements. It sets endIndex to the ledger's size.
	overflowTimer eventloop.Timer
	// endIndex, unless it is 0, bounds the closeIndex of the audits that can be added.
	endIndex uint64
}

func (q *memberQueue) acceptsSession(closeIndex uint64) bool {
	return q == nil || q.endIndex == 0 || closeIndex < q.endIndex
}

func startSender(c *Context) *sender {
	s := &sender{Context: c, sessionAudits: make(map[protocol.SessionID][]*audit),
		copyLimiters: make(map[protocol.OperatorID]*rate.Limiter)}
	machine.HandleEvent(c, s.handleLedger)
	machine.HandleEvent(c, func(peer machine.Connected) {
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
		audits, err := readAudits(s.Store)
		if err != nil {
			s.ReportFailure(err)
			return
		}
		for _, stored := range audits {
			s.sessionAudits[stored.sessionID] = append(s.sessionAudits[stored.sessionID], stored)
			s.enqueueAudit(stored, stored.members)
		}
	}
	s.sendNextRequest()
}

func (s *sender) enqueueAudit(added *audit, members []protocol.OperatorID) {
	for _, operator := range members {
		q := s.queues[operator]
		if q == nil {
			q = &memberQueue{operator: operator}
			s.queues[operator] = q
		}
		if q.audits = append(q.audits, added); len(q.audits) == 1 && !q.isDue {
			q.retryDelay, q.isDue, s.due = 0, true, append(s.due, q)
		}
		s.updateOverflow(q)
	}
}

func (s *sender) updateOverflow(q *memberQueue) {
	if len(q.audits) < maxQueueLength {
		eventloop.StopTimer(q.overflowTimer)
		q.overflowTimer, q.endIndex = nil, 0
	} else if q.overflowTimer == nil {
		q.overflowTimer = s.Schedule(overflowPeriod, func() {
			q.endIndex = s.GetView().GetSize()
			s.Logger.Warn("a member checks too few unused dealings, and is not shown later ones", "operator", q.operator)
		})
	}
}

// storeDealings takes the inspection of a closed session.
func (s *sender) storeDealings(result *inspection) {
	registry, batch, id := s.GetView().GetRegistry(), s.Store.NewBatch(), result.SessionID
	var originals []originalDealing
	for _, unchecked := range result.dealings {
		dealer := unchecked.Dealing.Header.Dealer
		if registry.IsEjected(result.GetDealer(dealer).SigningKey) {
			continue
		}
		position := slices.IndexFunc(s.sessionAudits[id], func(a *audit) bool { return a.dealer == dealer })
		target := &audit{sessionID: id, closeIndex: result.closeIndex, dealer: dealer}
		if position >= 0 { // Another replica has sent a copy, which may name fewer members.
			target = s.sessionAudits[id][position]
		}
		members := s.selectMembers(result, unchecked.CheckedBy, target)
		if len(members) == 0 {
			continue
		}
		if len(s.sessionAudits[id]) == 0 {
			batch.Set(buildRequestKey(id), result.emptyRequest)
		}
		if position < 0 {
			s.sessionAudits[id] = append(s.sessionAudits[id], target)
			batch.Set(target.buildKey(dealingPrefix), wire.Encode(storedDealing{unchecked.Dealing}))
			s.RecordMetric(storedMetric, 1)
		}
		target.members = append(target.members, members...)
		target.writeRow(batch)
		s.enqueueAudit(target, members)
		if !result.isCopy {
			originals = append(originals, originalDealing{unchecked.Dealing, target, result.GetAllIndices()})
		}
	}
	s.commitBatch(batch)
	s.scheduleCopies(result.Members, originals)
	s.sendNextRequest()
}

// selectMembers returns the members outside checkedBy that target lacks, and whose queues accept it.
func (s *sender) selectMembers(
	result *inspection, checkedBy protocol.IndexSet, target *audit,
) (members []protocol.OperatorID) {
	isTruncated := false
	for index := range (result.GetAllIndices() &^ checkedBy).All() {
		switch operator := result.GetMember(index).Operator; {
		case operator == result.GetDealer(target.dealer).Operator || s.isRemoved(operator) ||
			slices.Contains(target.members, operator):
		case !s.queues[operator].acceptsSession(result.closeIndex):
			isTruncated = true
		default:
			members = append(members, operator)
		}
	}
	if isTruncated {
		s.RecordMetric(droppedMetric, 1)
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
		s.removeAudits(q, func(a *audit) bool {
			return a.sessionID == response.SessionID && response.Dealers.Contains(a.dealer)
		})
	}
}

// deferAudits lets the member of q continue with the session after id. It drops the oldest deferred audits, whose
// secrets are the most likely to be erased, beyond maxQueueLength.
func (s *sender) deferAudits(q *memberQueue, id protocol.SessionID) {
	var remaining []*audit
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
	s.removeAudits(q, func(a *audit) bool { return slices.Contains(dropped, a) })
}

// removeAudits ends the selected audits for the member of q, and continues with its next session.
func (s *sender) removeAudits(q *memberQueue, isSelected func(*audit) bool) {
	if !slices.ContainsFunc(q.audits, isSelected) {
		return
	}
	batch := s.Store.NewBatch()
	q.responseTime = s.Now()
	q.audits = slices.DeleteFunc(q.audits, func(a *audit) bool {
		if !isSelected(a) {
			return false
		}
		a.members = slices.DeleteFunc(a.members, func(member protocol.OperatorID) bool { return member == q.operator })
		a.writeRow(batch)
		if len(a.members) == 0 {
			s.releaseAudit(a, batch)
		}
		return true
	})
	s.commitBatch(batch)
	if len(q.audits)+len(q.deferred) == 0 {
		delete(s.queues, q.operator)
	}
	s.resetRetry(q)
}

// releaseAudit deletes the request of a session together with its last dealing.
func (s *sender) releaseAudit(released *audit, writer kv.Writer) {
	id := released.sessionID
	s.sessionAudits[id] = slices.DeleteFunc(s.sessionAudits[id], func(a *audit) bool { return a == released })
	if len(s.sessionAudits[id]) == 0 {
		delete(s.sessionAudits, id)
		writer.Delete(buildRequestKey(id))
	}
}

// resetRetry follows a change of q, and makes its request due at once.
func (s *sender) resetRetry(q *memberQueue) {
	q.retryDelay = 0
	s.updateOverflow(q)
	s.markDue(q)
}

func (s *sender) markDue(q *memberQueue) {
	eventloop.StopTimer(q.retryTimer)
	if !q.isDue && len(q.audits) > 0 {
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
			continue
		}
		q.retryDelay = eventloop.ComputeBackoff(q.retryDelay, minRetryDelay, maxRetryDelay)
		q.retryTimer = s.Schedule(q.retryDelay, func() { s.markDue(q) })
		switch {
		case view.GetSize() <= q.audits[0].closeIndex: // The replica has restarted, and is catching up.
		case s.isRemoved(q.operator):
			s.removeAudits(q, func(*audit) bool { return true })
		case s.IsConnected(view.GetRegistry().Operators[q.operator].SigningKey):
			s.sendRequest(q)
		}
	}
}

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
	view := s.GetView()
	s.Offload(func() { request, err = readRequest(view, s.Store, id, keys) }, func() {
		s.Schedule(requestInterval+time.Duration(len(keys))*dealingInterval, func() {
			s.isBusy = false
			s.sendNextRequest()
		})
		switch {
		case err == nil && len(request.Dealings) > 0:
			s.Send(member, request)
			s.RecordMetric(sentMetric, len(request.Dealings))
		case errors.Is(err, ledger.ErrNotFound):
			s.RecordMetric(droppedMetric, len(keys))
			s.Logger.Warn("dropped the unused dealings of a session that is pruned or lost", "session", id)
			fallthrough
		case err == nil:
			s.removeAudits(q, func(a *audit) bool { return a.sessionID == id })
		default:
			s.ReportFailure(err)
		}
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
