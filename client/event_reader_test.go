package client

import (
	"errors"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newEventLedger returns a certified ledger with the keys of vaults a and b, and their events.
func newEventLedger() (*validity.CertifiedCheckpoint, []*keyforgev1.VaultEvent) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	var events []*keyforgev1.VaultEvent
	for _, vaultID := range []string{"a", "b"} {
		salt := ledgertest.DeriveSalt(vaultID)
		events = append(events, &keyforgev1.VaultEvent{Cursor: f.IssueKey(vaultID, group.Ed25519).Index, VaultId: vaultID,
			VaultSalt: salt[:]})
	}
	view := f.GetView()
	for _, event := range events {
		event.Proof = &keyforgev1.ProvedEntry{Entry: protocoltest.Require(view.GetEntry(event.GetCursor())),
			InclusionProof: protocoltest.Require(view.ProvePrefixInclusion(view.Size, event.GetCursor()))}
	}
	return protocoltest.Require(validity.VerifyCertifiedCheckpoint(protocol.NewAuthorityTracker(f.Genesis),
		ledgertest.CertifyView(view, record.CertificationQuorum).GetSigned(), record.CertificationQuorum)), events
}

func TestOneReplicaCannotAlterAnEvent(t *testing.T) {
	type eventList = []*keyforgev1.VaultEvent
	for name, forge := range map[string]func(eventList) eventList{
		"honest":     func(e eventList) eventList { return e },
		"omission":   func(e eventList) eventList { return e[1:] },
		"order":      func(e eventList) eventList { return eventList{e[1], e[0]} },
		"vault ID":   func(e eventList) eventList { e[0].VaultId, e[0].VaultSalt = "b", e[1].GetVaultSalt(); return e },
		"generation": func(e eventList) eventList { e[1].Generation++; return e },
	} {
		checkpoint, listed := newEventLedger()
		cursors := []uint64{listed[0].GetCursor(), listed[1].GetCursor()}
		events, err := newEventReader(nil, 0).verifyEvents(t.Context(), cursors,
			&keyforgev1.ListEventsResponse{Tenant: ledgertest.Tenant, Events: forge(listed)}, checkpoint)
		if name == "honest" && (err != nil || events[1].VaultID != "b" || events[1].Kind != EventIssued) ||
			name != "honest" && !errors.Is(err, ErrVerification) {
			t.Errorf("%s: the events are %v, with error %v", name, events, err)
		}
	}
}

func TestEventOfAKeyNamesItsOwnVault(t *testing.T) {
	c, tenantSalt := new(Client), protocol.Digest{1}
	c.chains = new(chainStore)
	c.chains.chains.Store(new([]*TrustedChain))
	c.agreedTenantSalt.Store(&tenantSalt)
	reader := newEventReader(c, 0)
	reader.publicKeys.Add("a", Hex("key a"))
	reader.publicKeys.Add("b", Hex("key b"))
	opened := &record.SpendingRequest{Opening: &protocol.PinOpening{Salt: protocol.DerivePinSalt(tenantSalt, "a")}}
	for _, body := range []record.Body{opened, new(record.RequestClosing)} {
		if err := reader.verifyKeyVault(t.Context(), body, []byte("key a"), "a"); err != nil {
			t.Error(err)
		}
		if err := reader.verifyKeyVault(t.Context(), body, []byte("key a"), "b"); !errors.Is(err, ErrVerification) {
			t.Errorf("the error for another vault's ID is %v", err)
		}
	}
}

func TestOneReplicaCannotHideAnEventOrStallTheListing(t *testing.T) {
	checkpoint, listed := newEventLedger()
	first, second, size := listed[0].GetCursor(), listed[1].GetCursor(), checkpoint.GetSize()
	verifyPage := func(nextCursor uint64, cursors ...uint64) (*eventPage, error) {
		response := &keyforgev1.ListEventsResponse{NextCursor: nextCursor}
		for _, cursor := range cursors {
			response.Events = append(response.Events, &keyforgev1.VaultEvent{Cursor: cursor})
		}
		return cursorQuery{after: 1, pageSize: 8}.verifyCursors(response, first+1, checkpoint)
	}
	for name, err := range map[string]error{
		"before the pinned size": getError(verifyPage(first - 1)), "beyond the checkpoint": getError(verifyPage(size)),
		"repetition": getError(verifyPage(second, first, first)), "event after the end": getError(verifyPage(first, second)),
		"event before the start": getError(verifyPage(second, 1)),
	} {
		if !errors.Is(err, ErrVerification) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
	honest := protocoltest.Require(verifyPage(second, first, second))
	for name, forged := range map[string]*eventPage{
		"omission":     protocoltest.Require(verifyPage(second, second)),
		"addition":     protocoltest.Require(verifyPage(second, first, first+1, second)),
		"other branch": protocoltest.Require(verifyPage(record.Branch{ID: 1}.NewCursor(second))),
	} {
		if joinEventPages(honest, forged) != nil || joinEventPages(forged, honest) != nil {
			t.Errorf("%s: the pages were joined", name)
		}
	}
	joined := joinEventPages(honest, protocoltest.Require(verifyPage(first, first)))
	if joined.nextCursor != first || !slices.Equal(joined.cursors, []uint64{first}) {
		t.Errorf("the page with a lagging replica is %+v", joined)
	}
}
