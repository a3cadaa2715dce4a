package padsupply

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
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
	// maxOwedPadCount limits the pads that a recipient owes one dealer. So f dealers can neither delay the others, nor
	// make a recipient overdue that has a tenth of a core.
	maxOwedPadCount = 2 * protocol.MaxPadBatchSize
	// prefetchWindow limits the prefetched pads that a recipient is asked for until it answers. They come in bursts for
	// the whole pool, which would make the operators of a busy machine overdue.
	prefetchWindow = protocol.MaxPadCount / 2
	// A burst of prefetches takes prefetchRoundCount rounds, at minPrefetchCost pads or more per round. Each closed
	// session pays for prefetchCostPerUse pads per pad that it can use: about what its encryptions may have cost.
	prefetchRoundCount = int(10 * time.Second / roundInterval)
	minPrefetchCost    = 48
	prefetchCostPerUse = 16
	// Prefetches are a burst while they wait for more than one in burstDivisor of the relay's operators.
	burstDivisor = 4
	// minRangeCost is the number of pads that a smaller range counts as.
	minRangeCost = protocol.MaxPadCount / protocol.MaxPadRangeCount
)

// recipient holds the orders for one epoch of an operator.
type recipient struct {
	member protocol.Member
	// queue and prefetchQueue hold the ranges that no request has.
	queue, prefetchQueue []protocol.PadRange
	// prefetchCost is that of all ranges that have entered prefetchQueue since it was last empty.
	prefetchCost int
	// owedCounts has the cost of each dealer's ranges in the queues and the requests.
	owedCounts map[protocol.OperatorID]int
	// requests are unanswered, and in the order of their first rounds.
	requests []*request
	// isOverdue is the last value that was published.
	isOverdue bool
}

type request struct {
	*message.PadCommitmentRequest
	firstRound, lastRound int
	// isAnswered allows one verification for each time that the request is sent.
	isAnswered  bool
	hasPrefetch bool
}

// getCost returns the work for a range, in pads.
func getCost(padRange *protocol.PadRange) int { return max(int(padRange.Count), minRangeCost) }

func (t *recipient) hasRoom(padRange *protocol.PadRange) bool {
	return t.owedCounts[padRange.Dealer.Operator]+getCost(padRange) <= maxOwedPadCount
}

func (t *recipient) enqueueRange(padRange protocol.PadRange, isPrefetch bool) {
	t.owedCounts[padRange.Dealer.Operator] += getCost(&padRange)
	if isPrefetch {
		if len(t.prefetchQueue) == 0 {
			t.prefetchCost = 0
		}
		t.prefetchCost += getCost(&padRange)
		t.prefetchQueue = append(t.prefetchQueue, padRange)
	} else {
		t.queue = append(t.queue, padRange)
	}
}

// dequeueRanges removes the first ranges of queue, up to maxCost, and returns them with their cost.
func dequeueRanges(queue *[]protocol.PadRange, maxCost int) (ranges []protocol.PadRange, cost int) {
	count := 0
	for ; count < len(*queue) && cost+getCost(&(*queue)[count]) <= maxCost; count++ {
		cost += getCost(&(*queue)[count])
	}
	ranges, *queue = (*queue)[:count:count], (*queue)[count:]
	return ranges, cost
}

func (t *recipient) removeRequest(position int) {
	for _, padRange := range t.requests[position].Ranges {
		t.owedCounts[padRange.Dealer.Operator] -= getCost(&padRange)
	}
	t.requests = slices.Delete(t.requests, position, position+1)
}

// sendRequests runs one round. A request also ages without a link, so that reconnecting avoids no timeout.
func (r *Relay) sendRequests(target *recipient) {
	if len(target.requests) > 0 && r.round >= target.requests[0].lastRound+resendRoundCount {
		r.sendRequest(target, target.requests[0])
	}
	if len(target.requests) == maxRequestCount {
		return
	}
	ranges, cost := dequeueRanges(&target.queue, protocol.MaxPadCount)
	var prefetched []protocol.PadRange
	if !slices.ContainsFunc(target.requests, func(pending *request) bool { return pending.hasPrefetch }) {
		prefetched, _ = dequeueRanges(&target.prefetchQueue, min(r.getPrefetchLimit(target), protocol.MaxPadCount-cost))
	}
	if ranges = append(ranges, prefetched...); len(ranges) > 0 {
		r.lastRequestID++
		added := &request{firstRound: r.round, hasPrefetch: len(prefetched) > 0,
			PadCommitmentRequest: &message.PadCommitmentRequest{RequestID: r.lastRequestID, Epoch: target.member.Epoch,
				Ranges: ranges}}
		target.requests = append(target.requests, added)
		r.sendRequest(target, added)
	}
}

// expeditePrefetches treats prefetches as ordinary orders unless they are a burst. Those for a few operators follow a
// fault of these, and every session with one of them takes encryptions until they arrive.
func (r *Relay) expeditePrefetches() {
	var targets []*recipient
	for _, id := range r.roundOrder {
		if target := r.recipients[id]; len(target.prefetchQueue) > 0 {
			targets = append(targets, target)
		}
	}
	if burstDivisor*len(targets)*r.config.RelayCount > r.config.GetPool().getSize() {
		return
	}
	for _, target := range targets {
		target.queue, target.prefetchQueue = append(target.queue, target.prefetchQueue...), nil
	}
}

// getPrefetchLimit returns the cost of the prefetches for target in this round. A new pool orders all streams within a
// second or two. Computing them at once would delay the sessions more than their encryptions do, unless those are many.
func (r *Relay) getPrefetchLimit(target *recipient) int {
	if len(target.prefetchQueue) == 0 {
		return 0
	}
	paidCost := r.roundSessionCount * prefetchCostPerUse * r.countPadsPerSession() / r.config.GetPool().getSize()
	return min(max(minPrefetchCost, getCost(&target.prefetchQueue[0]), target.prefetchCost/prefetchRoundCount, paidCost),
		prefetchWindow)
}

func (r *Relay) sendRequest(target *recipient, pending *request) {
	pending.lastRound, pending.isAnswered = r.round, false
	if r.config.IsConnected(target.member.SigningKey) {
		r.config.Sender.Send(target.member.SigningKey, pending.PadCommitmentRequest)
	}
}

// HandleConnect lets an operator that returns answer at once.
func (r *Relay) HandleConnect(peer signature.PublicKey) {
	if len(r.recipients) == 0 {
		return
	}
	id, isKnown := r.config.GetPool().idByKey[peer]
	target := r.recipients[id]
	if !isKnown || target == nil {
		return
	}
	for _, pending := range target.requests {
		r.sendRequest(target, pending)
	}
}

func (r *Relay) handleResponse(id protocol.OperatorID, response *message.PadCommitmentResponse) {
	target := r.recipients[id]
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
	r.config.Loop.Offload(func() {
		batches, err = response.Commitments.SplitBatches(r.config.Genesis.ClusterID, &member, pending.Ranges)
	}, func() {
		if position := slices.Index(target.requests, pending); err == nil && position >= 0 {
			target.removeRequest(position)
			r.enqueueDeliveries(pending.Ranges, batches)
			r.publishOverdue(target)
		}
	})
}

func (r *Relay) publishOverdue(target *recipient) {
	isOverdue := len(target.requests) > 0 && r.round > target.requests[0].firstRound+timeoutRoundCount
	if isOverdue != target.isOverdue && r.config.OnOverdue != nil {
		target.isOverdue = isOverdue
		r.config.OnOverdue(target.member.Operator, isOverdue)
	}
}
