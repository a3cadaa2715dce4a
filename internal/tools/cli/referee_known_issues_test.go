package cli

import (
	"errors"
	"fmt"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestIntactRecoveryAcceptsNoNewLossAfterAnEarlierRecoveryAtVersion4(t *testing.T) {
	const ledgerSize = 50
	missing := &keyforgev1.ListMissingKeysResponse{Keys: []*keyforgev1.MissingKey{{LedgerIndex: ledgerSize}}}
	isRefused := func(version protocol.Version) bool { return findProvenSize(missing, version, 0) > ledgerSize }
	if !isRefused(protocol.Version4) {
		t.Fatal("version 4 accepts the loss without an earlier recovery")
	}
	if missing.LatestRestartTerm = 1; !isRefused(protocol.Version5) {
		t.Fatal("version 5 accepts the loss after an earlier recovery")
	}
	knownissue.Bug{Name: "intact-recovery-loses-keys-silently"}.ExpectFailure(t, func() error {
		if !isRefused(protocol.Version4) {
			return errors.New("--accept-loss accepts disks that lack a key of the current branch")
		}
		return nil
	})
}

// Both keys were committed, but too few holders of the second one respond.
func TestRecoveryKeepsALoggedKeyThatOperatorsCannotConfirm(t *testing.T) {
	entries := []*keyforgev1.UnappliedEntry{{LedgerIndex: 10, PublicKey: "a"}, {LedgerIndex: 11, PublicKey: "b"}}
	missing := &keyforgev1.ListMissingKeysResponse{Keys: []*keyforgev1.MissingKey{{PublicKey: "a", LedgerIndex: 10}}}
	confirmedCount := len(selectConfirmedEntries(entries, missing))
	if confirmedCount == 0 {
		t.Fatal("the listed key is not confirmed")
	}
	knownissue.Bug{Name: "unconfirmed-logged-key-is-lost"}.ExpectFailure(t, func() error {
		if confirmedCount < len(entries) {
			return fmt.Errorf("the recovery keeps %d of the log's %d keys", confirmedCount, len(entries))
		}
		return nil
	})
}
