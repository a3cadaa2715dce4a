package closing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// Every follower receives a valid reopening, and the leader acts as if it had not.
func TestLeaderCannotOmitAReopening(t *testing.T) {
	c := startClosing(t, time.Minute)
	reopening := ledgertest.NewClosingRequest(c.Leader.GetView(), c.key.Record.PublicKey, c.Genesis.Tenants[0].Name,
		true, c.ReadWallClock().Add(time.Minute))
	c.RequireSuccess(c.Leader.GetView().CheckCommand(ledger.NewCommand(c.ReadWallClock(), reopening)))
	c.Loop.Advance(time.Second)
	for _, follower := range c.Followers {
		follower.SubmitTenantRecord(reopening, func(uint64, error) {})
	}
	c.Loop.Advance(2 * closingDelay)
	knownissue.Bug{Name: "leader-omits-reopening"}.ExpectFailure(t, func() error {
		if c.getClosing().State == ledger.VaultClosed {
			return errors.New("the vault closed with the signatures of followers that had received its reopening")
		}
		return nil
	})
}
