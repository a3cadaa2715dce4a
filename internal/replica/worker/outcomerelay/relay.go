// Package outcomerelay serves a follower's outcome streams from one of its separate workers, so that the follower sends
// each outcome once instead of once per member. The relay holds only the last seconds of the ledger, and refers any
// other request to the follower. Operators verify and audit its batches like a replica's. See
// journal/replica-traffic.md.
package outcomerelay

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// maxClaimBytes holds five seconds of 1,000 disputed keys a second. maxWindowLength bounds the hashes.
	maxClaimBytes   = 96 << 20
	maxWindowLength = 1 << 16
	// truncatedBatchPause follows a batch that did not hold all of an operator's outcomes.
	truncatedBatchPause = 50 * time.Millisecond
)

// Relay is a deterministic state machine without durable state. Its methods must be called inside the loop.
type Relay struct {
	loop   eventloop.Loop
	sender message.Sender
	window *log.Window
	// checkpoint is the latest one of the feed, or nil.
	checkpoint *record.Checkpoint
	// outcomes lists those in window, in ledger order. claimBytes is the size of their full claims.
	outcomes    []*outcome
	claimBytes  int
	subscribers map[signature.PublicKey]*subscriber
	// subscriberOrder makes iteration deterministic.
	subscriberOrder []*subscriber
	sentCount       uint64
	// newKeyInterval is that of the latest feed.
	newKeyInterval time.Duration
}

type outcome struct {
	index     uint64
	isNewKey  bool
	fullClaim []byte
	// abbreviate is nil for an aborted session.
	abbreviate   func() []byte
	participants []*subscriber
}

// listedOutcome is an outcome of one operator.
type listedOutcome struct {
	*outcome
	// hasHeaders is set if the operator can expand the abbreviated claim.
	hasHeaders bool
}

type subscriber struct {
	key      signature.PublicKey
	outcomes []listedOutcome
	// request is the one that awaits an answer by deadline, or nil.
	request                 *message.OutcomeRequest
	deadline, nextBatchTime time.Duration
	// nextNewKeyTime replaces a later nextBatchTime for a batch with a new key.
	nextNewKeyTime time.Duration
	timer          eventloop.Timer
}

// New returns a relay that refers every request until it has a feed.
func New(loop eventloop.Loop, sender message.Sender) *Relay {
	return &Relay{loop: loop, sender: sender, window: new(log.Window),
		subscribers: make(map[signature.PublicKey]*subscriber)}
}

// TakeSentCount returns the number of outcomes that were sent since the last call.
func (r *Relay) TakeSentCount() (count uint64) {
	count, r.sentCount = r.sentCount, 0
	return count
}

// Reset drops the feed, and refers the waiting requests.
func (r *Relay) Reset() {
	for _, sub := range r.subscriberOrder {
		r.referRequest(sub)
	}
	clear(r.subscribers)
	r.window, r.checkpoint, r.outcomes, r.claimBytes, r.subscriberOrder = new(log.Window), nil, nil, 0, nil
}

func (r *Relay) openSubscriber(key signature.PublicKey) *subscriber {
	sub := r.subscribers[key]
	if sub == nil {
		sub = &subscriber{key: key}
		r.subscribers[key], r.subscriberOrder = sub, append(r.subscriberOrder, sub)
	}
	return sub
}

// HandleFeed takes a feed of the worker's replica. After an error, the relay is empty.
func (r *Relay) HandleFeed(feed *message.OutcomeFeed) error {
	if err := r.appendFeed(feed); err != nil {
		r.Reset()
		return fmt.Errorf("the feed from ledger index %d: %w", feed.Start, err)
	}
	r.evictOutcomes()
	r.newKeyInterval = time.Duration(feed.NewKeyIntervalMs) * time.Millisecond
	if feed.Checkpoint != nil {
		r.checkpoint = feed.Checkpoint
		for _, sub := range r.subscriberOrder {
			r.serveRequest(sub)
		}
	}
	return nil
}

func (r *Relay) appendFeed(feed *message.OutcomeFeed) error {
	if feed.Start != r.window.GetSize() {
		window, err := log.NewWindow(feed.Start, feed.Frontier)
		if err != nil {
			return err
		}
		r.Reset()
		r.window = window
	}
	r.window.AppendLeaves(feed.Leaves)
	if feed.Checkpoint != nil && feed.Checkpoint.Size != r.window.GetSize() {
		return fmt.Errorf("the checkpoint has size %d, expected %d", feed.Checkpoint.Size, r.window.GetSize())
	}
	for _, claim := range feed.Claims {
		if err := r.appendClaim(claim); err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) appendClaim(encoded []byte) error {
	claim, closing := new(record.OutcomeClaim), new(record.Record)
	if err := wire.Decode(encoded, claim); err != nil {
		return err
	}
	if err := wire.Decode(claim.Entry, closing); err != nil {
		return err
	}
	if claim.Descriptor == nil || claim.Index < r.window.GetStart() || claim.Index >= r.window.GetSize() ||
		len(r.outcomes) > 0 && claim.Index <= r.outcomes[len(r.outcomes)-1].index {
		return fmt.Errorf("the claim at ledger index %d has no descriptor, or is out of order", claim.Index)
	}
	added, members := &outcome{index: claim.Index, fullClaim: encoded}, claim.Descriptor.Members
	var expanders protocol.IndexSet
	if issue, isIssue := closing.Body.(*record.Issue); isIssue {
		added.isNewKey = !claim.Descriptor.IsReshare()
		expanders, issue.Key.Hints = issue.ListAcknowledgingMembers(len(members)), claim.Hints
		added.abbreviate = sync.OnceValue(func() []byte { return wire.Encode(record.AbbreviateClaim(added.index, closing)) })
	}
	for offset := range members {
		r.openSubscriber(members[offset].SigningKey).addOutcome(added, expanders.Contains(protocol.Index(offset+1)))
	}
	if previous := claim.Descriptor.Previous; previous != nil {
		for offset := range previous.Members {
			r.openSubscriber(previous.Members[offset].SigningKey).addOutcome(added, false)
		}
	}
	r.outcomes, r.claimBytes = append(r.outcomes, added), r.claimBytes+len(encoded)
	return nil
}

// addOutcome ignores a second call, for an operator that is both a member and a dealer.
func (sub *subscriber) addOutcome(added *outcome, hasHeaders bool) {
	if len(sub.outcomes) == 0 || sub.outcomes[len(sub.outcomes)-1].outcome != added {
		sub.outcomes, added.participants = append(sub.outcomes, listedOutcome{added, hasHeaders}),
			append(added.participants, sub)
	}
}

func (r *Relay) evictOutcomes() {
	r.window.AdvanceStart(max(r.window.GetSize(), maxWindowLength) - maxWindowLength)
	for len(r.outcomes) > 0 && (r.claimBytes > maxClaimBytes || r.outcomes[0].index < r.window.GetStart()) {
		oldest := r.outcomes[0]
		for _, sub := range oldest.participants {
			sub.outcomes[0], sub.outcomes = listedOutcome{}, sub.outcomes[1:]
		}
		r.outcomes[0], r.outcomes, r.claimBytes = nil, r.outcomes[1:], r.claimBytes-len(oldest.fullClaim)
		r.window.AdvanceStart(oldest.index + 1)
	}
}

// HandleRequest takes the request of an operator. If that runs twice, its processes displace each other's.
func (r *Relay) HandleRequest(operator signature.PublicKey, request *message.CertifiedOutcomeRequest) {
	sub := r.openSubscriber(operator)
	if sub.request != nil && sub.request.StreamID != request.StreamID {
		r.referRequest(sub)
	}
	sub.request, sub.deadline = &request.OutcomeRequest, r.loop.Now()+request.ComputePollTimeout()
	if request.Audit != nil {
		r.referRequest(sub)
	}
	r.serveRequest(sub)
}

func (r *Relay) referRequest(sub *subscriber) {
	eventloop.StopTimer(sub.timer)
	if sub.request != nil {
		r.sender.Send(sub.key, &message.OutcomeReferral{OutcomeRequest: *sub.request})
		sub.request = nil
	}
}

// serveRequest answers the operator's request, or sets a timer. It sends no empty batch, because only a replica can
// tell an idle ledger from a feed that has stopped.
func (r *Relay) serveRequest(sub *subscriber) {
	request, now := sub.request, r.loop.Now()
	if request == nil {
		return
	}
	eventloop.StopTimer(sub.timer)
	if r.checkpoint == nil || request.After < max(r.window.GetStart(), request.HistorySize, 1)-1 ||
		request.PinnedSize < max(r.window.GetStart(), 1) {
		r.referRequest(sub)
		return
	}
	dueTime, pending := sub.deadline, sub.listOutcomes(request.After, r.checkpoint.Size)
	isReady := len(pending) > 0 && request.PinnedSize <= r.checkpoint.Size
	if slices.ContainsFunc(pending, func(listed listedOutcome) bool { return listed.isNewKey }) {
		sub.nextBatchTime = min(sub.nextBatchTime, sub.nextNewKeyTime)
	}
	if isReady {
		dueTime = min(dueTime, sub.nextBatchTime)
	}
	switch {
	case dueTime > now:
		sub.timer = r.loop.Schedule(dueTime-now, func() { r.serveRequest(sub) })
	case isReady && now >= sub.nextBatchTime:
		r.sendBatch(sub, pending)
	default:
		r.referRequest(sub)
	}
}

// listOutcomes returns those whose ledger index is above after and below size.
func (sub *subscriber) listOutcomes(after, size uint64) []listedOutcome {
	countThrough := func(index uint64) int {
		count, found := slices.BinarySearchFunc(sub.outcomes, index, func(listed listedOutcome, index uint64) int {
			return cmp.Compare(listed.index, index)
		})
		if found {
			count++
		}
		return count
	}
	end := countThrough(size - 1)
	return sub.outcomes[min(countThrough(after), end):end]
}

func (r *Relay) sendBatch(sub *subscriber, pending []listedOutcome) {
	size := r.checkpoint.Size
	batch := &message.CertifiedOutcomeBatch{Request: *sub.request, Through: size - 1}
	batch.Checkpoint, sub.nextBatchTime = *r.checkpoint, r.loop.Now()+message.MinOutcomeBatchInterval
	sub.nextNewKeyTime = r.loop.Now() + max(r.newKeyInterval, truncatedBatchPause)
	var indices []uint64
	batchBytes := 0
	for _, listed := range pending {
		if len(indices) == message.MaxOutcomeBatchCount || batchBytes >= message.MaxOutcomeBatchBytes {
			batch.Through, sub.nextBatchTime = listed.index-1, r.loop.Now()+truncatedBatchPause
			break
		}
		claim := listed.fullClaim
		if listed.hasHeaders && sub.request.AcceptsAbbreviated {
			claim = listed.abbreviate()
		}
		batch.Claims, indices, batchBytes = append(batch.Claims, claim), append(indices, listed.index), batchBytes+len(claim)
	}
	pinnedRoot, consistencyProof, err := r.window.ProveConsistency(size, sub.request.PinnedSize)
	if err == nil {
		batch.BatchProof, err = r.window.ProveBatchInclusion(size, indices)
	}
	if err != nil {
		r.referRequest(sub)
		return
	}
	batch.PinnedRoot, batch.ConsistencyProof = protocol.Digest(pinnedRoot), consistencyProof
	sub.request, r.sentCount = nil, r.sentCount+uint64(len(indices))
	r.sender.Send(sub.key, batch)
}
