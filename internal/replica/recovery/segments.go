package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// storedSegment is a segment that at least one witness lists.
type storedSegment struct {
	header segment.Header
	// authorityNumber is that of the latest authority whose replicas have signed header.
	authorityNumber uint32
	// signedDigests identifies the verified copies of the signed header, which differ in their second signer.
	signedDigests []protocol.Digest
	holders       []holder

	// isNeeded is set once the next entry has waited for pieces that connected witnesses can return.
	isNeeded   bool
	pieces     []*segment.Piece
	isDecoding bool
	// entries or decodingErr is set once the pieces are decoded.
	entries     []log.Entry
	decodingErr error
	// matchedSize is the size up to which the segment is known to equal the ledger, or 0.
	matchedSize uint64
	// isDiscarded is set once the ledger contains or contradicts the segment.
	isDiscarded bool
}

// holder is a witness that lists a segment.
type holder struct {
	witness  *witness
	location uint64
	// isSpent is set once the witness has returned a piece, valid or not.
	isSpent bool
}

func (s *storedSegment) String() string {
	return fmt.Sprintf("segment of term %d from ledger index %d to %d", s.header.Term, s.header.Start.Size,
		s.header.End.Size-1)
}

func (s *storedSegment) findHolder(w *witness) *holder {
	if index := slices.IndexFunc(s.holders, func(h holder) bool { return h.witness == w }); index >= 0 {
		return &s.holders[index]
	}
	return nil
}

// getEntries returns those from ledger index startSize to endSize - 1 of a decoded segment.
func (s *storedSegment) getEntries(startSize, endSize uint64) []log.Entry {
	return s.entries[startSize-s.header.Start.Size : endSize-s.header.Start.Size]
}

// segmentIndex holds the listed segments that end beyond the ledger. Only signed headers enter it, so no witness can
// inflate it.
type segmentIndex struct {
	byHeader map[segment.Header]*storedSegment
	// ordered is in ascending order of the start if isSorted is set.
	ordered  []*storedSegment
	isSorted bool
}

func computeSignedDigest(signed *segment.SignedHeader) protocol.Digest {
	return protocol.ComputeDigest("listed-segment-header", wire.Encode(signed))
}

// isVerified reports whether the signatures of w's copy of a header can add nothing to those of other copies.
func (x *segmentIndex) isVerified(signed *segment.SignedHeader, w *witness, latest *protocol.Authority) bool {
	s := x.byHeader[signed.Header]
	return s != nil && (s.authorityNumber == latest.Number || s.findHolder(w) != nil ||
		slices.Contains(s.signedDigests, computeSignedDigest(signed)))
}

// addHolder reports whether w had not listed the header before. signer is nil if isVerified has returned true.
func (x *segmentIndex) addHolder(listed *message.ListedHeader, w *witness, signer *protocol.Authority) bool {
	s := x.byHeader[listed.Header.Header]
	if s == nil {
		s = &storedSegment{header: listed.Header.Header}
		x.byHeader[s.header], x.ordered, x.isSorted = s, append(x.ordered, s), false
	}
	if existing := s.findHolder(w); existing != nil {
		existing.location = listed.Location
		return false
	}
	if signer != nil {
		s.authorityNumber = max(s.authorityNumber, signer.Number)
		if digest := computeSignedDigest(&listed.Header); !slices.Contains(s.signedDigests, digest) {
			s.signedDigests = append(s.signedDigests, digest)
		}
	}
	s.holders = append(s.holders, holder{witness: w, location: listed.Location})
	return true
}

// splitAt drops the segments that end before index. It returns those that contain index, and those that start later.
func (x *segmentIndex) splitAt(index uint64) (current, later []*storedSegment) {
	if !x.isSorted {
		slices.SortStableFunc(x.ordered, func(a, b *storedSegment) int {
			return cmp.Compare(a.header.Start.Size, b.header.Start.Size)
		})
		x.isSorted = true
	}
	startedCount := 0
	for ; startedCount < len(x.ordered) && x.ordered[startedCount].header.Start.Size <= index; startedCount++ {
		if s := x.ordered[startedCount]; s.header.End.Size > index {
			current = append(current, s)
		} else {
			s.isDiscarded = true
			delete(x.byHeader, s.header)
		}
	}
	droppedCount := startedCount - len(current)
	clear(x.ordered[:droppedCount])
	x.ordered = x.ordered[droppedCount:]
	copy(x.ordered, current)
	return current, x.ordered[len(current):]
}
