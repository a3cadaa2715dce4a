package dkg

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxDeliveryCount is how often an Archive sends one member the dealings of one session.
const maxDeliveryCount = 8

// Archive keeps the signed dealings behind the latest joint proposals, whatever becomes of their sessions. A member
// that refuses a proposal needs them as evidence, and their dealer need not send them again.
type Archive struct {
	sender  message.Sender
	entries *simplelru.LRU[protocol.SessionID, *archiveEntry]
	// refused holds each member's latest refused entry, which no number of later sessions displaces.
	refused *simplelru.LRU[signature.PublicKey, *archiveEntry]
}

type archiveEntry struct {
	dealings *message.SignedDealings
	// deliveryCounts has a key for each member that has refused.
	deliveryCounts map[signature.PublicKey]int
}

// NewArchive returns an empty archive for a positive number of sessions, and as many refusing members.
func NewArchive(sender message.Sender, sessionCount int) *Archive {
	entries, _ := simplelru.NewLRU[protocol.SessionID, *archiveEntry](sessionCount, nil)
	refused, _ := simplelru.NewLRU[signature.PublicKey, *archiveEntry](sessionCount, nil)
	return &Archive{sender, entries, refused}
}

// StoreDealings replaces the session's earlier dealings, unless a member has refused those.
func (a *Archive) StoreDealings(dealings *message.SignedDealings) {
	id := dealings.Signed.Descriptor.SessionID
	a.ReleaseDealings(id)
	if !a.entries.Contains(id) {
		a.entries.Add(id, &archiveEntry{dealings, make(map[signature.PublicKey]int)})
	}
}

// ReleaseDealings drops the dealings of a unanimous session, unless a member has refused them.
func (a *Archive) ReleaseDealings(id protocol.SessionID) {
	if entry, found := a.entries.Peek(id); found && len(entry.deliveryCounts) == 0 {
		a.entries.Remove(id)
	}
}

// HandleRefusal sends a session's dealings to one of its members.
func (a *Archive) HandleRefusal(from signature.PublicKey, refusal *message.Refusal) {
	entry, found := a.entries.Peek(refusal.SessionID)
	if !found {
		entry, found = a.refused.Peek(from)
		found = found && entry.dealings.Signed.Descriptor.SessionID == refusal.SessionID
	}
	if found && protocol.FindIndex(entry.dealings.Signed.Descriptor.Members, from) != 0 {
		a.refused.Add(from, entry)
		a.sendDealings(entry, from)
	}
}

// HandleConnect repeats the dealings that peer has refused: it may have restarted before it stored its evidence.
func (a *Archive) HandleConnect(peer signature.PublicKey) {
	entries := a.entries.Values()
	if entry, found := a.refused.Peek(peer); found && !slices.Contains(entries, entry) {
		entries = append(entries, entry)
	}
	for _, entry := range entries {
		if entry.deliveryCounts[peer] > 0 {
			a.sendDealings(entry, peer)
		}
	}
}

func (a *Archive) sendDealings(entry *archiveEntry, member signature.PublicKey) {
	if entry.deliveryCounts[member] < maxDeliveryCount {
		entry.deliveryCounts[member]++
		a.sender.Send(member, entry.dealings)
	}
}
