package export

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// RestorePrunedEntries copies a ledger file, and replaces each pruned entry by the original that findEntry returns.
// findEntry is called for every ledger index from 1 on, in order. It returns nil or a pruned entry if it has no
// original. The result is the number of entries that remain pruned.
func RestorePrunedEntries(
	output io.Writer, input io.Reader, findEntry func(index uint64) ([]byte, error),
) (prunedCount uint64, _ error) {
	reader, err := NewLedgerReader(input)
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriterSize(output, writeBufferSize)
	if err := json.NewEncoder(buffered).Encode(reader.header); err != nil {
		return 0, err
	}
	var line []byte
	for index := range reader.Checkpoint.Size {
		entry, err := reader.ReadEntry()
		var original []byte
		if err == nil && index > 0 {
			original, err = findEntry(index)
		}
		if err != nil {
			return 0, err
		}
		switch pruned := record.DecodePrunedEntry(entry); {
		case pruned == nil:
		case original == nil || record.DecodePrunedEntry(original) != nil:
			prunedCount++
		case tlog.RecordHash(original) != tlog.Hash(pruned.LeafHash):
			return 0, fmt.Errorf("the archive has another entry at ledger index %d, so it is of another branch", index)
		default:
			entry = original
		}
		line = appendEntryLine(line[:0], index, entry)
		if _, err := buffered.Write(line); err != nil {
			return 0, err
		}
	}
	for reader.lines.Scan() { // The recovery data.
		if _, err := buffered.Write(append(bytes.Clone(reader.lines.Bytes()), '\n')); err != nil {
			return 0, err
		}
	}
	return prunedCount, errors.Join(reader.lines.Err(), buffered.Flush())
}
