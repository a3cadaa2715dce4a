package ledger_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func listEventIndices(t *testing.T, view *ledger.View, filter *auditlog.Filter, limit int) (indices []uint64) {
	t.Helper()
	for startIndex := uint64(0); startIndex < view.Size; {
		events, nextIndex, err := view.ListAuditEvents(filter, startIndex, limit)
		if err != nil || nextIndex <= startIndex || len(events) > limit {
			t.Fatalf("the page from %d has %d events, ends at %d and has error %v", startIndex, len(events), nextIndex, err)
		}
		for _, event := range events {
			indices = append(indices, event.LedgerIndex)
		}
		startIndex = nextIndex
	}
	return indices
}

func TestAuditListingIsCompleteBeforeDuringAndAfterTheBackfill(t *testing.T) {
	f, random := newSpendingFixture(t, protocol.Version3), rand.New(rand.NewPCG(1, 2))
	enrollmentIndex := f.CommitBody(f.newEnroll("identity", "credential", "")).Index
	var publicKeys [][]byte
	for _, vaultID := range []string{"a", "b"} {
		publicKeys = append(publicKeys, f.IssueKey(vaultID, group.Ed25519).Command.Body.(*record.Issue).Key.PublicKey)
	}
	var all, ofFirstKey, recent []uint64
	commitRequest := func() {
		keyIndex, age := random.IntN(2), time.Duration(random.IntN(4))*time.Second // Leaders' clocks differ.
		f.publicKey = publicKeys[keyIndex]
		index := f.CommitCommand(state.NewCommand(ledgertest.Now.Add(-age), f.newRequestBy("credential"))).Index
		all = append(all, index)
		if keyIndex == 0 {
			ofFirstKey = append(ofFirstKey, index)
		}
		if age <= time.Second {
			recent = append(recent, index)
		}
	}
	checkListings := func(recoveries ...uint64) {
		t.Helper()
		for filter, expected := range map[*auditlog.Filter][]uint64{
			{Tenant: ledgertest.Tenant}: all, {Tenant: "other", IncludesEnrollments: true}: nil,
			{Tenant: ledgertest.Tenant, Since: ledgertest.Now.Add(-time.Second)}: recent, {PublicKey: publicKeys[0]}: ofFirstKey,
			{PublicKey: publicKeys[0], Tenant: ledgertest.Tenant, IncludesEnrollments: true}: slices.Concat(
				[]uint64{enrollmentIndex}, ofFirstKey),
		} {
			expected = slices.Sorted(slices.Values(slices.Concat(expected, recoveries)))
			for _, limit := range []int{1, 7, 500} {
				if actual := listEventIndices(t, f.GetView(), filter, limit); !slices.Equal(actual, expected) {
					t.Fatalf("%+v with limit %d lists %v, expected %v", filter, limit, actual, expected)
				}
			}
		}
	}
	for range 400 {
		commitRequest()
	}
	checkListings()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	for range 5 {
		checkListings()
		commitRequest()
		if err := f.Reload(); err != nil {
			t.Fatal(err)
		}
	}
	recoveryIndex := f.CommitBody(f.SignAction(&record.RecoverReferee{RestartTerm: 5, Size: f.GetView().Size})).Index
	commitRequest()
	checkListings(recoveryIndex)

	// A listing reads no entry of another key.
	batch := f.Store.NewBatch()
	for _, index := range all {
		if !slices.Contains(ofFirstKey, index) {
			batch.Delete(binary.BigEndian.AppendUint64([]byte{ledger.KeyPrefix, 'z'}, index))
		}
	}
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
	if count := len(listEventIndices(t, f.GetView(), &auditlog.Filter{PublicKey: publicKeys[0]}, 500)); count !=
		len(ofFirstKey)+1 {
		t.Errorf("the listing has %d events, expected %d", count, len(ofFirstKey)+1)
	}
}

func TestRepeatedRequestNeedsTheSameMessageAndAValidRecord(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version4)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	first := f.newRequestBy("credential")
	index := f.CommitBody(first).Index
	repeatRequest := func(signer string, delay time.Duration, messageDigest protocol.Digest) (uint64, error) {
		authorization := first.Authorization
		authorization.Expiry, authorization.MessageDigest = authorization.Expiry+uint64(delay.Milliseconds()), messageDigest
		return f.GetView().FindRepeatedRequest(state.NewCommand(ledgertest.Now.Add(delay), protocoltest.Require(
			f.GetView().PlanSpendingRequest(ledgertest.Tenant,
				ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner(signer), authorization)))))
	}
	requireRefusal := func(signer string, delay time.Duration, messageDigest protocol.Digest, expectedText string) {
		t.Helper()
		if _, err := repeatRequest(signer, delay, messageDigest); !errors.Is(err, state.ErrInvalid) ||
			!strings.Contains(err.Error(), expectedText) {
			t.Errorf("the error is %v, expected %q", err, expectedText)
		}
	}
	if found, err := repeatRequest("credential", time.Second, protocol.Digest{}); found != index {
		t.Errorf("the repeat has ledger index %d and error %v, expected %d", found, err, index)
	}
	requireRefusal("credential", 0, protocol.Digest{1}, "for another message")
	requireRefusal("credential", 2*time.Minute, protocol.Digest{}, "authorization that expired")
	requireRefusal("foreign", 0, protocol.Digest{}, "not the current spending key")
	f.CommitBody(ledgertest.NewLink(f.GetView(), ledgertest.Tenant, deriveSigner("next")))
	requireRefusal("credential", 0, protocol.Digest{}, "not the current spending key")
	requireRefusal("next", 0, protocol.Digest{}, "has been replaced")
}

func TestRefusalOfAWrongClockSaysWhichWayItIsWrong(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version4)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	f.requireRejected(f.newRequest(deriveSigner("credential"), time.Hour), "clock of the host that signed it may be fast")
	f.requireRejected(f.newRequest(deriveSigner("credential"), -time.Hour), "clock of the host that signed it may be slow")
}

func TestAuditListingHasVaultChangesBeforeDuringAndAfterTheirBackfill(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version5)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	var expected []string
	commitEvent := func(kind auditlog.Kind, body record.Body) {
		expected = append(expected, fmt.Sprint(f.CommitBody(body).Index, kind, " ", ledgertest.Tenant))
	}
	commitClosing := func() {
		closing := f.newClosing("identity", false)
		closing.Approval = ledgertest.SignDigest(ledgertest.GetRecoveryKey(ledgertest.Tenant),
			closing.ComputeDigest(f.Genesis.ClusterID))
		commitEvent(auditlog.KindClosing, closing)
	}
	checkListings := func() {
		t.Helper()
		for _, filter := range []auditlog.Filter{{Tenant: ledgertest.Tenant}, {PublicKey: f.publicKey}, {Tenant: "other"}} {
			for _, filter.IncludesVaultChanges = range []bool{false, true} {
				var actual []string
				for _, index := range listEventIndices(t, f.GetView(), &filter, 7) {
					event := protocoltest.Require(f.GetView().DescribeEntry(index, protocoltest.Require(f.GetView().GetRecord(index))))
					actual = append(actual, fmt.Sprint(index, event.Kind, " ", event.Tenant))
				}
				isSelected := filter.IncludesVaultChanges && filter.Tenant != "other"
				if isSelected && !slices.Equal(actual, expected) || !isSelected && len(actual) > 0 {
					t.Fatalf("%+v lists %v; all events are %v", filter, actual, expected)
				}
			}
		}
	}
	for range 150 {
		commitClosing()
		commitEvent(auditlog.KindReopening, f.newClosing("identity", true))
	}
	checkListings()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	requireEqual(t, "the reload error", f.Reload(), nil)
	requireEqual(t, "indexed entries after the selection", f.GetView().VaultChangeIndexSize, 128)
	checkListings()

	redraw := &record.RequestRedraw{PublicKey: f.publicKey, TenantKey: newIdentityParty("identity").Key}
	digest := redraw.ComputeDigest(f.Genesis.ClusterID)
	redraw.Signature = protocoltest.NewKey("identity").Sign(digest)
	redraw.Approval = ledgertest.SignDigest(deriveSigner("credential"), digest)
	commitEvent(auditlog.KindRedraw, redraw)
	commitClosing()
	commitEvent(auditlog.KindClosed, f.advanceToLastStep())
	requireEqual(t, "indexed entries at the end", f.GetView().VaultChangeIndexSize, f.GetView().Size)
	checkListings()
}

func TestAuditListingShowsTheRecoveryThatCancelsAClosing(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	closing := f.newClosing("identity", false)
	closing.Approval = ledgertest.SignDigest(ledgertest.GetRecoveryKey(ledgertest.Tenant),
		closing.ComputeDigest(f.Genesis.ClusterID))
	closingIndex := f.CommitBody(closing).Index
	recoveryIndex := f.CommitAction(ledgertest.NewRecovery(f.GetView(), 1<<30, false)).Index
	requireEqual(t, "running closings", len(protocoltest.Require(f.GetView().ListPendingClosings())), 0)
	for _, filter := range []auditlog.Filter{{Tenant: ledgertest.Tenant}, {PublicKey: f.publicKey}} {
		requireEqual(t, "events without vault changes", len(listEventIndices(t, f.GetView(), &filter, 7)), 0)
		filter.IncludesVaultChanges = true
		events, _, err := f.GetView().ListAuditEvents(&filter, 0, 7)
		if err != nil || len(events) != 2 || events[0].LedgerIndex != closingIndex ||
			events[1].LedgerIndex != recoveryIndex || events[1].Kind != auditlog.KindRestart || !filter.MatchesEvent(events[1]) {
			t.Errorf("%+v lists %v with error %v, expected the closing and the restart", filter, events, err)
		}
	}
}
