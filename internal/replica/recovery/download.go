package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// maxDownloadCount leaves room at a witness for repeated requests.
	maxDownloadCount = message.MaxPendingReadCount / 4
	// The Reader fetches segments ahead of the ledger within both limits, so that round trips overlap.
	maxPrefetchCount = 64
	maxPrefetchBytes = 32 << 20
	// maxPieceOverhead bounds the bytes of an encoded segment.Piece beside its Data.
	maxPieceOverhead = 1 << 10
)

// download is the transfer of one piece from one witness.
type download struct {
	segment  *storedSegment
	location uint64
	encoded  []byte
	// retryTime is when the request of the next chunk is repeated. retryDelay doubles with each repetition.
	retryTime, retryDelay time.Duration
	// isOverdue is set from the first repetition on. Another holder is then asked too.
	isOverdue bool
}

func (s *storedSegment) needsPieces() bool {
	return !s.isDiscarded && !s.isDecoding && s.entries == nil && s.decodingErr == nil
}

// countAvailablePieces returns the number of pieces that have arrived, or that a connected witness may still return.
func (s *storedSegment) countAvailablePieces() int {
	count := len(s.pieces)
	for _, h := range s.holders {
		if !h.isSpent && h.witness.isConnected {
			count++
		}
	}
	return count
}

func (s *storedSegment) isDecodable() bool {
	return !s.needsPieces() || s.countAvailablePieces() >= int(s.header.DataPieceCount)
}

func (w *witness) findDownload(location uint64) *download {
	if index := slices.IndexFunc(w.downloads, func(d *download) bool { return d.location == location }); index >= 0 {
		return w.downloads[index]
	}
	return nil
}

func (r *Reader) prefetchSegments(later []*storedSegment) {
	byteCount := 0
	for _, s := range later[:min(len(later), maxPrefetchCount)] {
		if byteCount += int(s.header.PlaintextSize); byteCount > maxPrefetchBytes {
			return
		}
		if s.isDecodable() {
			r.fetchSegment(s, maxDownloadCount/2) // The other half is for the segments that the next entry needs.
		}
	}
}

// fetchSegment keeps as many timely downloads running as s lacks pieces. It prefers reliable and idle witnesses, and
// asks none that has downloadLimit downloads.
func (r *Reader) fetchSegment(s *storedSegment, downloadLimit int) {
	if !s.needsPieces() {
		return
	}
	missingCount := int(s.header.DataPieceCount) - len(s.pieces)
	var idle []holder
	for _, h := range s.holders {
		switch d := h.witness.findDownload(h.location); {
		case d != nil && d.segment == s && !d.isOverdue:
			missingCount--
		case d == nil && !h.isSpent && h.witness.isConnected && len(h.witness.downloads) < downloadLimit:
			idle = append(idle, h)
		}
	}
	if missingCount <= 0 {
		return
	}
	slices.SortStableFunc(idle, func(a, b holder) int {
		return cmp.Or(cmp.Compare(a.witness.failureCount, b.witness.failureCount),
			cmp.Compare(len(a.witness.downloads), len(b.witness.downloads)))
	})
	for _, h := range idle[:min(len(idle), missingCount)] {
		d := &download{segment: s, location: h.location, retryDelay: retryInterval}
		h.witness.downloads = append(h.witness.downloads, d)
		r.requestChunk(h.witness, d)
	}
}

func (r *Reader) requestChunk(w *witness, d *download) {
	d.retryTime = r.options.Loop.Now() + d.retryDelay
	r.options.Sender.Send(w.key, &message.PieceRequest{Location: d.location, Offset: uint32(len(d.encoded))})
}

// retryDownloads also drops those that have become unnecessary.
func (r *Reader) retryDownloads(w *witness) {
	w.downloads = slices.DeleteFunc(w.downloads, func(d *download) bool { return !d.segment.needsPieces() })
	for _, d := range w.downloads {
		if r.options.Loop.Now() >= d.retryTime {
			d.isOverdue, d.retryDelay = true, eventloop.ComputeBackoff(d.retryDelay, 0, gracePeriod)
			w.failureCount++
			r.requestChunk(w, d)
		}
	}
}

func (r *Reader) handlePieceChunk(w *witness, chunk *message.PieceChunk) {
	d := w.findDownload(chunk.Location)
	if d == nil || int(chunk.Offset) != len(d.encoded) {
		return
	}
	s := d.segment
	d.encoded = append(d.encoded, chunk.Data...)
	if len(d.encoded) < int(chunk.TotalSize) && len(chunk.Data) == message.PieceChunkSize &&
		int(chunk.TotalSize) <= s.header.GetPieceSize()+maxPieceOverhead {
		r.recordProgress()
		r.requestChunk(w, d)
		return
	}
	w.downloads = slices.DeleteFunc(w.downloads, func(other *download) bool { return other == d })
	s.findHolder(w).isSpent = true
	piece := new(segment.Piece)
	// Each piece has one witness, so the valid pieces of distinct holders are distinct.
	if wire.Decode(d.encoded, piece) != nil || piece.WitnessKey != w.key || s.header.VerifyPiece(piece) != nil {
		w.failureCount++
		return
	}
	if s.needsPieces() {
		r.recordProgress()
		if s.pieces = append(s.pieces, piece); len(s.pieces) == int(s.header.DataPieceCount) {
			r.decodeSegment(s)
		}
	}
}

func (r *Reader) decodeSegment(s *storedSegment) {
	pieces := s.pieces
	s.isDecoding, s.pieces = true, nil
	var entries []log.Entry
	var err error
	r.options.Loop.Offload(func() { entries, err = decodeEntries(r.options.Keys, &s.header, pieces) }, func() {
		s.isDecoding, s.entries, s.decodingErr = false, entries, err
		r.scheduleStep()
	})
}

func decodeEntries(keys *segment.Keys, header *segment.Header, pieces []*segment.Piece) ([]log.Entry, error) {
	plaintext, err := keys.Decode(header, pieces)
	if err != nil {
		return nil, err
	}
	var decoded log.Segment
	if err := wire.Decode(plaintext, &decoded); err != nil {
		return nil, err
	}
	if decoded.Start != header.Start.Size || decoded.GetEnd() != header.End.Size {
		return nil, fmt.Errorf("its entries span the sizes %d to %d", decoded.Start, decoded.GetEnd())
	}
	return decoded.Entries, nil
}
