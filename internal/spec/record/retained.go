package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"golang.org/x/mod/sumdb/tlog"
)

// IsCopiedByOperators reports whether body is among the rare records that every operator enforces or reports itself.
// After an enrollment or its activation, operators return the credential links that a last resort has lost.
func IsCopiedByOperators(body Body) bool {
	switch body.(type) {
	case *SignedAction, *Admit, Conviction, *Enroll, *ExtendChain, *AdvanceEnrollment, *Backup:
		return true
	}
	return false
}

// IsRetained reports whether the ledger lists body among the records that operators copied in protocol versions 4
// and 5. The result for a kind never changes, because the rows of stored ledgers depend on it.
func IsRetained(body Body) bool {
	switch body := body.(type) {
	case *SignedAction, *Admit, Conviction, *Enroll, *ExtendChain, *CancelEnrollment, *AdvanceEnrollment:
		return true
	case *RegisterEpoch:
		return body.Keys.Epoch == 1
	case *AdvanceClosing:
		return body.ClosesVault()
	}
	return false
}

// ComputeEntryDigest identifies an encoded Record independently of its ledger index.
func ComputeEntryDigest(entry []byte) protocol.Digest { return protocol.Digest(tlog.RecordHash(entry)) }
