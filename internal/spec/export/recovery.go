package export

import (
	"bufio"
	"encoding/json"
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

// WriteRecoveryData appends to a ledger file one line for each key of view that still has recovery data.
func WriteRecoveryData(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint) error {
	const pageSize = 256
	buffered := bufio.NewWriterSize(output, writeBufferSize)
	for start := uint64(0); ; {
		indices, err := view.ListRecoveryIndices(start, pageSize)
		if err != nil {
			return err
		}
		for _, index := range indices {
			encoded, err := view.FindEncodedRecovery(index)
			if encoded != nil && index < checkpoint.Size {
				err = json.NewEncoder(buffered).Encode(recoveryLine{index, encoded})
			}
			start = index + 1
			if err != nil {
				return err
			}
		}
		if len(indices) < pageSize {
			return buffered.Flush()
		}
	}
}

// ScanRecoveryData visits the recovery data that follows the entries, after checking it against view, the result of
// their replay. It requires that ReadEntry has returned io.EOF.
func (r *LedgerReader) ScanRecoveryData(
	view *ledger.View, visit func(issueIndex uint64, recovery *protocol.Recovery) error,
) error {
	for lineNumber := r.nextIndex + 2; r.lines.Scan(); lineNumber++ {
		index, recovery, err := parseRecoveryLine(view, r.lines.Bytes())
		if err != nil {
			return fmt.Errorf("line %d follows the last of the checkpoint's %d entries, and is not their recovery data: %w",
				lineNumber, r.Checkpoint.Size, err)
		}
		if err := visit(index, recovery); err != nil {
			return err
		}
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
