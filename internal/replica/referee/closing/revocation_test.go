package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRevocationReopensAVaultBeforeTheNextStepIsDue(t *testing.T) {
	for name, restartsReplicas := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := startClosing(t, time.Minute)
			tenant := c.Genesis.Tenants[0]
			second := protocol.Party{Name: tenant.Name, Key: protocoltest.NewKey("second").GetPublicKey()}
			c.RequireSuccess(c.SubmitAction(&record.AddTenantKey{Party: second}))
			c.WaitUntil("the delay runs", time.Second, func() bool { return c.getClosing().NextStep == 1 })
			c.RequireSuccess(c.SubmitAction(&record.RevokeTenantKey{Party: tenant}))
			view := c.Leader.GetView()
			vault := protocoltest.Require(view.GetVault(c.key.Session.VaultHash))
			if vault.Closing.State != state.VaultClosing || view.GetVaultState(vault) != state.VaultOpen {
				t.Fatalf("the vault is stored as %s and shown as %s, expected closing and open", vault.Closing.State,
					view.GetVaultState(vault))
			}
			if restartsReplicas {
				for _, replica := range c.Replicas {
					c.RestartReplica(replica)
				}
				c.WaitForLeader()
			}
			c.waitForState(state.VaultOpen, time.Second)
			c.Loop.Advance(2 * closingDelay)
			c.waitForState(state.VaultOpen, 0)
		})
	}
}
