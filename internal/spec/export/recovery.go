package export

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// recoveryLine follows the entries of a ledger file that was exported with recovery data. The key record at Index
// holds the digest of Recovery.
type recoveryLine struct {
	Index    uint64   `json:"index"`
	Recovery wire.Hex `json:"recovery"`
}

func formatEndLine(recoveryCount int) string {
	return fmt.Sprintf(`{"recovery_count":%d}`, recoveryCount)
}

// WriteLedgerWithRecoveryData is WriteLedger, followed by one line for each key of view that still has recovery data.
func WriteLedgerWithRecoveryData(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint) error {
	const pageSize = 256
	hasEndLine := view.HasVersion5Rules() // Checkers of earlier releases refuse that line, and the header's field.
	if err := writeEntries(output, view, checkpoint, hasEndLine); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, writeBufferSize)
	for start, recoveryCount := uint64(0), 0; ; {
		indices, err := view.ListRecoveryIndices(start, pageSize)
		if err != nil {
			return err
		}
		for _, index := range indices {
			encoded, err := view.FindEncodedRecovery(index)
			if encoded != nil && index < checkpoint.Size {
				err = json.NewEncoder(buffered).Encode(recoveryLine{index, encoded})
				recoveryCount++
			}
			start = index + 1
			if err != nil {
				return err
			}
		}
		if len(indices) < pageSize {
			if hasEndLine {
				fmt.Fprintln(buffered, formatEndLine(recoveryCount)) // Flush returns its error.
			}
			return buffered.Flush()
		}
	}
}

// ScanRecoveryData visits the recovery data that follows the entries, after checking it against view, the result of
// their replay. It requires that ReadEntry has returned io.EOF.
func (r *LedgerReader) ScanRecoveryData(
	view *ledger.View, visit func(issueIndex uint64, recovery *protocol.Recovery) error,
) error {
	for recoveryCount := 0; r.lines.Scan(); recoveryCount++ {
		lineNumber := r.nextIndex + 2 + uint64(recoveryCount)
		if r.hasRecoveryData && string(r.lines.Bytes()) == formatEndLine(recoveryCount) {
			if r.lines.Scan() {
				return fmt.Errorf("line %d follows the end of the recovery data", lineNumber+1)
			}
			return r.lines.Err()
		}
		index, recovery, err := parseRecoveryLine(view, r.lines.Bytes())
		if err != nil {
			return fmt.Errorf("line %d follows the last of the checkpoint's %d entries, and is not their recovery data: %w",
				lineNumber, r.Checkpoint.Size, err)
		}
		if err := visit(index, recovery); err != nil {
			return err
		}
	}
	if r.lines.Err() == nil && r.hasRecoveryData {
		return errors.New("the file is truncated: it ends before the end of its recovery data; export it again")
	}
	return r.lines.Err()
}

func parseRecoveryLine(view *ledger.View, text []byte) (issueIndex uint64, recovery *protocol.Recovery, err error) {
	var line recoveryLine
	if err := wire.DecodeJSON(text, &line); err != nil {
		return 0, nil, err
	}
	keyRecord, err := view.GetKeyRecord(line.Index)
	recovery = new(protocol.Recovery)
	if err == nil {
		err = wire.Decode(line.Recovery, recovery)
	}
	if err == nil && (keyRecord.Dispute == nil || keyRecord.Dispute.RecoveryDigest != recovery.ComputeDigest()) {
		err = fmt.Errorf("the key record at ledger index %d has another recovery digest", line.Index)
	}
	return line.Index, recovery, err
}
