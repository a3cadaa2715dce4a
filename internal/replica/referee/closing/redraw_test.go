package closing_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestRefusedRedrawOfAClosedVaultAddsNoRecord(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.waitForState(state.VaultClosed, 2*closingDelay)
	tenant := c.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: c.key.Record.PublicKey, TenantKey: tenant.Key}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(c.Genesis.ClusterID))
	var result error
	c.Leader.RedrawKey(request, func(err error) { result = err })
	c.WaitUntil("the redraw is refused", 5*time.Second, func() bool { return result != nil })
	c.RequireRefusal(result, refusal.Rejected)
	view := c.Leader.GetView()
	redrawState := protocoltest.Require(view.GetRedrawState(protocoltest.Require(view.GetVault(c.key.Session.VaultHash))))
	if redrawState != state.RedrawNone || !strings.Contains(result.Error(), "was closed") {
		t.Fatalf("the redraw state is %d after %q, expected none for a closed vault", redrawState, result)
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "other"), 5*time.Second))
}
