package worker

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// lateDealingCost is the replica's processor time for a dealing that follows its session.
	lateDealingCost = 450 * time.Microsecond
	// maxQueuedSessionCount bounds the queue at about 15 MB with ten late dealers.
	maxQueuedSessionCount = 512
	// lateAuditInterval separates the attempts to audit a queued session.
	lateAuditInterval = 20 * time.Millisecond
)

// lateDealingLimits let the workers of one replica together use about as much as its own links may.
var lateDealingLimits = fairshare.Limits{TotalRate: 0.02, PeerRate: 0.01, Burst: 500 * time.Millisecond}

// lateDealingQueue takes the dealings that follow their sessions. Those within their dealer's budget go to the replica.
// The others wait until the auditor has spare rate, so that a dealer cannot hide one by using up that budget.
// See journal/bugs/spent-budget-hides-a-late-cheat.md.
type lateDealingQueue struct {
	*dealingAuditor
	meter *fairshare.Meter
	// sessions outlast their audits, so that each dealer gets one per session.
	sessions *simplelru.LRU[protocol.SessionID, *lateSession]
	// queue holds the sessions with dealings, oldest first.
	queue     []*lateSession
	isRunning bool
}

type lateSession struct {
	signed   *protocol.SignedDescriptor
	dealers  protocol.IndexSet
	dealings []*protocol.Dealing
}

func newLateDealingQueue(auditor *dealingAuditor) *lateDealingQueue {
	// NewLRU fails only for a size below 1.
	sessions, _ := simplelru.NewLRU[protocol.SessionID, *lateSession](maxAuditedSessionCount, nil)
	return &lateDealingQueue{dealingAuditor: auditor, meter: fairshare.NewMeter(lateDealingLimits), sessions: sessions}
}

func (q *lateDealingQueue) handleDealing(dealer signature.PublicKey, response *message.DealResponse) {
	if q.meter.AdmitWork(dealer, lateDealingCost, q.node.options.Loop.Now()) &&
		q.admitForwarding(forwardingBudget{operator: dealer, isLate: true}) {
		q.forwardDealing(response.SessionID, &response.Dealing)
	} else if !q.enqueueDealing(dealer, response) {
		q.droppedCount++
	}
}

func (q *lateDealingQueue) forwardDealing(id protocol.SessionID, dealing *protocol.Dealing) {
	q.node.sender.Send(q.node.replicaKey,
		&message.UnusedDealings{SessionID: id, Dealings: []message.UncheckedDealing{{Dealing: dealing}}})
}

// enqueueDealing reports whether response is the first that dealer has queued for a recent session of this worker.
func (q *lateDealingQueue) enqueueDealing(dealer signature.PublicKey, response *message.DealResponse) bool {
	signed, isKnown := q.descriptors.Peek(response.SessionID)
	index := response.Dealing.Header.Dealer
	if !isKnown || index == 0 || protocol.FindIndex(signed.Descriptor.GetDealers(), dealer) != index {
		return false
	}
	s, isKnown := q.sessions.Peek(response.SessionID)
	if !isKnown {
		s = &lateSession{signed: signed}
		q.sessions.Add(response.SessionID, s)
	}
	if s.dealers.Contains(index) {
		return false
	}
	s.dealers.Add(index)
	if s.dealings = append(s.dealings, &response.Dealing); len(s.dealings) == 1 {
		q.queue = append(q.queue, s)
	}
	if len(q.queue) > maxQueuedSessionCount {
		// No dealer can predict which session is dropped, so each cheat risks a verdict.
		_, dropped := q.removeSession(rand.IntN(len(q.queue))) //nolint:gosec // The runtime seeds ChaCha8 from the system.
		q.droppedCount += uint64(len(dropped))
	}
	if !q.isRunning {
		q.scheduleAudit()
	}
	return true
}

func (q *lateDealingQueue) removeSession(position int) (*protocol.SignedDescriptor, []*protocol.Dealing) {
	s := q.queue[position]
	dealings := s.dealings
	q.queue, s.dealings = slices.Delete(q.queue, position, position+1), nil
	return s.signed, dealings
}

func (q *lateDealingQueue) scheduleAudit() {
	if q.isRunning = len(q.queue) > 0; q.isRunning {
		q.node.options.Loop.Schedule(lateAuditInterval, q.auditOldestSession)
	}
}

// auditOldestSession waits for a full limiter, because the dealings that have arrived in time have no queue.
func (q *lateDealingQueue) auditOldestSession() {
	loop := q.node.options.Loop
	if q.auditLimiter.TokensAt(eventloop.ConvertLoopTime(loop.Now())) < auditBurst {
		q.scheduleAudit()
		return
	}
	signed, dealings := q.removeSession(0)
	var isAuthentic []bool
	var parsed []*protocol.ParsedDealing
	loop.Offload(func() {
		if session, err := protocol.NewSession(&signed.Descriptor); err == nil {
			isAuthentic, parsed = session.ValidateDealings(dealings)
		}
	}, func() {
		var valid []message.UncheckedDealing
		for index, dealing := range parsed {
			if dealing != nil {
				dealing.RestoreHints()
				valid = append(valid, message.UncheckedDealing{Dealing: dealings[index]})
			} else if isAuthentic[index] { // The replica convicts the dealer without the members.
				q.forwardDealing(signed.Descriptor.SessionID, dealings[index])
			}
		}
		if len(valid) > 0 {
			q.startAudit(signed.Descriptor.SessionID, signed, valid, true)
		}
		q.scheduleAudit()
	})
}
