package apiserver_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// The first three endpoints are lost machines, and the other two belong to the recovered referee.
func TestExportsAvoidLostMachinesBesideARecoveredEndpoint(t *testing.T) {
	lost, recovered := startService(t), startService(t)
	lost.leaseRefusal.Store(refusal.New(refusal.NoQuorum, "the lease has expired"))
	recovered.issueKey(log.Owner{Tenant: "alice", VaultID: "later"}, "later", group.Ed25519)
	administrator := lost.fixture.Genesis.Administrators[0].Name
	exportLedger := func(endpoints []string) []byte {
		var file bytes.Buffer
		requireSuccess(t, lost.openClient(t, administrator, client.Config{Endpoints: endpoints}).ExportLedger(t.Context(),
			&file))
		return file.Bytes()
	}
	countLines := func(endpoints []string) int { return bytes.Count(exportLedger(endpoints), []byte("\n")) }
	mixed := slices.Concat(lost.endpoints[:3], recovered.endpoints[3:])
	expected := countLines(recovered.endpoints)
	if count := countLines(lost.endpoints); count >= expected {
		t.Fatalf("the export of the lost machines has %d lines, expected fewer than %d", count, expected)
	}
	for range 10 { // A client may start at any endpoint.
		if count := countLines(mixed); count != expected {
			t.Fatalf("the export has %d lines, expected %d", count, expected)
		}
	}

	archivist := lost.openClient(t, administrator, client.Config{Endpoints: mixed})
	request := &keyforgev1.ReadArchivePageRequest{Pin: &keyforgev1.Pin{Certified: true}}
	_, err := archivist.ReadArchivePage(t.Context(), 0, request)
	requireError(t, err, client.ErrVerification, "if it is a lost machine")
	_, err = archivist.ReadArchivePage(t.Context(), 3, request)
	requireSuccess(t, err)
}

// The recovered referee has no lease, and the ledger of the lost machines is longer.
func TestExportsOfALastResortAreNotRefusedForALostMachine(t *testing.T) {
	lost, recovered := startService(t), startService(t)
	for _, s := range []*service{lost, recovered} {
		s.leaseRefusal.Store(refusal.New(refusal.NoQuorum, "the lease has expired"))
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	}
	for _, vaultID := range []string{"a", "b", "c"} {
		lost.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
	}
	recovered.fixture.CommitAction(ledgertest.NewRecovery(recovered.fixture.GetView(), 5, true))
	lostSize, size := lost.fixture.GetView().GetSize(), recovered.fixture.GetView().GetSize()
	if lostSize <= size {
		t.Fatalf("the lost ledger has %d entries, expected more than %d", lostSize, size)
	}
	archivist := lost.openClient(t, lost.fixture.Genesis.Administrators[0].Name,
		client.Config{Endpoints: slices.Concat(lost.endpoints[:3], recovered.endpoints[3:])})
	request := &keyforgev1.ReadArchivePageRequest{Pin: &keyforgev1.Pin{Certified: true}}
	_, err := archivist.ReadArchivePage(t.Context(), 3, request)
	requireSuccess(t, err)

	for recovered.fixture.GetView().GetSize() <= lostSize {
		recovered.fixture.CommitAction(&record.AddAuditor{
			Party: ledgertest.NewParty(fmt.Sprint("auditor-", recovered.fixture.GetView().GetSize()))})
	}
	_, err = archivist.ReadArchivePage(t.Context(), 0, request)
	requireError(t, err, client.ErrVerification, "if it is a lost machine")
}
