package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"golang.org/x/mod/sumdb/tlog"
)

// IsRetained reports whether the ledger lists body among the rare records that operators copy, from protocol version
// 4. The result for a kind never changes, because the rows of stored ledgers depend on it.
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
