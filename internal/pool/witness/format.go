package witness

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A log file is a sequence of frames, of which the first holds a fileHeader. A frame starts with four big-endian
// uint32 values: the payload's length, the file's synced size when the frame was written, the payload's CRC-32C, and
// the CRC-32C of the frame's location and those three. The payload is a kind from logRecordKinds and its value.
const (
	frameHeaderSize = 16
	formatVersion   = 1
	logFileSuffix   = ".log"
	// watermarkFileName holds one frame with a watermark, padded to watermarkFileSize. That is one sector, so a power
	// loss leaves either the old or the new content.
	watermarkFileName = "watermark"
	watermarkFileSize = 512
	// maxFileHeaderSize bounds the frame of a fileHeader.
	maxFileHeaderSize = 1024
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

var logRecordKinds = wire.NewUnion(map[uint8]wire.Value{
	1: (*fileHeader)(nil),
	2: (*storeState)(nil),
	3: (*storedPiece)(nil),
	4: (*watermark)(nil),
})

// location is a log file's sequence number, from 1, in the upper 32 bits, and an offset in the lower ones.
type location uint64

func newLocation(sequence uint32, offset int64) location {
	return location(sequence)<<32 | location(offset)
}

func (l location) getSequence() uint32 { return uint32(l >> 32) }
func (l location) getOffset() int64    { return int64(l & math.MaxUint32) }

func getLogFileName(sequence uint32) string { return fmt.Sprintf("%010d%s", sequence, logFileSuffix) }

func parseLogFileName(name string) (sequence uint32, isLogFile bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, logFileSuffix), 10, 32)
	return uint32(number), err == nil && number > 0 && name == getLogFileName(uint32(number))
}

// owner identifies the operator and the cluster of a store.
type owner struct {
	clusterID  protocol.ClusterID
	signingKey signature.PublicKey
}

func (o *owner) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(o.clusterID[:])
	c.Fixed(o.signingKey[:])
}

// progress holds the values that never decrease.
type progress struct {
	term uint64
	// head is the largest end of a piece of term, or zero.
	head segment.Boundary
	// lastPosition is the largest term and end of any piece.
	lastPosition segment.Position
}

func (p *progress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.term)
	p.head.Transcode(c)
	p.lastPosition.Transcode(c)
}

// mergeProgress raises each value to that of other.
func (p *progress) mergeProgress(other progress) {
	if other.term > p.term || other.term == p.term && other.head.Size > p.head.Size {
		p.term, p.head = other.term, other.head
	}
	p.lastPosition = getLaterPosition(p.lastPosition, other.lastPosition)
}

func getSegmentProgress(header *segment.Header) progress {
	return progress{header.Term, header.End, segment.Position{Term: header.Term, Index: header.End.Size}}
}

func getLaterPosition(a, b segment.Position) segment.Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// anchor is a certified checkpoint that the ledger of term had reached after the store was created or last damaged.
// Any piece that the witness has acknowledged and the store lacks ends at or before it.
type anchor struct {
	term       uint64
	checkpoint record.Checkpoint
}

func (a *anchor) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.term)
	a.checkpoint.Transcode(c)
}

// storeState is logged when it changes other than through a piece.
type storeState struct {
	progress
	// anchor is nil while the store has no first position.
	anchor *anchor
}

func (s *storeState) Transcode(c *wire.Codec) {
	s.progress.Transcode(c)
	wire.Optional(c, &s.anchor)
}

// fileHeader summarizes all earlier files.
type fileHeader struct {
	owner owner
	state storeState
	// previousSize is the size of the previous file, and previousMaxEnd the largest End.Size in it.
	previousSize, previousMaxEnd uint64
}

func (h *fileHeader) Transcode(c *wire.Codec) {
	h.owner.Transcode(c)
	h.state.Transcode(c)
	wire.Uint(c, &h.previousSize)
	wire.Uint(c, &h.previousMaxEnd)
}

type storedPiece struct {
	header segment.SignedHeader
	piece  segment.Piece
	// worker is the one that has sent the piece, or zero. It is not stored.
	worker signature.PublicKey
}

func (p *storedPiece) Transcode(c *wire.Codec) {
	p.header.Transcode(c)
	p.piece.Transcode(c)
}

// watermark is overwritten after each sync of the log, and is not synced itself. It tells the damage of synced frames
// from a torn tail, and is a second copy of the progress.
type watermark struct {
	owner     owner
	syncedEnd location
	progress  progress
}

func (w *watermark) Transcode(c *wire.Codec) {
	w.owner.Transcode(c)
	wire.Uint(c, &w.syncedEnd)
	w.progress.Transcode(c)
}

// appendFrame appends value to buffer, which will be written at start, the synced end of its file.
func appendFrame(buffer []byte, start location, value wire.Value) []byte {
	offset := len(buffer)
	buffer = append(append(buffer, make([]byte, frameHeaderSize)...), logRecordKinds.GetKind(value))
	buffer = wire.Append(buffer, value)
	header, payload := buffer[offset:offset+frameHeaderSize], buffer[offset+frameHeaderSize:]
	binary.BigEndian.PutUint32(header, uint32(len(payload)))
	binary.BigEndian.PutUint32(header[4:], uint32(start.getOffset()))
	binary.BigEndian.PutUint32(header[8:], crc32.Checksum(payload, castagnoliTable))
	binary.BigEndian.PutUint32(header[12:], computeHeaderChecksum(header, start+location(offset)))
	return buffer
}

func computeHeaderChecksum(header []byte, at location) uint32 {
	var input [20]byte
	binary.BigEndian.PutUint64(input[:], uint64(at))
	copy(input[8:], header)
	return crc32.Checksum(input[:], castagnoliTable)
}

// parseFrameSize returns the size of the frame whose header starts data, or 0 if that header is invalid.
func parseFrameSize(data []byte, at location) int64 {
	if len(data) < frameHeaderSize {
		return 0
	}
	length := int64(binary.BigEndian.Uint32(data))
	if length == 0 || length > 2*segment.MaxPieceSize ||
		binary.BigEndian.Uint32(data[12:]) != computeHeaderChecksum(data, at) {
		return 0
	}
	return frameHeaderSize + length
}

// frame is a decoded frame, whose value aliases the parsed data.
type frame struct {
	start, end location
	syncedSize int64
	value      wire.Value
}

// parseFrame returns the frame that starts data, which was read at a location.
func parseFrame(data []byte, at location) (parsed frame, isValid bool) {
	size := parseFrameSize(data, at)
	if size == 0 || size > int64(len(data)) {
		return frame{}, false
	}
	payload := data[frameHeaderSize:size]
	value, isKnown := logRecordKinds.NewValue(payload[0])
	if !isKnown || binary.BigEndian.Uint32(data[8:]) != crc32.Checksum(payload, castagnoliTable) ||
		wire.Decode(payload[1:], value) != nil {
		return frame{}, false
	}
	return frame{at, at + location(size), int64(binary.BigEndian.Uint32(data[4:])), value}, true
}

// iterateFrames yields the valid frames of data, which was read at start. It skips invalid bytes.
func iterateFrames(data []byte, start location) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for offset := 0; offset < len(data); {
			parsed, isValid := parseFrame(data[offset:], start+location(offset))
			if !isValid {
				offset++
				continue
			}
			if !yield(parsed) {
				return
			}
			offset = int(parsed.end - start)
		}
	}
}
