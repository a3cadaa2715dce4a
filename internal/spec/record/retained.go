package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"golang.org/x/mod/sumdb/tlog"
)

// IsReinstated reports whether the ledger lists body among the rare records that operators copy, from protocol version
// 4. The result for a kind never changes, because the rows of stored ledgers depend on it.
func IsReinstated(body Body) bool {
	switch body := body.(type) {
	case *SignedAction, *Admit, *Convict, *ConvictSigner, *Enroll, *ExtendChain, *CancelEnrollment, *AdvanceEnrollment:
		return true
	case *RegisterEpoch:
		return body.Keys.Epoch == 1
	case *AdvanceClosing:
		return body.ClosesVault()
	}
	return false
}

// GetClosedKey returns the public key of the vault that body closes permanently, or nil.
func GetClosedKey(body Body) []byte {
	if advance, isAdvance := body.(*AdvanceClosing); isAdvance && advance.ClosesVault() {
		return advance.PublicKey
	}
	return nil
}

// ComputeEntryDigest identifies an encoded Record independently of its ledger index.
func ComputeEntryDigest(entry []byte) protocol.Digest { return protocol.Digest(tlog.RecordHash(entry)) }
