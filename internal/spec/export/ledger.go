package export

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// LedgerFormat identifies a ledger file: a line with a checkpoint, then one line per entry of that checkpoint.
const LedgerFormat = "keyforge-ledger/1"

const (
	entryPrefixFormat = `{"index":%d,"entry":"`
	entrySuffix       = `"}`
	maxLineSize       = 2*record.MaxRecordSize + 64
	writeBufferSize   = 256 << 10
)

type ledgerHeader struct {
	Format     string            `json:"format"`
	Checkpoint record.Checkpoint `json:"checkpoint"`
	Authority  AuthorityChanges  `json:"authority,omitempty"`
	// HasRecoveryData announces recovery data, which then ends with a line that counts it.
	HasRecoveryData bool `json:"recovery_data,omitempty"`
}

// WriteLedger streams the entries of checkpoint, which view must contain, in writes of at most 256 KiB.
func WriteLedger(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint) error {
	return writeEntries(output, view, checkpoint, false)
}

func writeEntries(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint, hasRecoveryData bool) error {
	buffered := bufio.NewWriterSize(output, writeBufferSize)
	header := ledgerHeader{Format: LedgerFormat, Checkpoint: *checkpoint, Authority: ListAuthorityChanges(view),
		HasRecoveryData: hasRecoveryData}
	if err := json.NewEncoder(buffered).Encode(header); err != nil {
		return err
	}
	var line []byte
	for index := range checkpoint.Size {
		entry, err := view.GetEntry(index)
		if err != nil {
			return err
		}
		line = append(hex.AppendEncode(fmt.Appendf(line[:0], entryPrefixFormat, index), entry), entrySuffix+"\n"...)
		if _, err := buffered.Write(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// LedgerReader reads a ledger file one entry at a time.
type LedgerReader struct {
	// Checkpoint and Authority are unverified.
	Checkpoint record.Checkpoint
	Authority  AuthorityChanges

	lines           *bufio.Scanner
	nextIndex       uint64
	hasRecoveryData bool
}

// NewLedgerReader reads the first line of a ledger file.
func NewLedgerReader(input io.Reader) (*LedgerReader, error) {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, maxLineSize), maxLineSize)
	if !lines.Scan() && errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line 1 exceeds the limit of %d bytes for format %s", maxLineSize, LedgerFormat)
	}
	var header ledgerHeader
	if err := errors.Join(lines.Err(), decodeStrictJSON(lines.Bytes(), LedgerFormat, &header)); err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	return &LedgerReader{Checkpoint: header.Checkpoint, Authority: header.Authority, lines: lines,
		hasRecoveryData: header.HasRecoveryData}, nil
}

// ReadEntry returns the next encoded record, which the caller owns, or io.EOF after the checkpoint's last entry.
// ScanRecoveryData reads the rest of the file.
func (r *LedgerReader) ReadEntry() ([]byte, error) {
	if r.nextIndex == r.Checkpoint.Size {
		return nil, io.EOF
	}
	hasLine, lineNumber := r.lines.Scan(), r.nextIndex+2
	switch {
	case r.lines.Err() != nil:
		return nil, fmt.Errorf("line %d (the limit is %d bytes): %w", lineNumber, maxLineSize, r.lines.Err())
	case !hasLine:
		return nil, fmt.Errorf("the file is truncated: it has %d of the checkpoint's %d entries; export it again",
			r.nextIndex, r.Checkpoint.Size)
	}
	prefix := fmt.Appendf(nil, entryPrefixFormat, r.nextIndex)
	digits, hasPrefix := bytes.CutPrefix(r.lines.Bytes(), prefix)
	digits, hasSuffix := bytes.CutSuffix(digits, []byte(entrySuffix))
	entry, err := hex.AppendDecode(nil, digits)
	if !hasPrefix || !hasSuffix || err != nil || hasUppercaseDigit(digits) {
		return nil, fmt.Errorf("line %d is not of the form %s<lowercase hex>%s", lineNumber, prefix, entrySuffix)
	}
	r.nextIndex++
	return entry, nil
}

func hasUppercaseDigit(digits []byte) bool {
	for digit := byte('A'); digit <= 'F'; digit++ {
		if bytes.IndexByte(digits, digit) >= 0 {
			return true
		}
	}
	return false
}
