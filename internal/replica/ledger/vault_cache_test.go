package ledger_test

import (
	"reflect"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestCachedVaultEqualsTheStoredOneInEveryView(t *testing.T) {
	f, owner := newClosingFixture(t, protocol.Version3), log.Owner{Tenant: ledgertest.Tenant, VaultID: "vault"}
	var views []*ledger.View
	var session *protocoltest.Session
	for step, change := range []func(){
		func() {},
		func() { f.IssueKey("other", group.Ed25519) },
		func() { f.CommitBody(f.newClosing("identity", false)) },
		func() { f.CommitBody(f.newClosing("identity", true)) },
		func() { session = f.OpenSession("vault", f.GetVault("vault").Curve) },
		func() { f.CommitIssue(session, session.IssueUnanimous(), nil) },
	} {
		change()
		// The latest view reads the entry of the previous step, and then each older one reads that of a newer one.
		views = append([]*ledger.View{f.GetView()}, views...)
		for _, view := range append(views, views[0]) {
			expected := protocoltest.Require(view.GetVault(protocoltest.Require(view.ComputeVaultHash(owner))))
			for range 2 {
				if actual := protocoltest.Require(view.GetOwnedVault(owner)); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("after step %d, the vault at size %d is %+v, expected %+v", step, view.Size, actual, expected)
				}
			}
		}
	}
	if protocoltest.Require(f.GetView().GetOwnedVault(log.Owner{Tenant: "other", VaultID: "vault"})).IsIssued() {
		t.Fatal("another tenant's vault with the same ID has a key")
	}
}
