package apiserver_test

import (
	"bytes"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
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
