// Package pads is an operator's part in the supply of signed pads. Its Inventory orders and spends them as a dealer,
// and its Committer signs them as a recipient. Replicas and workers relay between the two. Nothing is stored on a disk.
package pads

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxStreamCount covers both curves for 8,000 recipients. With maxPadCount, it bounds the inventory to about 30 MB.
	maxStreamCount = 16 << 10
	maxPadCount    = 128 << 10
	// minReserve covers the half second that an order normally takes, while a stream supplies a pad in three seconds.
	minReserve = 2
	// maxGrownBatchSize is the size at which a batch's signature and path cost a twentieth of its pads.
	maxGrownBatchSize = 32
)

// Links is the state of the operator's links to the replicas.
type Links interface {
	// IsConnected takes an index in Genesis.Referees.
	IsConnected(index int) bool
	IsLeader(peer signature.PublicKey) bool
}

// Config holds the ports of an Inventory and a Committer.
type Config struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	Sender  message.Sender
	Links   Links
	// FindWorker, if set, returns the connected worker to which the replica at index has given message.DutyPads.
	FindWorker func(index int) (worker signature.PublicKey, found bool)
	// GetKeyring returns the keys of an epoch, or nil if the operator does not hold them.
	GetKeyring func(epoch uint32) *protocol.Keyring
	// Random must be cryptographically secure: two processes with one nonce would reuse pads.
	Random io.Reader
	Logger *slog.Logger
}

// Inventory holds a dealer's unused signed pads. It never returns a pad twice: the pads depend on a nonce that only
// this value has, and the indices of a stream only grow.
type Inventory struct {
	config Config
	// nonce is drawn with the first scope.
	nonce   protocol.PadNonce
	scopes  map[message.PadScope]*scope
	streams *simplelru.LRU[protocol.PadStream, *stream]
	// startIndex is the first index of a new stream. It exceeds every index of every evicted one, which may be the same.
	startIndex uint32
	padCount   int

	// unsent lists the streams whose orders await the next flush. sent and prefetched list the orders that only the relay
	// has received, for streams with and without demand.
	unsent           []*stream
	sent, prefetched []sentOrder
	isFlushScheduled bool
	// distrustEnd is, for each replica, the time until which its deliveries are ignored.
	distrustEnd [protocol.RefereeCount]time.Duration
}

// scope is an epoch and a curve in which the dealer has justified.
type scope struct {
	message.PadScope
	group  group.Group
	dealer protocol.Member
	// streamCount counts the scope's streams, of which demand is the total.
	streamCount int
	demand      demandRate
	// listIndex is the StartIndex of the next PadRecipientQuery to listReplica, which is not sent before nextQueryTime.
	listReplica   int
	listIndex     uint64
	nextQueryTime time.Duration
	isListAwaited bool
}

// stream holds the unused pads for one recipient, which have the indices from next up to end.
type stream struct {
	id    protocol.PadStream
	scope *scope
	// recipient has no exchange or encryption key.
	recipient protocol.Member
	batches   []*protocol.ParsedPadBatch
	next, end uint32
	// reserve is the least result of getReserve.
	reserve uint32
	// demand counts the justifications that have needed the stream.
	demand uint32
	order  order
}

func (s *stream) countPads() uint32 { return s.end - s.next }

// NewInventory returns an empty inventory, which orders nothing until it lacks a pad.
func NewInventory(config Config) *Inventory {
	v := &Inventory{config: config, scopes: make(map[message.PadScope]*scope)}
	// NewLRU fails only for a size below 1.
	v.streams, _ = simplelru.NewLRU(maxStreamCount, func(_ protocol.PadStream, s *stream) {
		v.startIndex = max(v.startIndex, s.end)
		v.discardBatches(s)
		s.order = order{}
		s.scope.streamCount--
	})
	return v
}

// CountPads returns the number of unused pads.
func (v *Inventory) CountPads() int { return v.padCount }

// GetNonce returns the nonce of the pads that TakePads has returned.
func (v *Inventory) GetNonce() protocol.PadNonce { return v.nonce }

// TakePads removes and returns one pad for each recipient, in index order. If one is missing, it returns nil and
// removes none. The dealer's keys in the session must be the operator's own.
func (v *Inventory) TakePads(
	session *protocol.Session, dealer protocol.Index, recipients protocol.IndexSet,
) []protocol.SignedPad {
	scope := v.openScope(session, dealer)
	if scope == nil {
		return nil
	}
	streams, isComplete := make([]*stream, 0, recipients.Count()), true
	for recipient := range recipients.All() {
		s := v.openStream(scope, session.GetMember(recipient))
		streams, isComplete = append(streams, s), isComplete && s.countPads() > 0
	}
	var pads []protocol.SignedPad
	if isComplete {
		pads = slices.Grow(pads, len(streams))
	}
	for _, s := range streams {
		if isComplete {
			pads = append(pads, v.takePad(s))
		}
		v.recordDemand(s)
	}
	scope.demand.addDemand(len(streams), v.config.Loop.Now())
	if !isComplete {
		v.handleMiss(scope)
	}
	return pads
}

// DiscardPads drops the pads of a recipient that has signed an invalid one.
func (v *Inventory) DiscardPads(session *protocol.Session, dealer, recipient protocol.Index) {
	if s, found := v.streams.Peek(session.ComputePadStream(dealer, recipient, v.nonce)); found {
		v.discardBatches(s)
	}
}

func (v *Inventory) discardBatches(s *stream) {
	v.padCount -= int(s.countPads())
	s.batches, s.next = nil, s.end
}

// openScope returns nil if the random source fails.
func (v *Inventory) openScope(session *protocol.Session, dealer protocol.Index) *scope {
	member := session.GetDealer(dealer)
	key := message.PadScope{Epoch: member.Epoch, Curve: session.Curve}
	if known := v.scopes[key]; known != nil && bytes.Equal(known.dealer.ExchangeKey, member.ExchangeKey) {
		return known
	}
	if len(v.scopes) == 0 {
		if _, err := io.ReadFull(v.config.Random, v.nonce[:]); err != nil {
			v.config.Logger.Error("cannot draw the nonce of signed pads", "error", err)
			return nil
		}
	}
	v.scopes[key] = &scope{PadScope: key, group: session.Group,
		dealer: protocol.Member{SigningKey: member.SigningKey, ExchangeKey: bytes.Clone(member.ExchangeKey)}}
	return v.scopes[key]
}

func (v *Inventory) openStream(scope *scope, recipient *protocol.Member) *stream {
	id := protocol.ComputePadStream(v.config.Genesis.ClusterID, scope.Curve, &scope.dealer, recipient, v.nonce)
	s, found := v.streams.Get(id)
	if !found {
		s = &stream{id: id, scope: scope, next: v.startIndex, end: v.startIndex, reserve: minReserve}
		scope.streamCount++
		v.streams.Add(id, s)
	}
	// A false list or descriptor may have named other numbers for these keys.
	s.recipient = protocol.Member{Operator: recipient.Operator, SigningKey: recipient.SigningKey, Epoch: recipient.Epoch}
	return s
}

func (v *Inventory) takePad(s *stream) protocol.SignedPad {
	pad := s.batches[0].GetPad(s.next)
	s.next++
	v.padCount--
	if s.next == s.batches[0].GetEnd() {
		s.batches[0], s.batches = nil, s.batches[1:]
	}
	return pad
}
