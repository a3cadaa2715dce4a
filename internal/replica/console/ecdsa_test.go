package console

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestSearchFindsAnECDSAKeyByEachOfItsAddresses(t *testing.T) {
	identity := protocoltest.NewKey("identity")
	cluster := ledgertest.NewCluster(8, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	cluster.Genesis.Tenants = []protocol.Party{{Name: ledgertest.Tenant, Key: identity.GetPublicKey()}}
	m := newMockSource()
	m.Fixture = ledgertest.NewFixture(cluster, kvtest.NewMemory())
	m.CommitBody(ledgertest.NewEnrollWithRecoveryKey(m.GetView(), ledgertest.Tenant, identity.GetSigner(),
		protocoltest.NewKey("spending").GetSigner(), nil, ledgertest.EncodeKey(protocoltest.NewKey("recovery").GetSigner())))
	keyType := protocol.KeyType{Curve: group.Secp256k1, Scheme: protocol.SchemeECDSA}
	session := m.OpenTypedSession("vault", keyType)
	keyRecord := session.IssueUnanimous()
	keyPath := formatKeyURL(m.CommitIssue(session, keyRecord, nil).Index)
	m.requirePage(t, keyPath, ">ecdsa<")

	for _, chain := range []address.Chain{address.Ethereum, address.Tron, address.BitcoinSegwit} {
		network := protocoltest.Require(address.ParseNetwork(chain, "mainnet"))
		text := protocoltest.Require(address.DeriveAddress(chain, network, keyType, keyRecord.PublicKey))
		response := httptest.NewRecorder()
		NewHandler(m, slog.Default(), time.Now).ServeHTTP(response,
			httptest.NewRequest(http.MethodGet, Path+"search?query="+text, nil))
		if location := response.Header().Get("Location"); location != keyPath {
			t.Errorf("the search for %s redirects to %q, expected %q", text, location, keyPath)
		}
	}
}
