package pads

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// flushDelay lets orders share a message.
	flushDelay = 300 * time.Millisecond
	// queryInterval separates the queries for one scope.
	queryInterval = 200 * time.Millisecond
	// relayTimeout is how long an order waits for one replica. All then receive it, so that three can find its recipient
	// silent.
	relayTimeout = 2 * time.Second
	// workerTimeout replaces it while a worker is the relay. It exceeds what a recipient may take, so that late answers
	// give the replicas no work.
	workerTimeout = 3750 * time.Millisecond
	// prefetchTimeout replaces both for a stream that no justification has needed. Such orders come in bursts, which
	// would take five times as long if all replicas relayed them.
	prefetchTimeout = 20 * time.Second
	// distrustDuration is how long the deliveries of a replica are ignored after an invalid one.
	distrustDuration = time.Minute
)

// order is the state of a stream's order for the batch at its end. The zero value means that there is none.
type order struct {
	isOpen, isUnsent bool
	// isBroadcast is set once the order goes to all replicas.
	isBroadcast bool
	// isPrefetch is that of the latest message.PadOrder.
	isPrefetch bool
	sendTime   time.Duration
	// demand counts the justifications that have needed the stream since the order was opened.
	demand uint32
}

type sentOrder struct {
	stream *stream
	time   time.Duration
}

// recordDemand raises the reserve to thrice what one order's delay has needed, whether the load or a slow recipient is
// the cause. It repeats an overdue order only here, so that an unused stream causes no traffic.
func (v *Inventory) recordDemand(s *stream) {
	s.demand++
	if !s.order.isOpen {
		v.replenishStream(s)
		return
	}
	s.order.demand++
	s.reserve = min(max(s.reserve, 3*s.order.demand), protocol.MaxPadBatchSize-1)
	switch {
	case s.order.isUnsent || v.config.Loop.Now() < s.order.sendTime+v.getRelayTimeout():
	case s.order.isPrefetch: // It may only be waiting in the relay's queue, which an ordinary order bypasses.
		v.enqueueOrder(s)
	default:
		v.broadcastOrder(s)
	}
}

func (v *Inventory) replenishStream(s *stream) {
	if !s.order.isOpen && s.countPads() <= s.getReserve(v.config.Loop.Now()) {
		s.order.isOpen = true
		v.enqueueOrder(s)
	}
}

func (v *Inventory) broadcastOrder(s *stream) {
	s.order.isBroadcast = true
	v.enqueueOrder(s)
}

func (v *Inventory) enqueueOrder(s *stream) {
	s.order.isUnsent, v.unsent = true, append(v.unsent, s)
	v.scheduleFlush()
}

func (v *Inventory) scheduleFlush() {
	if !v.isFlushScheduled {
		v.isFlushScheduled = true
		v.config.Loop.Schedule(flushDelay, func() {
			v.isFlushScheduled = false
			v.flushOrders()
		})
	}
}

func (v *Inventory) flushOrders() {
	now := v.config.Loop.Now()
	v.sent = v.broadcastOverdue(v.sent, now-v.getRelayTimeout())
	v.prefetched = v.broadcastOverdue(v.prefetched, now-prefetchTimeout)
	var orders [protocol.RefereeCount][]message.PadOrder
	var workerOrders []message.PadOrder
	relays := v.listRelays()
	_, worker, hasWorker := v.findWorker()
	for _, s := range v.unsent {
		if !s.order.isUnsent { // The batch has arrived meanwhile, or the stream was evicted.
			continue
		}
		s.order.isUnsent, s.order.sendTime = false, now
		s.order.isPrefetch = s.demand == 0
		order := message.PadOrder{Scope: s.scope.PadScope, Recipient: s.recipient.Operator,
			RecipientEpoch: s.recipient.Epoch, Start: s.end, Count: s.getBatchSize(now), IsPrefetch: s.order.isPrefetch}
		relay := relays[0]
		switch {
		case s.order.isBroadcast:
		case order.IsPrefetch: // A burst for the whole pool would take one small replica several seconds.
			relay, v.prefetched = relays[int(order.Recipient)%len(relays)], append(v.prefetched, sentOrder{s, now})
		default:
			v.sent = append(v.sent, sentOrder{s, now})
		}
		if hasWorker && !s.order.isBroadcast {
			workerOrders = append(workerOrders, order)
			continue
		}
		for replica := range orders {
			if replica == relay || s.order.isBroadcast {
				orders[replica] = append(orders[replica], order)
			}
		}
	}
	for index, replica := range v.config.Genesis.Referees {
		v.sendOrders(replica.Key, orders[index])
	}
	v.sendOrders(worker, workerOrders)
	v.unsent = nil
	if len(v.sent)+len(v.prefetched) > 0 {
		v.scheduleFlush()
	}
}

func (v *Inventory) sendOrders(relay signature.PublicKey, orders []message.PadOrder) {
	for chunk := range slices.Chunk(orders, message.MaxPadListLength) {
		v.config.Sender.Send(relay, &message.PadOrders{Nonce: v.nonce, Orders: chunk})
	}
}

// findWorker returns the leader's worker that relays pads, and the leader's index. It takes the place of listRelays.
func (v *Inventory) findWorker() (replica int, worker signature.PublicKey, found bool) {
	for index, party := range v.config.Genesis.Referees {
		if v.config.FindWorker != nil && v.config.Links.IsLeader(party.Key) && v.config.Loop.Now() >= v.distrustEnd[index] {
			worker, found = v.config.FindWorker(index)
			return index, worker, found
		}
	}
	return 0, worker, false
}

func (v *Inventory) getRelayTimeout() time.Duration {
	if _, _, hasWorker := v.findWorker(); hasWorker {
		return workerTimeout
	}
	return relayTimeout
}

// broadcastOverdue repeats the open orders that were sent by maxSendTime, and returns the later ones.
func (v *Inventory) broadcastOverdue(orders []sentOrder, maxSendTime time.Duration) []sentOrder {
	for index, sent := range orders {
		if o := sent.stream.order; !o.isOpen || o.isUnsent || o.sendTime != sent.time {
			continue
		}
		if sent.time > maxSendTime {
			return orders[index:]
		}
		v.broadcastOrder(sent.stream)
	}
	return nil
}

// listRelays returns the indices of the usable followers in descending order, or else that of one other replica. Most
// dealers thus choose the same relay for a recipient, which then signs their batches together.
func (v *Inventory) listRelays() (relays []int) {
	fallback := 0
	for index, replica := range slices.Backward(v.config.Genesis.Referees) {
		switch {
		case !v.config.Links.IsConnected(index) || v.config.Loop.Now() < v.distrustEnd[index]:
		case v.config.Links.IsLeader(replica.Key):
			fallback = index
		default:
			relays = append(relays, index)
		}
	}
	if len(relays) == 0 {
		return []int{fallback}
	}
	return relays
}

// handleMiss sends the waiting orders at once. It also asks for the recipients that other dealers have met, so that
// this one need not miss a pad for each.
func (v *Inventory) handleMiss(scope *scope) {
	now := v.config.Loop.Now()
	if now < scope.nextQueryTime {
		return
	}
	relay, relayKey, hasWorker := v.findWorker()
	if !hasWorker {
		relay = v.listRelays()[0]
		relayKey = v.config.Genesis.Referees[relay].Key
	}
	if relay != scope.listReplica {
		scope.listReplica, scope.listIndex = relay, 0
	}
	scope.nextQueryTime, scope.isListAwaited = now+queryInterval, true
	v.flushOrders()
	v.config.Sender.Send(relayKey, &message.PadRecipientQuery{Scope: scope.PadScope, StartIndex: scope.listIndex})
}

// HandleRecipientList orders a first batch for each recipient, if the list answers a query.
func (v *Inventory) HandleRecipientList(replica int, list *message.PadRecipientList) {
	scope := v.scopes[list.Next.Scope]
	if scope == nil || !scope.isListAwaited || replica != scope.listReplica {
		return
	}
	scope.listIndex, scope.isListAwaited = list.Next.StartIndex, false
	for index := range list.Recipients {
		v.replenishStream(v.openStream(scope, &list.Recipients[index]))
	}
	v.flushOrders()
}

// HandleDelivery stores the batches that continue streams with open orders, if all of those are authentic.
func (v *Inventory) HandleDelivery(replica int, delivery *message.PadDelivery) {
	if v.config.Loop.Now() < v.distrustEnd[replica] {
		return
	}
	var streams []*stream
	var batches []*protocol.ParsedPadBatch
	var signatures signature.Batch
	isValid, isListed := true, make(map[*stream]bool)
	for index := range delivery.Batches {
		batch := &delivery.Batches[index]
		s, found := v.streams.Peek(batch.Stream)
		if !found || !s.order.isOpen || batch.Start != s.end || isListed[s] {
			continue
		}
		parsed, err := batch.Parse(s.scope.group)
		if isValid = err == nil; !isValid {
			break
		}
		streams, batches, isListed[s] = append(streams, s), append(batches, parsed), true
		signatures.Add(s.recipient.SigningKey, parsed.SignedDigest, batch.Signature)
		signatures.SetHint(batch.Signature, batch.SignatureHint)
	}
	if !isValid || !signatures.Verify() {
		v.distrustEnd[replica] = v.config.Loop.Now() + distrustDuration
		v.config.Logger.Warn("a replica delivered invalid pads", "replica", v.config.Genesis.Referees[replica].Name)
		return
	}
	for index, s := range streams {
		v.padCount += int(batches[index].GetEnd() - s.end)
		s.batches, s.end, s.order = append(s.batches, batches[index]), batches[index].GetEnd(), order{}
		v.replenishStream(s)
	}
	for v.padCount > maxPadCount {
		v.streams.RemoveOldest()
	}
}
