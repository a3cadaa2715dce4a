package validity_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestVerifiedCheckpointDoesNotVouchForAChangedOne(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	authority, signed := f.Genesis.GetAuthority(), f.SignCheckpoint()
	protocoltest.Require(validity.VerifyCheckpoint(authority, signed))
	for name, change := range map[string]func(*record.Checkpoint){
		"size":      func(c *record.Checkpoint) { c.Size++ },
		"root":      func(c *record.Checkpoint) { c.Root[0]++ },
		"signer":    func(c *record.Checkpoint) { c.Approvals[0].Signer++ },
		"signature": func(c *record.Checkpoint) { c.Approvals[0].Signature[0]++ },
		"count":     func(c *record.Checkpoint) { c.Approvals = append(c.Approvals, c.Approvals[0]) },
	} {
		changed := *signed
		changed.Approvals = slices.Clone(signed.Approvals)
		change(&changed)
		for range 2 {
			if getError(validity.VerifyCheckpoint(authority, &changed)) == nil {
				t.Errorf("a checkpoint with another %s was accepted", name)
			}
		}
	}
	replaced := *authority
	replaced.Referees = slices.Clone(authority.Referees)
	slices.Reverse(replaced.Referees)
	if getError(validity.VerifyCheckpoint(&replaced, signed)) == nil {
		t.Error("the checkpoint was accepted under other replica keys")
	}
}
