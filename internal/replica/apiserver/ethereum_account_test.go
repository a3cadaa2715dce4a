package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestEthereumAccountNeedsAnOpenVault(t *testing.T) {
	s := startService(t)
	f, spendingKey := s.fixture, protocoltest.NewKey("spending").GetSigner()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, protocoltest.NewKey(ledgertest.Tenant).GetSigner(),
		spendingKey, nil))
	session := f.OpenTypedSession("v", protocol.KeyType{Curve: group.Secp256k1, Scheme: protocol.SchemeECDSA})
	key := session.IssueUnanimous()
	f.CommitIssue(session, key, nil)
	c := s.openClient(t, ledgertest.Tenant, client.Config{})
	protocoltest.Require(c.OpenEthereumAccount(t.Context(), "v", "m/0/1", spendingKey))

	f.CommitBody(ledgertest.NewClosingRequest(f.GetView(), key.PublicKey, ledgertest.Tenant, false, ledgertest.Now))
	_, err := c.OpenEthereumAccount(t.Context(), "v", "m/0/1", spendingKey)
	requireError(t, err, client.ErrConflict, `vault "v" is closing`)
}
