package headerlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A file is a sequence of frames. A frame holds the length and the CRC-32C of an encoded Entry as big-endian uint32
// values, and then that encoding. An Entry without headers is a deletion.
const (
	frameHeaderSize = 8
	formatVersion   = 1
	fileSuffix      = ".log"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Entry holds the headers that a member has seen in one session.
type Entry struct {
	Context protocol.Digest
	Headers []protocol.Header
}

// Transcode implements wire.Value.
func (e *Entry) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(e.Context[:])
	wire.List(c, &e.Headers, protocol.MaxCommitteeSize)
}

func formatFileName(sequence uint64) string { return fmt.Sprintf("%010d%s", sequence, fileSuffix) }

func parseFileName(name string) (sequence uint64, isLogFile bool) {
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 63)
	return sequence, err == nil && name == formatFileName(sequence)
}

func encodeFrame(entry *Entry) []byte {
	const maxEntryOverhead, maxHeaderSize = 40, 132
	frame := make([]byte, frameHeaderSize, frameHeaderSize+maxEntryOverhead+maxHeaderSize*len(entry.Headers))
	frame = wire.Append(frame, entry)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderSize:], castagnoliTable))
	return frame
}

// iterateEntries yields the entries of a file's valid frames, which alias content. A power loss can drop any unsynced
// sector, so it resumes at the next valid frame after invalid bytes.
func iterateEntries(content []byte) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for len(content) > frameHeaderSize {
			entry, size := parseFrame(content)
			if entry != nil && !yield(entry) {
				return
			}
			content = content[max(size, 1):]
		}
	}
}

// parseFrame returns nil and 0 unless content starts with a valid frame.
func parseFrame(content []byte) (entry *Entry, size int) {
	const maxPayloadSize = 1 << 16
	length := binary.BigEndian.Uint32(content)
	if length == 0 || length > maxPayloadSize || int(length) > len(content)-frameHeaderSize {
		return nil, 0
	}
	entry, payload := new(Entry), content[frameHeaderSize:][:length]
	if binary.BigEndian.Uint32(content[4:]) != crc32.Checksum(payload, castagnoliTable) ||
		wire.Decode(payload, entry) != nil {
		return nil, 0
	}
	return entry, frameHeaderSize + len(payload)
}
