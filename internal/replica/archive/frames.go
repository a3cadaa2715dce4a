package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A file is a magic string and a sequence of frames. A frame is a 4-byte big-endian length, the payload, and the
// SHA-256 hash of the previous frame's hash followed by the payload.
const (
	// pagesMagic precedes a header frame and one frame per page. An empty frame ends a backup file.
	pagesMagic = "keyforge ledger archive\n"
	// snapshotMagic, which has the same length, starts the backup files of earlier releases.
	snapshotMagic = "keyforge referee backup\n"
	lengthSize    = 4
	maxFrameSize  = 32 << 20
	formatVersion = 1
)

// ErrDamaged is wrapped by the errors about a truncated or modified backup.
var ErrDamaged = errors.New("the backup is damaged")

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, arguments...))
}

// frameChain is the state of one file after its last complete frame.
type frameChain struct {
	hash      [sha256.Size]byte
	byteCount int64
	// key is nil if the file's pages are plaintext.
	key *Key
}

func (c frameChain) addPayload(payload []byte) frameChain {
	hasher := sha256.New()
	hasher.Write(c.hash[:])
	hasher.Write(payload)
	hasher.Sum(c.hash[:0])
	c.byteCount += int64(lengthSize + len(payload) + sha256.Size)
	return c
}

func (c *frameChain) appendFrame(destination, payload []byte) []byte {
	*c = c.addPayload(payload)
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(payload)))
	return append(append(destination, payload...), c.hash[:]...)
}

func (c *frameChain) appendPage(destination []byte, page *Page) []byte {
	return c.appendFrame(destination, c.key.encryptPage(wire.Encode(page)))
}

// decodePage returns the page in the payload of a frame.
func (c *frameChain) decodePage(payload []byte, expectedStart uint64) (*Page, error) {
	page := new(Page)
	encoded, err := c.key.decryptPage(payload)
	if err == nil {
		err = wire.Decode(encoded, page)
	}
	if err != nil {
		return nil, newDamageError("the page at ledger index %d: %v", expectedStart, err)
	}
	if page.Start != expectedStart {
		return nil, newDamageError("a page starts at ledger index %d, expected %d", page.Start, expectedStart)
	}
	return page, nil
}

// readFrame returns io.EOF if input ends before the frame.
func (c *frameChain) readFrame(input io.Reader) ([]byte, error) {
	var prefix [lengthSize]byte
	if _, err := io.ReadFull(input, prefix[:]); errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, c.describeReadError(err)
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > maxFrameSize {
		return nil, newDamageError("the frame at byte %d has %d bytes, the limit is %d", c.byteCount, length, maxFrameSize)
	}
	frame := make([]byte, length+sha256.Size)
	if _, err := io.ReadFull(input, frame); err != nil {
		return nil, c.describeReadError(err)
	}
	next := c.addPayload(frame[:length])
	if !bytes.Equal(frame[length:], next.hash[:]) {
		return nil, newDamageError("the frame at byte %d does not match its hash", c.byteCount)
	}
	*c = next
	return frame[:length], nil
}

// readRequiredFrame is readFrame for an input that must not end here.
func (c *frameChain) readRequiredFrame(input io.Reader) ([]byte, error) {
	payload, err := c.readFrame(input)
	if errors.Is(err, io.EOF) {
		return nil, c.describeReadError(err)
	}
	return payload, err
}

// describeReadError counts an unreadable block as damage too, so that the part before it restores.
func (c *frameChain) describeReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newDamageError("it is truncated in the frame at byte %d", c.byteCount)
	}
	return newDamageError("the frame at byte %d is unreadable: %v", c.byteCount, err)
}

// fileHeader is the first frame of a file.
type fileHeader struct{ genesisDigest protocol.Digest }

func (h *fileHeader) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(h.genesisDigest[:])
}

// pagesHeader is the first frame after pagesMagic. Earlier releases cannot decode one with a keyID.
type pagesHeader struct {
	fileHeader
	// keyID is zero if the pages are plaintext.
	keyID keyID
}

func (h *pagesHeader) Transcode(c *wire.Codec) {
	h.fileHeader.Transcode(c)
	if c.HasSuffix(h.keyID != keyID{}) {
		c.Fixed(h.keyID[:])
	}
}

func (h *fileHeader) checkGenesis(genesis *protocol.Genesis) error {
	if expected := genesis.ComputeDigest(); h.genesisDigest != expected {
		return fmt.Errorf("the backup belongs to genesis %s, expected %s; check both paths", h.genesisDigest, expected)
	}
	return nil
}

// encodeFileStart returns the bytes that precede the first page of a file.
func encodeFileStart(genesis *protocol.Genesis, key *Key) (frameChain, []byte) {
	frames := frameChain{byteCount: int64(len(pagesMagic)), key: key}
	header := &pagesHeader{fileHeader: fileHeader{genesis.ComputeDigest()}}
	if key != nil {
		header.keyID = key.id
	}
	encoded := frames.appendFrame([]byte(pagesMagic), wire.Encode(header))
	return frames, encoded
}

// readMagic returns "" if input is shorter than a magic string.
func readMagic(input io.Reader) (string, error) {
	magic := make([]byte, len(pagesMagic))
	_, err := io.ReadFull(input, magic)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "", nil
	}
	return string(magic), err
}

// readFileHeader reads the frame that follows pagesMagic.
func readFileHeader(input io.Reader, genesis *protocol.Genesis, key *Key) (frameChain, error) {
	frames := frameChain{byteCount: int64(len(pagesMagic))}
	payload, err := frames.readRequiredFrame(input)
	if err != nil {
		return frames, err
	}
	var header pagesHeader
	if err := wire.Decode(payload, &header); err != nil {
		return frames, fmt.Errorf("the backup is from a newer release: %w", err)
	}
	switch err := header.checkGenesis(genesis); {
	case err != nil || header.keyID == keyID{}:
		return frames, err
	case key == nil:
		return frames, ErrEncrypted
	case key.id != header.keyID:
		return frames, fmt.Errorf("the backup is encrypted with key %x, expected %x; check the replica's key file",
			header.keyID, key.id)
	}
	frames.key = key
	return frames, nil
}
