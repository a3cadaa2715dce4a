package apiserver_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/verify"
)

const uncertifiedText = "REASON_TOO_FEW_OPERATORS"

// startServiceWithoutWitnesses has alice's vaults "a" and "b", of which only the first is certified.
func startServiceWithoutWitnesses(t *testing.T) *service {
	s := startService(t)
	s.issueCertifiedAndUncertifiedKeys()
	return s
}

func (s *service) issueCertifiedAndUncertifiedKeys() {
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "a"}, "a", group.Ed25519)
	s.witnessedView.Store(s.fixture.GetView())
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "b"}, "b", group.Ed25519)
}

func TestDepositAddressWaitsForTheEnrollment(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	s.enrollAlice()
	const request = `{"vault_id":"a","chain":"solana"}`
	s.requireResponse(t, "GetAddress", request, uncertifiedText)
	s.witnessedView.Store(nil)
	s.requireResponse(t, "GetAddress", request, `"address"`)
}

func TestDepositAddressOfAPinnedKeyWaitsForTheResumption(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
		deriveSigner("spending"), nil))
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "a"}, "a", group.Ed25519)
	s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), 5, true))
	s.witnessedView.Store(s.fixture.GetView())
	s.fixture.ResumeTenant("alice")
	const request = `{"vault_id":"a","chain":"solana"}`
	s.requireResponse(t, "GetAddress", request, uncertifiedText)
	s.witnessedView.Store(nil)
	s.requireResponse(t, "GetAddress", request, `"address"`)
}

func TestVaultReadsWaitOnlyForTheRecordsThatTheyShow(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
		deriveSigner("spending"), nil))
	s.issueCertifiedAndUncertifiedKeys()
	s.isPoolUnreachable.Store(true)
	// No request has a pin, so no response carries a checkpoint.
	requestVault := func(vaultID string, isCertified bool) {
		view := s.fixture.GetView()
		vault := protocoltest.Require(view.FindVault(log.Owner{Tenant: "alice", VaultID: vaultID}))
		key := protocoltest.Require(view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex))
		publicKey, body := hex.EncodeToString(key.PublicKey), fmt.Sprintf(`{"vault_id":%q}`, vaultID)
		for _, call := range [][3]string{
			{"GetKey", body, publicKey}, {"CreateKey", body, publicKey}, {"GetVault", body, publicKey},
			{"ExportKey", body, publicKey}, {"CheckKey", body, `"holders"`},
			{"GetKeys", `{"lookups":[` + body + `]}`, publicKey},
			{"GetVault", fmt.Sprintf(`{"public_key":%q}`, publicKey), publicKey},
			{"GetAddress", fmt.Sprintf(`{"vault_id":%q,"chain":"solana"}`, vaultID), `"address"`},
			{"ListKeys", fmt.Sprintf(`{"page_size":%d}`, vaultID[0]-'a'+1), publicKey},
		} {
			if !isCertified {
				call[2] = uncertifiedText
			}
			s.requireResponse(t, call[0], call[1], call[2])
		}
	}
	requestVault("a", true)
	requestVault("b", false)
	s.requireResponse(t, "CreateKey", `{"vault_id":"c"}`, uncertifiedText)
	s.witnessedView.Store(nil)
	requestVault("b", true)
}

func TestOtherResponsesAndRefusalsWaitForTheWholeLedger(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	administrator := s.fixture.Genesis.Administrators[0].Name
	s.fixture.CommitAction(&record.RevokeTenant{Name: "bob"})
	action := formatAction(s.fixture.SignAction(&record.AddTenant{Party: ledgertest.NewParty("carol")}))
	calls := [][4]string{
		{"alice", "GetSpendingKey", `{}`, `"tenant":"alice"`},
		{"alice", "GetSession", `{"vault_id":"a"}`, `"session"`},
		{"alice", "ListAuditEvents", `{}`, `"events"`},
		{"alice", "ListEvents", `{}`, `"events"`},
		{"alice", "GetKey", `{"vault_id":"absent"}`, "REASON_NOT_FOUND"},
		{"alice", "GetKeys", `{"lookups":[{"vault_id":"absent"}]}`, `"not_found":true`},
		{"alice", "CreateKey", `{"vault_id":"a","curve":"secp256k1"}`, "REASON_CURVE_CONFLICT"},
		{"bob", "GetKey", `{"vault_id":"a"}`, "is revoked"},
		{"stranger", "GetKey", `{"vault_id":"a"}`, "REASON_UNAUTHENTICATED"},
		{administrator, "SubmitAdminAction", action, `"ledger_index"`},
	}
	for _, call := range calls {
		s.requireResponseAs(t, call[0], call[1], call[2], uncertifiedText)
	}
	s.requireResponse(t, "GetKey", `{}`, "REASON_INVALID_ARGUMENT")
	s.requireResponse(t, "GetStatus", `{}`, `"ledger_size"`)
	s.witnessedView.Store(nil)
	for _, call := range calls {
		s.requireResponseAs(t, call[0], call[1], call[2], call[3])
	}
}

func TestStreamsWaitForTheirContentAndTheirRefusals(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	alice := s.connectAs(t, "alice")
	for vaultID, expectedText := range map[string]string{"a": "<nil>", "b": "too few", "absent": "too few"} {
		stream := protocoltest.Require(alice.StreamKeyFile(t.Context(), &keyforgev1.StreamKeyFileRequest{VaultId: vaultID}))
		if stream.Receive() != (vaultID == "a") || !strings.Contains(fmt.Sprint(stream.Err()), expectedText) {
			t.Errorf("the stream of vault %s has the error %v, expected %q", vaultID, stream.Err(), expectedText)
		}
	}
}

func TestLedgerExportEndsWithTheCertifiedEntriesWithoutWitnesses(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	alice := s.connectAs(t, "alice")
	for _, hasRecoveryData := range []bool{false, true} {
		var file bytes.Buffer
		stream := protocoltest.Require(alice.ExportLedger(t.Context(),
			&keyforgev1.ExportLedgerRequest{IncludeRecoveryData: hasRecoveryData}))
		for stream.Receive() {
			file.Write(stream.Msg().GetChunk())
		}
		requireSuccess(t, stream.Err())
		size := protocoltest.Require(export.NewLedgerReader(bytes.NewReader(file.Bytes()))).Checkpoint.Size
		if expected := s.witnessedView.Load().Size; size != expected {
			t.Errorf("the export has %d entries, expected the %d certified ones", size, expected)
		}
		protocoltest.Require(protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(s.fixture.Genesis))).
			VerifyLedger(t.Context(), &file, t.TempDir()))
	}
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "next"))
	stream := protocoltest.Require(alice.ExportLedger(t.Context(), new(keyforgev1.ExportLedgerRequest)))
	if stream.Receive() || !strings.Contains(stream.Err().Error(), "too few") {
		t.Errorf("the export with an uncertified authority change has the error %v", stream.Err())
	}
}

func TestCertifiedEntriesCanBeArchivedWithoutWitnesses(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	s.requireResponseAs(t, s.fixture.Genesis.Administrators[0].Name, "ReadArchivePage", `{}`, `"approval"`)
}

func TestOnlyTheLastArchivePageWaitsForAbsentWitnesses(t *testing.T) {
	s := startServiceWithoutWitnesses(t)
	s.witnessShortage.Store(errTooFewWitnesses)
	link, certifiedSize := s.connectAs(t, s.fixture.Genesis.Administrators[0].Name), s.witnessedView.Load().Size
	requirePage := func(maxPageBytes uint32, expectedEnd uint64, expectedTimeoutCount int32) {
		t.Helper()
		response, err := link.ReadArchivePage(t.Context(), &keyforgev1.ReadArchivePageRequest{MaxPageBytes: maxPageBytes})
		var page archive.Page
		err = errors.Join(err, wire.Decode(response.GetPage(), &page))
		if count := s.certificationTimeoutCount.Swap(0); err != nil || page.GetEnd() != expectedEnd ||
			count != expectedTimeoutCount {
			t.Errorf("the page ends at %d after %d timeouts with error %v, expected %d after %d", page.GetEnd(), count, err,
				expectedEnd, expectedTimeoutCount)
		}
	}
	requirePage(1, 2, 0)
	requirePage(0, certifiedSize, 1)
	// A replica that only lacks links to the witnesses still ends the archive with every committed entry.
	s.witnessedView.Store(nil)
	requirePage(0, s.fixture.GetView().Size, 0)
}

func TestOnlyExportsBackupsAndTheStatusNeedNoReadLease(t *testing.T) {
	const expiredText = "the lease has expired"
	s := startService(t)
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "a"}, "a", group.Ed25519)
	s.isPoolUnreachable.Store(true)
	administrator := s.fixture.Genesis.Administrators[0].Name
	action := formatAction(s.fixture.SignAction(&record.AddTenant{Party: ledgertest.NewParty("carol")}))
	s.leaseRefusal.Store(refusal.New(refusal.NoQuorum, expiredText))
	for _, method := range []string{"GetKey", "CreateKey", "GetVault", "CheckKey", "GetSession"} {
		s.requireResponse(t, method, `{"vault_id":"a"}`, expiredText)
	}
	for _, method := range []string{"ListKeys", "ListVerdicts", "ListAuditEvents", "ListEvents", "GetSpendingKey"} {
		s.requireResponse(t, method, `{}`, expiredText)
	}
	s.requireResponse(t, "GetKey", `{"vault_id":"absent"}`, expiredText)
	s.requireResponse(t, "ExportKey", `{"vault_id":"absent"}`, expiredText)
	s.requireResponseAs(t, "stranger", "GetKey", `{"vault_id":"a"}`, expiredText)
	s.requireResponseAs(t, administrator, "SubmitAdminAction", action, expiredText)

	s.requireResponse(t, "ExportKey", `{"vault_id":"a"}`, `"file"`)
	s.requireResponse(t, "GetCredentials", `{"ids":[{"epoch":1}]}`, `"credentials"`)
	s.requireResponse(t, "GetStatus", `{}`, `"ledger_size"`)
	s.requireResponseAs(t, administrator, "ReadArchivePage", `{}`, `"approval"`)
	alice := s.connectAs(t, "alice")
	for vaultID, expectedText := range map[string]string{"a": "<nil>", "absent": expiredText} {
		stream := protocoltest.Require(alice.StreamKeyFile(t.Context(), &keyforgev1.StreamKeyFileRequest{VaultId: vaultID}))
		if stream.Receive() != (vaultID == "a") || !strings.Contains(fmt.Sprint(stream.Err()), expectedText) {
			t.Errorf("the stream of vault %s has the error %v, expected %q", vaultID, stream.Err(), expectedText)
		}
	}
	stream := protocoltest.Require(alice.ExportLedger(t.Context(), new(keyforgev1.ExportLedgerRequest)))
	if !stream.Receive() {
		t.Errorf("the export of the ledger has the error %v", stream.Err())
	}
}
