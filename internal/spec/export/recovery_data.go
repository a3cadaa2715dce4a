package export

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// recoveryDataLine follows the entries of a ledger file that was exported with recovery data. The key record at Index
// holds the digest of RecoveryData.
type recoveryDataLine struct {
	Index        uint64   `json:"index"`
	RecoveryData wire.Hex `json:"recovery"`
}

func formatEndLine(recoveryCount int) string {
	return fmt.Sprintf(`{"recovery_count":%d}`, recoveryCount)
}

// WriteLedgerWithRecoveryData is WriteLedger, followed by one line for each key that has recovery data at checkpoint.
// If the replica lacks some of that data, it writes the rest and returns a refusal.
func WriteLedgerWithRecoveryData(output io.Writer, view *ledger.View, checkpoint *record.Checkpoint) error {
	return view.ReadSnapshot(checkpoint.Size, func(view *ledger.View) error {
		if err := writeEntries(output, view, checkpoint, true); err != nil {
			return err
		}
		buffered, recoveryCount := bufio.NewWriterSize(output, writeBufferSize), 0
		if err := view.ScanRecoveryDataAt(checkpoint.Size, func(issueIndex uint64, encoded []byte) error {
			recoveryCount++
			return json.NewEncoder(buffered).Encode(recoveryDataLine{issueIndex, encoded})
		}); err != nil {
			return err
		}
		fmt.Fprintln(buffered, formatEndLine(recoveryCount)) // Flush returns its error.
		missing, err := view.ListMissingRecoveryData(0, 1)
		if err := cmp.Or(buffered.Flush(), err); err != nil || len(missing) == 0 {
			return err
		}
		return refusal.New(refusal.Rejected, "this replica lacks the recovery data of the key at ledger index %d, so the "+
			"export is incomplete; export from another replica, or reshare that key", missing[0])
	})
}

// CheckRecoveryData is ScanRecoveryData for a checker. It also refuses a file that announces recovery data, and omits
// any that its entries have not released.
func (r *LedgerReader) CheckRecoveryData(view *ledger.View) error {
	isPresent := make(map[uint64]bool)
	if err := r.ScanRecoveryData(view, func(issueIndex uint64, _ *protocol.RecoveryData) error {
		isPresent[issueIndex] = true
		return nil
	}); err != nil || !r.header.HasRecoveryData {
		return err
	}
	unreleased, err := view.ListMissingRecoveryData(0, len(isPresent)+1)
	for _, issueIndex := range unreleased {
		if !isPresent[issueIndex] {
			return fmt.Errorf("the file lacks the recovery data of the key at ledger index %d; export it again", issueIndex)
		}
	}
	return err
}

// ScanRecoveryData visits the recovery data that follows the entries, after checking it against view, the result of
// their replay. It requires that ReadEntry has returned io.EOF.
func (r *LedgerReader) ScanRecoveryData(
	view *ledger.View, visit func(issueIndex uint64, recoveryData *protocol.RecoveryData) error,
) error {
	for recoveryCount := 0; r.lines.Scan(); recoveryCount++ {
		lineNumber := r.nextIndex + 2 + uint64(recoveryCount)
		if r.header.HasRecoveryData && string(r.lines.Bytes()) == formatEndLine(recoveryCount) {
			if r.lines.Scan() {
				return fmt.Errorf("line %d follows the end of the recovery data", lineNumber+1)
			}
			return r.lines.Err()
		}
		index, recoveryData, err := parseRecoveryDataLine(view, r.lines.Bytes())
		if err != nil {
			return fmt.Errorf("line %d follows the last of the checkpoint's %d entries, and is not their recovery data: %w",
				lineNumber, r.Checkpoint.Size, err)
		}
		if err := visit(index, recoveryData); err != nil {
			return err
		}
	}
	if r.lines.Err() == nil && r.header.HasRecoveryData {
		return errors.New("the file is truncated: it ends before the end of its recovery data; export it again")
	}
	return r.lines.Err()
}

func parseRecoveryDataLine(
	view *ledger.View, text []byte,
) (issueIndex uint64, recoveryData *protocol.RecoveryData, err error) {
	var line recoveryDataLine
	if err := wire.DecodeJSON(text, &line); err != nil {
		return 0, nil, err
	}
	keyRecord, err := view.GetKeyRecord(line.Index)
	recoveryData = new(protocol.RecoveryData)
	if err == nil {
		err = wire.Decode(line.RecoveryData, recoveryData)
	}
	if err == nil && (keyRecord.Dispute == nil || keyRecord.Dispute.RecoveryDataDigest != recoveryData.ComputeDigest()) {
		err = fmt.Errorf("the key record at ledger index %d has another recovery digest", line.Index)
	}
	return line.Index, recoveryData, err
}
