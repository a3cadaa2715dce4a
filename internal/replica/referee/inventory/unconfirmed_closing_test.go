package inventory_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestClosingThatReachedNoOperatorIsListed(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.silenceOperators(0, len(f.Operators))
	f.closeVault(publicKey)
	f.RestoreBackup(backup)
	f.Intercept = nil
	f.AcceptLoss()
	knownissue.Bug{Name: "closing-lost-unlisted"}.ExpectFailure(t, func() error {
		if f.getVaultState("vault") == ledger.VaultClosed || len(f.ListMissingKeys(f.Leader).Closings) > 0 {
			return nil
		}
		return errors.New("the vault is open, and its closing is not listed")
	})
}
