package witness

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// A proposed segment with more than one entry is limited to targetPieceSize per data piece, within these bounds.
	targetPieceSize                          = 256 << 10
	minSegmentSizeLimit, maxSegmentSizeLimit = 512 << 10, 2 << 20
	// maxWindowLength and maxWindowSize bound the count and the plaintext bytes of a replica's pending segments.
	maxWindowLength = 64
	maxWindowSize   = 8 << 20
	// readSizeMargin lets one View.ReadSegment, which overestimates entries, return a small segment.
	readSizeMargin = 512
)

// witnessSet is a set of the ledger, with what follows from it. It is immutable.
type witnessSet struct {
	members []protocol.OperatorID
	// keys is indexed like members.
	keys   []signature.PublicKey
	quorum segment.Quorum
	// endIndex is the ledger index of the first entry that the next set witnesses.
	endIndex uint64
}

// getSegmentSize returns the limit of a proposed segment's bytes.
func (s *witnessSet) getSegmentSize() int {
	return min(max(s.quorum.DataPieceCount*targetPieceSize, minSegmentSizeLimit), maxSegmentSizeLimit)
}

// findSet returns the set that witnesses the entry at index, which is at most the ledger size, or nil if it needs none.
func (c *Context) findSet(index uint64) *witnessSet {
	stored, endIndex := c.GetView().GetWitnessSetAt(index)
	if stored == nil {
		return nil
	}
	return c.newSet(stored.Members, endIndex)
}

func (c *Context) newSet(members []protocol.OperatorID, endIndex uint64) *witnessSet {
	set := &witnessSet{members: members, endIndex: endIndex, keys: make([]signature.PublicKey, len(members)),
		quorum: segment.NewQuorum(len(members), int(c.Genesis.CommitteeSize-c.Genesis.Threshold))}
	registry := c.GetView().GetRegistry()
	for index, id := range set.members {
		set.keys[index] = registry.Operators[id].SigningKey
	}
	return set
}

// pendingSegment is a segment that the leader has proposed. For entries that it has assigned instead, the leader has
// one without a proposal, whose header has only the sizes of Start and End.
type pendingSegment struct {
	header   segment.Header
	digest   protocol.Digest
	proposal *message.SegmentProposal
	// set is nil until the local ledger has reached the segment's start.
	set *witnessSet
	// acknowledgements holds the witnesses by their index in set plus 1.
	acknowledgements protocol.IndexSet
	// startTime is when this replica had computed the header.
	startTime time.Duration

	// assignees is set on the leader, if it has assigned the entries.
	assignees       []int
	assignmentTimer eventloop.DeadlineTimer
	// The remaining fields are set on a follower that has recomputed the header.
	encoded *segment.Encoded
	signed  segment.SignedHeader
	resendState
}

// listAssigned returns the witnesses, by their index in set plus 1, to which the follower at replicaIndex sends first.
func (s *pendingSegment) listAssigned(replicaIndex int) (assigned protocol.IndexSet) {
	senders, own := s.proposal.Senders, protocol.Index(replicaIndex+1)
	for index := range s.set.members {
		if senders == 0 || senders.Contains(own) && index%senders.Count() == senders.CountBelow(own) {
			assigned.Add(protocol.Index(index + 1))
		}
	}
	return assigned
}

func (s *pendingSegment) isAcknowledged() bool {
	return s.set != nil && s.acknowledgements.Count() >= s.set.quorum.AcknowledgementCount
}

func isWindowFull(segments []*pendingSegment) bool {
	size := 0
	for _, s := range segments {
		size += int(s.header.PlaintextSize)
	}
	return len(segments) >= maxWindowLength || size >= maxWindowSize
}

// listRecomputedSegments returns the pending segments whose headers this replica has computed from its own ledger.
func (w *writer) listRecomputedSegments() []*pendingSegment {
	if w.proposer == nil {
		return w.sent
	}
	return slices.Concat(w.sent, w.proposer.segments)
}

func (w *writer) handleAcknowledgement(from machine.Peer, acknowledgement *message.SegmentAcknowledgement) {
	lists := [3][]*pendingSegment{w.sent, w.queue}
	if w.proposer != nil {
		lists[2] = w.proposer.segments
	}
	isQuorumReached := false
	for _, list := range lists {
		for _, s := range list {
			if s.proposal == nil || s.digest != acknowledgement.HeaderDigest || !w.resolveSet(s) || s.isAcknowledged() {
				continue
			}
			if index := slices.Index(s.set.members, from.Operator.ID); index >= 0 {
				s.acknowledgements.Add(protocol.Index(index + 1))
				w.measureDelivery(s)
				isQuorumReached = isQuorumReached || s.isAcknowledged()
			}
		}
	}
	if isQuorumReached {
		w.updateState()
	}
}

func (w *writer) resolveSet(s *pendingSegment) (isResolved bool) {
	if s.set == nil && s.header.Start.Size <= w.GetView().GetSize() {
		s.set = w.findSet(s.header.Start.Size)
	}
	return s.set != nil
}

// readEntries returns the entries from startIndex on that precede endIndex and fit in maxBytes, but at least one. It
// omits released recovery data, which nobody needs, and which only some replicas keep.
func readEntries(view Ledger, startIndex, endIndex uint64, maxBytes int) (*log.Segment, error) {
	result, size := &log.Segment{Start: startIndex}, 0
	var encoded []byte
	for endIndex = min(endIndex, startIndex+log.MaxSegmentLength); result.GetEnd() < endIndex; {
		page, err := view.ReadSegment(result.GetEnd(), maxBytes-size+readSizeMargin)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries[:min(page.GetEnd(), endIndex)-page.Start] {
			if len(entry.RecoveryData) > 0 {
				if entry.RecoveryData, err = view.FindEncodedRecoveryData(result.GetEnd()); err != nil {
					return nil, err
				}
			}
			encoded = wire.Append(encoded[:0], &entry)
			if size += len(encoded); size > maxBytes && len(result.Entries) > 0 {
				return result, nil
			}
			result.Entries = append(result.Entries, entry)
		}
	}
	return result, nil
}

// encodeSegment encodes the result of readEntries, up to the last entry of set, and keeps the pieces in kept. It runs
// outside the loop.
func (c *Context) encodeSegment(
	view Ledger, set *witnessSet, startIndex, endIndex uint64, maxBytes int, kept protocol.IndexSet,
) (*segment.Encoded, error) {
	entries, err := readEntries(view, startIndex, min(endIndex, set.endIndex), maxBytes)
	if err != nil {
		return nil, err
	}
	size := readSizeMargin
	for index := range entries.Entries {
		size += entries.Entries[index].ComputeSize()
	}
	plaintext := wire.Append(make([]byte, 0, size), entries)
	if len(plaintext) > segment.MaxPlaintextSize {
		return nil, fmt.Errorf("the %d entries from ledger index %d have %d bytes, expected at most %d",
			len(entries.Entries), startIndex, len(plaintext), segment.MaxPlaintextSize)
	}
	start, err := view.ComputePrefixCheckpoint(startIndex)
	if err != nil {
		return nil, err
	}
	end, err := view.ComputePrefixCheckpoint(entries.GetEnd())
	if err != nil {
		return nil, err
	}
	header := segment.Header{ClusterID: c.Genesis.ClusterID, Term: view.GetTerm(), Start: segment.NewBoundary(start),
		End: segment.NewBoundary(end)}
	return c.SegmentKeys.EncodeForWitnesses(header, set.quorum, set.keys, plaintext, kept), nil
}
