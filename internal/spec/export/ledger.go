package export

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// LedgerFormat identifies a ledger file: a line with a checkpoint, then one line per entry of that checkpoint.
const LedgerFormat = "keyforge-ledger/1"

const (
	entryPrefixFormat  = `{"index":%d,"entry":"`
	prunedPrefixFormat = `{"index":%d,"pruned":"`
	entrySuffix        = `"}`
	maxLineSize        = 2*record.MaxRecordSize + 64
	writeBufferSize    = 256 << 10
)

type ledgerHeader struct {
	Format     string            `json:"format"`
	Checkpoint record.Checkpoint `json:"checkpoint"`
	Authority  AuthorityChanges  `json:"authority,omitempty"`
	// HasRecoveryData announces recovery data, which then ends with a line that counts it.
	HasRecoveryData bool `json:"recovery_data,omitempty"`
	// PruneIndex is that of the source's last record.Prune. Two files have the same lines only if they agree on it.
	PruneIndex uint64 `json:"prune_index,omitempty"`
}

// WriteLedger streams the entries of checkpoint, which view must contain, in writes of at most 256 KiB.
func WriteLedger(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint) error {
	return view.ReadRowSnapshot(func(view *ledger.View) error { return writeEntries(output, view, checkpoint, false) })
}

func writeEntries(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint, hasRecoveryData bool) error {
	buffered := bufio.NewWriterSize(output, writeBufferSize)
	header := ledgerHeader{Format: LedgerFormat, Checkpoint: *checkpoint, Authority: ListAuthorityChanges(view),
		HasRecoveryData: hasRecoveryData}
	var err error
	if header.PruneIndex, err = view.GetLatestPruneIndex(); err != nil {
		return err
	}
	if err := json.NewEncoder(buffered).Encode(header); err != nil {
		return err
	}
	var line []byte
	for index := range checkpoint.Size {
		entry, err := view.GetEntryOrStub(index)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(log.ListProvingIndices(entry), func(list uint64) bool { return list >= checkpoint.Size }) {
			return refusal.New(refusal.NoQuorum, "entry %d was pruned before the export of %d entries began; repeat it", index,
				checkpoint.Size)
		}
		line = appendEntryLine(line[:0], index, entry)
		if _, err := buffered.Write(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func appendEntryLine(line []byte, index uint64, entry []byte) []byte {
	format := entryPrefixFormat
	if record.DecodePrunedEntry(entry) != nil {
		format = prunedPrefixFormat
	}
	return append(hex.AppendEncode(fmt.Appendf(line, format, index), entry), entrySuffix+"\n"...)
}

// LedgerReader reads a ledger file one entry at a time.
type LedgerReader struct {
	// Checkpoint and Authority are unverified.
	Checkpoint record.Checkpoint
	Authority  AuthorityChanges

	lines     *bufio.Scanner
	nextIndex uint64
	header    ledgerHeader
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
		header: header}, nil
}

// ReadEntry returns the next encoded record, which the caller owns, or io.EOF after the checkpoint's last entry.
// The record may be a record.PrunedEntry. ScanRecoveryData reads the rest of the file.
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
	isPruned := !hasPrefix
	if isPruned {
		digits, hasPrefix = bytes.CutPrefix(digits, fmt.Appendf(nil, prunedPrefixFormat, r.nextIndex))
	}
	digits, hasSuffix := bytes.CutSuffix(digits, []byte(entrySuffix))
	entry, err := hex.AppendDecode(nil, digits)
	if !hasPrefix || !hasSuffix || err != nil || hasUppercaseDigit(digits) ||
		isPruned != (record.DecodePrunedEntry(entry) != nil) {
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
