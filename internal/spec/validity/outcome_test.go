package validity_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestBatchProofCoversEverySubsetOfEveryTree(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	for number := range 5 {
		log := ledgertest.CertifyView(f.GetView(), 3)
		f.OpenSession(fmt.Sprint(number), group.Ed25519)
		log = ledger.NewCertifiedLog(f.GetView(), log.CertifiedCheckpoint) // The view is ahead of the checkpoint.
		for subset := 1; subset < 1<<log.GetSize(); subset++ {
			var indices []uint64
			var entries [][]byte
			for index := range log.GetSize() {
				if subset>>index&1 == 1 {
					indices, entries = append(indices, index), append(entries, protocoltest.Require(f.GetView().GetEntry(index)))
				}
			}
			proof := protocoltest.Require(log.ProveBatchInclusion(indices))
			if err := log.GetSigned().VerifyBatchInclusion(indices, entries, proof); err != nil {
				t.Fatal(err)
			}
			entries[subset%len(entries)] = nil
			if log.GetSigned().VerifyBatchInclusion(indices, entries, proof) == nil {
				t.Fatalf("a changed entry among indices %v is accepted", indices)
			}
		}
	}
}

func TestOutcomeNeedsItsCertifiedRecordDescriptorAndRecoveryData(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	session, absent := f.OpenSession("vault", group.Ed25519), protocol.NewIndexRange(1)
	key, recoveryData := session.IssueDisputed(session.GetAllIndices()&^absent, absent)
	index := f.CommitIssue(session, key, recoveryData).Index
	log := ledgertest.CertifyView(f.GetView(), 3)
	encoded := wire.Encode(record.NewOutcomeClaim(protocoltest.Require(f.GetView().GetOutcome(session.OpenIndex)),
		protocoltest.Require(f.GetView().GetEntry(index))))
	verifyClaims := func(changes ...func(*record.OutcomeClaim)) error {
		var claims []*record.OutcomeClaim
		for _, change := range changes {
			claim := new(record.OutcomeClaim)
			change(protocoltest.Require(claim, wire.Decode(slices.Clone(encoded), claim)))
			claims = append(claims, claim)
		}
		proof := protocoltest.Require(log.ProveBatchInclusion([]uint64{index}))
		outcomes, err := validity.VerifyOutcomes(log.CertifiedCheckpoint, claims, proof, nil)
		if slices.Contains(outcomes, nil) {
			return errors.New("an outcome is nil")
		}
		return err
	}
	keepClaim, changeTime := func(*record.OutcomeClaim) {}, func(c *record.OutcomeClaim) { c.Entry[1] ^= 1 }
	if err := verifyClaims(keepClaim); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"another entry":              verifyClaims(changeTime),
		"a second entry at an index": verifyClaims(keepClaim, changeTime),
		"another index":              verifyClaims(func(c *record.OutcomeClaim) { c.Index-- }),
		"another generation":         verifyClaims(func(c *record.OutcomeClaim) { c.Descriptor.Generation++ }),
		"no descriptor":              verifyClaims(func(c *record.OutcomeClaim) { c.Descriptor = nil }),
		"no dealers": verifyClaims(func(c *record.OutcomeClaim) {
			c.Descriptor.Previous = new(protocol.PreviousGeneration)
		}),
		"other recovery data": verifyClaims(func(c *record.OutcomeClaim) { c.RecoveryData.Groups[0].Points[0]++ }),
		"unknown headers": verifyClaims(func(c *record.OutcomeClaim) {
			c.Omitted = new(record.OmittedHeaders)
		}),
	} {
		if err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestFalsePrefixRootProvesNoFork(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	older := ledgertest.CertifyView(f.GetView(), 3)
	f.OpenSession("vault", group.Ed25519)
	log := ledgertest.CertifyView(f.GetView(), 3)
	err := log.VerifyExtension(older.CertifiedCheckpoint, protocol.Digest{1},
		protocoltest.Require(log.ProveConsistency(older.GetSize())))
	if _, isFork := errors.AsType[*validity.ForkError](err); isFork || err == nil {
		t.Fatalf("the error is %v, expected one for an invalid proof", err)
	}
}
