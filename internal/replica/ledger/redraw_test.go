package ledger_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) signRedraw(signer string, key *state.Session, nonce byte) *record.RequestRedraw {
	signingKey := protocoltest.NewKey(signer)
	request := &record.RequestRedraw{Generation: key.Generation, Nonce: [16]byte{nonce},
		PublicKey: protocoltest.Require(f.GetView().GetKeyRecord(key.CloseIndex)).PublicKey,
		TenantKey: signingKey.GetPublicKey()}
	request.Signature = signingKey.Sign(request.ComputeDigest(f.Genesis.ClusterID))
	return request
}

func TestOnlyTheOwnerCanRequestARedraw(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	key := f.commitUnsignedKey("vault")
	f.CommitBody(f.SignAction(&record.AddTenant{Party: protocol.Party{Name: "other",
		Key: protocoltest.NewKey("other").GetPublicKey()}}))
	f.requireRejection(t, f.signRedraw("other", key, 0), state.ErrInvalid)
	f.requireRejection(t, f.signRedraw(f.Genesis.Referees[0].Name, key, 0), state.ErrInvalid)
	changed := f.signRedraw(ledgertest.Tenant, key, 0)
	changed.Nonce[0]++
	f.requireRejection(t, changed, state.ErrInvalid)
	f.CommitBody(f.SignAction(&record.RevokeTenantKey{Party: f.Genesis.Tenants[0]}))
	f.requireRejection(t, f.signRedraw(ledgertest.Tenant, key, 0), state.ErrInvalid)
}

func TestOneSignatureGivesOneDraw(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(30, 7, 5))
	key := f.commitUnsignedKey("vault")
	first, second := f.signRedraw(ledgertest.Tenant, key, 1), f.signRedraw(ledgertest.Tenant, key, 2)
	f.CommitBody(first)
	failing := f.abortNextSession("vault")
	for range state.MaxRedrawAttemptCount - 1 {
		requireMembers(t, f.abortNextSession("vault"), failing)
	}
	f.requireRejection(t, first, state.ErrAlreadyApplied)
	repair := f.commitOpen("vault")
	requireMembers(t, repair.Members, key.Members)

	f.CommitBody(second)
	f.CommitBody(f.newUnsignedIssue(repair))
	drawn := f.commitUnsignedKey("vault").Members
	if slices.Equal(failing, key.Members) || slices.Equal(drawn, key.Members) || slices.Equal(drawn, failing) {
		t.Fatalf("the committees are %v, %v and %v, expected three different ones", key.Members, failing, drawn)
	}
	f.requireRejection(t, second, state.ErrAlreadyApplied)
	f.requireRejection(t, f.signRedraw(ledgertest.Tenant, key, 3), state.ErrAlreadyApplied)
	requireMembers(t, f.commitUnsignedKey("vault").Members, drawn)
}

func TestCommitteeRecordsNeedVersion3(t *testing.T) {
	f := newFixture(10, 7, 5)
	key := f.commitUnsignedKey("vault")
	f.requireRejection(t, f.signRedraw(ledgertest.Tenant, key, 0), state.ErrInvalid)
	f.requireRejection(t, f.newObservedTransition(0, record.AvailabilityOffline), state.ErrInvalid)
	f.requireRejection(t, f.SignAction(&record.ExemptKeys{IssueIndices: []uint64{key.CloseIndex}}), state.ErrInvalid)
}
