package validity_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestProofWithAPartialHashIsRefused(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	claim := protocoltest.Require(ledgertest.CertifyView(f.GetView(), 3).ProveEntry(1))
	protocoltest.Require(validity.VerifyCertified[record.Body](f.Genesis, claim, 3))
	claim.Proof = append(claim.Proof, 0)
	if _, err := validity.VerifyCertified[record.Body](f.Genesis, claim, 3); err == nil {
		t.Fatal("a proof with a trailing byte is accepted")
	}
}
