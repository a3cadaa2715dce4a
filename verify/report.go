package verify

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// CheckpointReport describes a verified checkpoint.
type CheckpointReport struct {
	Size uint64 `json:"size"`
	// Root is the hexadecimal Merkle tree hash.
	Root    string   `json:"root"`
	Signers []string `json:"signers"`
	// IsCertified is false if one compromised replica could have made the file. That needs protocol version 1 or 2.
	IsCertified bool `json:"certified"`
}

func (c *Checker) verifyCheckpoint(checkpoint *record.Checkpoint) (*validity.Checkpoint, CheckpointReport, error) {
	verified, err := validity.VerifyCheckpoint(c.authority, checkpoint)
	if err != nil {
		return nil, CheckpointReport{}, fmt.Errorf("%w; check that the genesis is that of the file's cluster", err)
	}
	return verified, CheckpointReport{Size: checkpoint.Size, Root: checkpoint.Root.String(),
		Signers:     listSigners(c.authority.Referees, checkpoint.Approvals),
		IsCertified: len(checkpoint.Approvals) >= record.CertificationQuorum}, nil
}

// checkCertification accepts an uncertified checkpoint only if a release before protocol version 3 could have signed
// it.
func (c *Checker) checkCertification(checkpoint CheckpointReport, requiresCertification bool) error {
	mayBeOld := !requiresCertification && !c.genesis.ProtocolVersion.RequiresCertification() && c.authority.Number == 0
	if checkpoint.IsCertified || mayBeOld && c.allowsUncertified {
		return nil
	}
	if mayBeOld {
		return fmt.Errorf("the checkpoint is not certified: only %s signed it; export it again, or pass "+
			"--allow-uncertified for a file of an earlier release", strings.Join(checkpoint.Signers, " and "))
	}
	return fmt.Errorf("the checkpoint is not certified: %d signatures, expected at least %d from protocol version 3 on",
		len(checkpoint.Signers), record.CertificationQuorum)
}

func (r CheckpointReport) String() string {
	text := fmt.Sprintf("The checkpoint of %d entries with root %s is signed by %s.", r.Size, r.Root,
		strings.Join(r.Signers, ", "))
	if !r.IsCertified {
		text += " It is not certified, so the file is only as trustworthy as its signers; export it again."
	}
	return text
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
	// PrunedEntryCount counts the entries of which the file has only a stub, so that their proofs are not checked.
	PrunedEntryCount uint64 `json:"pruned_entry_count,omitempty"`
	// SignatureCount and ExportCount count authorizations.
	SignatureCount uint64 `json:"signature_count"`
	ExportCount    uint64 `json:"export_count"`
	// Events lists the export authorizations, the changes of spending keys and the recoveries, in ledger order.
	// Checker.WithSignatures adds signing authorizations.
	Events []*AuditEvent `json:"events"`
	// VaultChanges lists the closings, reopenings, redraws and restarts, in ledger order.
	VaultChanges []*AuditEvent `json:"vault_changes,omitempty"`
	// Changes lists what administrators did, and Verdicts the ejections, both in ledger order.
	Changes  []Change  `json:"changes"`
	Verdicts []Verdict `json:"verdicts"`

	requiresCertification bool

	// authority is that after the last entry.
	authority *protocol.Authority
}

// AuditEvent is client.AuditEvent.
type AuditEvent = auditlog.Event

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
			r.DisputedSessionCount, r.AbortedSessionCount, r.OpenSessionCount),
		fmt.Sprintf("Authorizations: %d to sign, %d to export.", r.SignatureCount, r.ExportCount)}
	if r.PrunedEntryCount > 0 {
		lines = append(lines, fmt.Sprintf("Not checked: the proofs and signatures in %s about superseded generations "+
			"and confirmations. `keyforge ledger export --archive` restores those.",
			protocol.FormatCount(r.PrunedEntryCount, "pruned entry", "pruned entries")))
	}
	for _, change := range r.Changes {
		lines = append(lines, fmt.Sprintf("Index %d (%s): %s.", change.LedgerIndex, change.Time, change.Description))
	}
	for _, event := range slices.Concat(r.Events, r.VaultChanges) {
		lines = append(lines, fmt.Sprintf("Index %d (%s): %s.", event.LedgerIndex, record.NewTimestamp(event.Time),
			event.Describe()))
	}
	for _, verdict := range r.Verdicts {
		lines = append(lines, fmt.Sprintf("Index %d (%s): %s", verdict.LedgerIndex, verdict.Time, verdict.Conviction))
	}
	return strings.Join(lines, "\n")
}
