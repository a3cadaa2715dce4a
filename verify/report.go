package verify

import (
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/validity"
)

// CheckpointReport describes a verified checkpoint.
type CheckpointReport struct {
	Size uint64 `json:"size"`
	// Root is the hexadecimal Merkle tree hash.
	Root    string   `json:"root"`
	Signers []string `json:"signers"`
}

func (c *Checker) verifyCheckpoint(checkpoint *record.Checkpoint) (*validity.Checkpoint, CheckpointReport, error) {
	verified, err := validity.VerifyCheckpoint(c.authority, checkpoint)
	if err != nil {
		return nil, CheckpointReport{}, fmt.Errorf("%w; check that the genesis is that of the file's cluster", err)
	}
	return verified, CheckpointReport{Size: checkpoint.Size, Root: checkpoint.Root.String(),
		Signers: listSigners(c.authority.Referees, checkpoint.Approvals)}, nil
}

func (r CheckpointReport) String() string {
	return fmt.Sprintf("The checkpoint of %d entries with root %s is signed by %s.", r.Size, r.Root,
		strings.Join(r.Signers, ", "))
}

// LedgerReport describes a verified ledger.
type LedgerReport struct {
	Checkpoint            CheckpointReport `json:"checkpoint"`
	KeyCount              uint64           `json:"key_count"`
	ReshareCount          uint64           `json:"reshare_count"`
	UnanimousSessionCount uint64           `json:"unanimous_session_count"`
	DisputedSessionCount  uint64           `json:"disputed_session_count"`
	AbortedSessionCount   uint64           `json:"aborted_session_count"`
	OpenSessionCount      uint64           `json:"open_session_count"`
	// Changes lists what administrators did, and Verdicts the ejections, both in ledger order.
	Changes  []Change  `json:"changes"`
	Verdicts []Verdict `json:"verdicts"`

	// authority is that after the last entry.
	authority *protocol.Authority
}

// Change is an admission or another action of the administrators.
type Change struct {
	LedgerIndex uint64 `json:"ledger_index"`
	Time        string `json:"time"`
	Description string `json:"description"`
}

// Verdict is a conviction that the ledger records.
type Verdict struct {
	LedgerIndex uint64 `json:"ledger_index"`
	Time        string `json:"time"`
	Conviction
}

func (r *LedgerReport) String() string {
	lines := []string{r.Checkpoint.String(),
		fmt.Sprintf("Keys: %d. Reshares: %d. Verdicts: %d.", r.KeyCount, r.ReshareCount, len(r.Verdicts)),
		fmt.Sprintf("Sessions: %d unanimous, %d disputed, %d aborted, %d open.", r.UnanimousSessionCount,
			r.DisputedSessionCount, r.AbortedSessionCount, r.OpenSessionCount)}
	for _, change := range r.Changes {
		lines = append(lines, fmt.Sprintf("Index %d (%s): %s.", change.LedgerIndex, change.Time, change.Description))
	}
	for _, verdict := range r.Verdicts {
		lines = append(lines, fmt.Sprintf("Index %d (%s): %s", verdict.LedgerIndex, verdict.Time, verdict.Conviction))
	}
	return strings.Join(lines, "\n")
}
