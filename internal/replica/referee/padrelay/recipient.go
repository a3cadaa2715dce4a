package padrelay

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// timeoutRoundCount is how long a request may stay unanswered before its recipient is overdue.
	timeoutRoundCount = int(3 * time.Second / roundInterval)
	// resendRoundCount separates the repetitions of a recipient's oldest request.
	resendRoundCount = int(time.Second / roundInterval)
	// maxRequestCount lets a request leave in every round until one is overdue, so that late answers lower no rate.
	maxRequestCount = timeoutRoundCount + 4
	// maxQueuedPadCount limits one dealer's part of a recipient's queue, and so the delay that it causes for the others.
	maxQueuedPadCount = 2 * protocol.MaxPadBatchSize
	// minRangeCost is the number of pads that a smaller range counts as.
	minRangeCost = protocol.MaxPadCount / protocol.MaxPadRangeCount
)

// recipient holds the orders for one epoch of an operator.
type recipient struct {
	member protocol.Member
	// queue holds the ranges that no request has, and queuedCounts their pads by dealer.
	queue        []protocol.PadRange
	queuedCounts map[protocol.OperatorID]int
	// requests are unanswered, and in the order of their first rounds.
	requests []*request
	// isOverdue is the last value that was published.
	isOverdue bool
}

type request struct {
	*message.PadCommitmentRequest
	firstRound, lastRound int
	// isAnswered allows one verification for each time that the request is sent.
	isAnswered bool
}

func (t *recipient) hasRoom(padRange *protocol.PadRange) bool {
	return t.queuedCounts[padRange.Dealer.Operator]+int(padRange.Count) <= maxQueuedPadCount
}

func (t *recipient) enqueueRange(padRange protocol.PadRange) {
	t.queue = append(t.queue, padRange)
	t.queuedCounts[padRange.Dealer.Operator] += max(int(padRange.Count), minRangeCost)
}

// dequeueRanges removes the ranges of one request.
func (t *recipient) dequeueRanges() []protocol.PadRange {
	rangeCount, padCount := 0, 0
	for _, padRange := range t.queue {
		cost := max(int(padRange.Count), minRangeCost)
		if padCount += cost; padCount > protocol.MaxPadCount {
			break
		}
		rangeCount++
		t.queuedCounts[padRange.Dealer.Operator] -= cost
	}
	ranges := t.queue[:rangeCount:rangeCount]
	t.queue = t.queue[rangeCount:]
	return ranges
}

// sendRequests runs one round. A request also ages without a link, so that reconnecting avoids no timeout.
func (r *relay) sendRequests(target *recipient) {
	if len(target.requests) > 0 && r.round >= target.requests[0].lastRound+resendRoundCount {
		r.sendRequest(target, target.requests[0])
	}
	if len(target.queue) > 0 && len(target.requests) < maxRequestCount {
		r.lastRequestID++
		added := &request{firstRound: r.round, PadCommitmentRequest: &message.PadCommitmentRequest{
			RequestID: r.lastRequestID, Epoch: target.member.Epoch, Ranges: target.dequeueRanges()}}
		target.requests = append(target.requests, added)
		r.sendRequest(target, added)
	}
}

func (r *relay) sendRequest(target *recipient, pending *request) {
	pending.lastRound, pending.isAnswered = r.round, false
	if r.IsConnected(target.member.SigningKey) {
		r.Send(target.member.SigningKey, pending.PadCommitmentRequest)
	}
}

// repeatRequests lets an operator that returns answer at once.
func (r *relay) repeatRequests(peer machine.Connected) {
	if peer.Role != machine.RoleOperator || r.recipients[peer.Operator.ID] == nil {
		return
	}
	target := r.recipients[peer.Operator.ID]
	for _, pending := range target.requests {
		r.sendRequest(target, pending)
	}
}

func (r *relay) handleResponse(from machine.Peer, response *message.PadCommitmentResponse) {
	target := r.recipients[from.Operator.ID]
	if target == nil {
		return
	}
	position := slices.IndexFunc(target.requests, func(p *request) bool { return p.RequestID == response.RequestID })
	if position < 0 || target.requests[position].isAnswered {
		return
	}
	pending, member := target.requests[position], target.member
	pending.isAnswered = true
	var batches []protocol.PadBatch
	var err error
	r.Offload(func() {
		batches, err = response.Commitments.SplitBatches(r.Genesis.ClusterID, &member, pending.Ranges)
	}, func() {
		if position := slices.Index(target.requests, pending); err == nil && position >= 0 {
			target.requests = slices.Delete(target.requests, position, position+1)
			r.enqueueDeliveries(pending.Ranges, batches)
			r.publishOverdue(target)
		}
	})
}

func (r *relay) publishOverdue(target *recipient) {
	isOverdue := len(target.requests) > 0 && r.round > target.requests[0].firstRound+timeoutRoundCount
	if isOverdue != target.isOverdue {
		target.isOverdue = isOverdue
		r.Publish(machine.PadsOverdue{Operator: target.member.Operator, IsOverdue: isOverdue})
	}
}
