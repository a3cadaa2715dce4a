package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/verify"
)

// Exporter produces the files for the outside checker. client.Client implements it.
type Exporter interface {
	ExportEvidence(ctx context.Context, ledgerIndex uint64) ([]byte, error)
	ExportLedger(ctx context.Context, output io.Writer) error
}

// CheckEvidence returns one message for each verdict whose exported evidence does not prove it.
func CheckEvidence(
	ctx context.Context, exporter Exporter, checker *verify.Checker, verdicts []client.Verdict,
) (violations []string) {
	for _, verdict := range verdicts {
		var conviction *verify.Conviction
		file, err := exporter.ExportEvidence(ctx, verdict.LedgerIndex)
		if err == nil {
			conviction, err = checker.VerifyEvidence(bytes.NewReader(file))
		}
		if err == nil && !isConvictionOf(verdict, conviction) {
			err = fmt.Errorf("it proves something else: %s", conviction)
		}
		if err != nil {
			violations = append(violations, fmt.Sprintf("the evidence against %s at ledger index %d is invalid: %v",
				verdict.Operator, verdict.LedgerIndex, err))
		}
	}
	return violations
}

func isConvictionOf(verdict client.Verdict, conviction *verify.Conviction) bool {
	return conviction.Operator == verdict.Operator && conviction.Offense == verdict.Offense &&
		conviction.SessionID == verdict.SessionID
}

// CheckLedger replays the exported ledger in the outside checker, and returns one message for each
// key or verdict that clients received and the ledger lacks.
func CheckLedger(
	ctx context.Context, exporter Exporter, checker *verify.Checker, keys []*client.Key, verdicts []client.Verdict,
) []string {
	violations, err := compareLedger(ctx, exporter, checker, keys, verdicts)
	if err != nil {
		return []string{"the exported ledger does not verify: " + err.Error()}
	}
	return violations
}

func compareLedger(
	ctx context.Context, exporter Exporter, checker *verify.Checker, keys []*client.Key, verdicts []client.Verdict,
) ([]string, error) {
	file, err := os.CreateTemp("", "keyforge-ledger-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := errors.Join(os.Remove(file.Name()), exporter.ExportLedger(ctx, file)); err != nil {
		return nil, err
	}
	rewindFile := func() io.Reader { return io.NewSectionReader(file, 0, 1<<62) }
	replayed, err := checker.VerifyLedger(ctx, rewindFile(), "")
	if err != nil {
		return nil, err
	}
	missingKeys, err := findMissingKeys(rewindFile(), keys)
	if err != nil {
		return nil, err
	}
	var violations violationList
	for _, key := range missingKeys {
		violations.addViolation("the ledger lacks the key of vault %s at index %d", key.VaultID, key.LedgerIndex)
	}
	// The ledger may have grown since the clients read it.
	for index, verdict := range verdicts {
		if index >= len(replayed.Verdicts) || replayed.Verdicts[index].LedgerIndex != verdict.LedgerIndex ||
			!isConvictionOf(verdict, &replayed.Verdicts[index].Conviction) {
			violations.addViolation("verdict %d of the ledger is not the one against %s at index %d", index+1, verdict.Operator,
				verdict.LedgerIndex)
		}
	}
	return violations.listSorted(), nil
}

// findMissingKeys returns the keys that differ from the exported entry at their ledger index.
func findMissingKeys(input io.Reader, keys []*client.Key) (map[uint64]*client.Key, error) {
	missing := make(map[uint64]*client.Key, len(keys))
	for _, key := range keys {
		missing[key.LedgerIndex] = key
	}
	reader, err := export.NewLedgerReader(input)
	for index := uint64(0); err == nil; index++ {
		var entry []byte
		if entry, err = reader.ReadEntry(); err == nil && missing[index] != nil && isEntryOf(missing[index], entry) {
			delete(missing, index)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return missing, nil
}

func isEntryOf(key *client.Key, entry []byte) bool {
	var decoded record.Record
	if wire.Decode(entry, &decoded) != nil {
		return false
	}
	issue, isIssue := decoded.Body.(*record.Issue)
	return isIssue && issue.SessionID.String() == key.SessionID && bytes.Equal(issue.Key.PublicKey, key.PublicKey) &&
		slices.Equal(issue.Key.GetQualified().ListIndices(), key.Qualified)
}
