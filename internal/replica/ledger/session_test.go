package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestOneVaultHasOneKey(t *testing.T) {
	f := newFixture(8, 4, 3)
	first := f.NewOpenCommand("vault", group.Secp256k1)
	f.requireRejection(t, first.Body, state.ErrInvalid) // No owner.
	aborted := f.CommitCommand(first).Session
	f.requireCommandRejection(t, first, state.ErrSessionOpen)
	f.requireCommandRejection(t, f.NewOpenCommand("vault", group.Ed25519), state.ErrCurveConflict)
	f.CommitBody(&record.Abort{SessionID: aborted.ID})
	f.requireRejection(t, f.newUnsignedIssue(aborted), state.ErrSessionClosed)
	f.requireCommandRejection(t, first, state.ErrStale)

	second := f.NewOpenCommand("vault", group.Ed25519)
	issued := f.IssueKey("vault", group.Ed25519).Session
	requireEqual(t, "attempt", issued.Attempt, 1)
	f.requireRejection(t, &record.Abort{SessionID: issued.ID}, state.ErrSessionClosed)
	f.requireCommandRejection(t, second, state.ErrAlreadyIssued)
	f.requireCommandRejection(t, first, state.ErrCurveConflict)
	f.requireRejection(t, &record.Abort{}, state.ErrUnknownTarget)
	f.requireRejection(t, &record.Genesis{}, state.ErrInvalid)
	f.requireCommandRejection(t, f.NewOpenCommand("other", 9), state.ErrInvalid)
	f.requireCommandRejection(t, f.NewOpenCommand(" padded", group.Ed25519), state.ErrInvalid)
	f.requireCommandRejection(t, f.NewOpenCommand(strings.Repeat("x", protocol.MaxVaultIDSize+1), group.Ed25519),
		state.ErrInvalid)
	rebound := f.NewOpenCommand("other", group.Ed25519)
	rebound.Owner.VaultID = "vault"
	f.requireCommandRejection(t, rebound, state.ErrDuplicate)

	view := f.GetView()
	key := protocoltest.Require(view.GetKey(protocoltest.Require(view.FindVault(*first.Owner)).GetCurrentGeneration()))
	requireEqual(t, "verification error",
		protocoltest.Require(protocol.NewSession(key.Descriptor)).VerifyKeyRecord(key.Record, f.Genesis.VRFKey), nil)
	requireEqual(t, "owner", protocoltest.Require(view.FindVaultByPublicKey(key.Record.PublicKey)).Owner, *first.Owner)
	requireEqual(t, "ErrNotFound from FindVault",
		isNotFound(view.FindVault(log.Owner{Tenant: "tenant-2", VaultID: "vault"})), true)
	requireEqual(t, "counters", view.Counters, state.Counters{Keys: 1, UnanimousSessions: 1, AbortedSessions: 1,
		StoredBytes: view.Counters.StoredBytes})
}

func TestIssueChecksTheQualifiedSet(t *testing.T) {
	f := newFixture(8, 4, 3)
	other := f.commitUnsignedKey("other")
	session := f.OpenSession("vault", group.Ed25519)
	unanimous := session.IssueUnanimous()
	requireChangeRejected := func(cause error, modify func(*protocol.KeyRecord)) {
		t.Helper()
		record := *unanimous
		modify(&record)
		f.requireCommandRejection(t, ledgertest.NewIssueCommand(session, &record, nil), cause)
	}
	requireChangeRejected(state.ErrInvalid, func(r *protocol.KeyRecord) { r.Headers = r.Headers[:2] })
	requireChangeRejected(state.ErrInvalid, func(r *protocol.KeyRecord) { r.Headers = slices.Repeat(r.Headers[:1], 4) })
	requireChangeRejected(state.ErrInvalid, func(r *protocol.KeyRecord) {
		r.Dispute = &protocol.DisputeRecord{Ejected: 0b1}
	})
	requireChangeRejected(state.ErrDuplicate, func(r *protocol.KeyRecord) { r.PublicKey = other.VaultHash[:] })

	f.CommitBody(ledgertest.NewEquivocation(session, 4))
	requireChangeRejected(state.ErrDealerEjected, func(*protocol.KeyRecord) {})
	record, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	f.requireCommandRejection(t, ledgertest.NewIssueCommand(session, record, nil), state.ErrInvalid)
	requireEqual(t, "state", f.CommitIssue(session, record, recoveryData).Session.State, state.SessionDisputed)
}

func TestReshareAppendsAGeneration(t *testing.T) {
	f := newFixture(12, 4, 3)
	issued := f.IssueKey("vault", group.Secp256k1)
	chosen := f.NewOpenCommand("vault", group.Secp256k1)
	chosen.Body.(*record.Open).ProveDraw(f.Genesis.ClusterID, protocoltest.NewKey("chosen"))
	f.requireCommandRejection(t, chosen, state.ErrInvalid)

	reshare := f.OpenSession("vault", group.Secp256k1)
	keyRecord := reshare.IssueUnanimous()
	changed := *keyRecord
	changed.PublicKey = []byte("another key")
	f.requireCommandRejection(t, ledgertest.NewIssueCommand(reshare, &changed, nil), state.ErrInvalid)
	before := f.GetView()
	reshared := f.CommitIssue(reshare, keyRecord, nil)

	vault := protocoltest.Require(f.GetView().FindVaultByPublicKey(keyRecord.PublicKey))
	requireEqual(t, "generation count", len(vault.Generations), 2)
	requireEqual(t, "first issue index", vault.Generations[0].IssueIndex, issued.Index)
	requireEqual(t, "context", protocoltest.Require(f.GetView().GetKey(vault.Generations[1])).Descriptor.ComputeContext(),
		reshare.Context)
	for _, dealer := range issued.Session.Members {
		page := protocoltest.Require(f.GetView().ListOperatorClosedSessions(dealer.Operator, 0, 10))
		requireEqual(t, "closed session count", len(page.ClosedSessions), 2)
		requireEqual(t, "superseded index", page.ClosedSessions[0].SupersededIndex, reshared.Index)
	}

	requireEqual(t, "generation count in the older view",
		len(protocoltest.Require(before.GetVault(vault.Hash)).Generations), 1)
	requireEqual(t, "state in the older view", protocoltest.Require(before.FindSession(reshare.SessionID)).State,
		state.SessionOpen)
	requireEqual(t, "currency in the older view",
		protocoltest.Require(before.ListOperatorClosedSessions(issued.Session.Members[0].Operator, 0,
			10)).ClosedSessions[0].IsCurrent(), true)
	requireEqual(t, "ErrNotFound from GetOutcome", isNotFound(before.GetOutcome(reshare.OpenIndex)), true)
	requireEqual(t, "ErrNotFound from GetEntry", isNotFound(before.GetEntry(reshared.Index)), true)
}

func TestRecoveryDataIsDroppedByAReleaseOrTheNextGeneration(t *testing.T) {
	f := newFixture(8, 4, 3)
	var sessions []*state.Session
	for _, vaultID := range []string{"released", "reshared", "kept"} {
		session := f.OpenSession(vaultID, group.Ed25519)
		keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
		sessions = append(sessions, f.CommitIssue(session, keyRecord, recoveryData).Session)
	}
	release := &record.ReleaseRecoveryData{IssueIndices: []uint64{sessions[0].CloseIndex}}
	storedBytes := f.GetView().Counters.StoredBytes
	f.CommitBody(release)
	requireEqual(t, "decrease of stored bytes", f.GetView().Counters.StoredBytes < storedBytes, true)
	f.requireRejection(t, release, state.ErrAlreadyApplied)
	f.requireRejection(t, &record.ReleaseRecoveryData{IssueIndices: []uint64{sessions[2].CloseIndex,
		sessions[2].CloseIndex}},
		state.ErrInvalid)
	f.IssueKey("reshared", group.Ed25519)
	for index, session := range sessions {
		requireEqual(t, "presence of recovery data",
			protocoltest.Require(f.GetView().GetOutcome(session.OpenIndex)).RecoveryData != nil, index == 2)
	}
	requireEqual(t, "recovery indices", fmt.Sprint(protocoltest.Require(f.GetView().ListRecoveryIndices(0, 10))),
		fmt.Sprint([]uint64{sessions[2].CloseIndex}))
}

func TestASecondLateHeaderConvicts(t *testing.T) {
	f := newFixture(8, 4, 3)
	session := f.OpenSession("vault", group.Ed25519)
	newLateHeader := func(dealing *protocol.Dealing) *record.LateHeader {
		return &record.LateHeader{SessionID: session.SessionID, Header: dealing.Header}
	}
	f.requireRejection(t, newLateHeader(session.Dealings[1]), state.ErrSessionOpen)
	f.requireRejection(t, &record.Abort{SessionID: session.SessionID, Headers: []protocol.Header{{Dealer: 5}}},
		state.ErrInvalid)
	closed := f.CommitBody(&record.Abort{SessionID: session.SessionID,
		Headers: []protocol.Header{session.Dealings[0].Header}}).Session
	f.requireRejection(t, newLateHeader(&protocol.Dealing{Header: protocol.Header{Dealer: 2}}), state.ErrInvalid)
	f.CommitBody(newLateHeader(session.Dealings[1]))
	for dealer := range protocol.NewIndexRange(2).All() {
		f.requireRejection(t, newLateHeader(session.Dealings[dealer-1]), state.ErrAlreadyApplied)
		conflicting := session.CorruptShares(dealer, 1, 1)
		f.requireRejection(t, newLateHeader(conflicting), state.ErrHeaderConflict)
		evidence := session.NewEquivocationEvidence(*protocoltest.Require(f.GetView().FindHeader(closed, dealer)),
			conflicting.Header)
		requireEqual(t, "culprit", f.CommitBody(&record.Convict{Evidence: *evidence}).Verdict.Operator,
			session.GetDealer(dealer).Operator)
	}
}

func TestVaultsAreListedByTenantInPages(t *testing.T) {
	f := newFixture(4, 4, 3)
	for _, vaultID := range []string{"b", "a", "ab", "d"} {
		f.commitUnsignedKey(vaultID)
	}
	f.commitOpen("c")
	foreign := f.NewOpenCommand("foreign", group.Ed25519)
	foreign.Owner.Tenant = ledgertest.Tenant + "0"
	f.CommitBody(f.newUnsignedIssue(f.CommitCommand(foreign).Session))
	for afterVaultID, expected := range map[string]string{"": "a ab ", "a": "ab b ", "ab": "b d ", "b": "d ", "d": ""} {
		var listed strings.Builder
		for _, vault := range protocoltest.Require(f.GetView().ListVaults(ledgertest.Tenant, afterVaultID, 2)) {
			listed.WriteString(vault.Owner.VaultID + " ")
		}
		requireEqual(t, "page after "+afterVaultID, listed.String(), expected)
	}
}

func TestViewsAreConsistentDuringApply(t *testing.T) {
	const keyCount = 60
	f := newFixture(8, 4, 3)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for listedCount := 0; listedCount < keyCount; {
				view := f.GetView()
				vaults := protocoltest.Require(view.ListVaults(ledgertest.Tenant, "", keyCount))
				for _, vault := range vaults {
					protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
				}
				listedCount = len(vaults)
				if uint64(listedCount) != view.Counters.Keys || view.Registry.CheckPool() != nil {
					t.Errorf("a view of %d keys lists %d, or has no pool", view.Counters.Keys, listedCount)
					return
				}
			}
		})
	}
	for number := range keyCount {
		f.CommitBody(f.newRegistration(protocol.OperatorID(number%8), uint32(number+2)))
		f.commitUnsignedKey(fmt.Sprint(number))
	}
	readers.Wait()
}
