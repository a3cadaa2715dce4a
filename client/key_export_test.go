package client

import (
	"context"
	"net/http"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (*stubReplica) ExportKey(
	_ context.Context, request *keyforgev1.ExportKeyRequest,
) (*keyforgev1.ExportKeyResponse, error) {
	return &keyforgev1.ExportKeyResponse{File: "the file of " + request.GetVaultId(),
		Ledger: &keyforgev1.LedgerProof{Checkpoint: wire.Encode(getAuditLedger().GetSigned())}}, nil
}

func TestKeyIsExportedFromReplicasWithoutTheStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		for _, replica := range replicas {
			routes := http.NewServeMux()
			routes.Handle(keyforgev1.KeyforgeServiceExportKeyProcedure, replica.server.Handler)
			replica.server.Handler = routes // Any other method gets status 404.
		}
		if file, err := client.ExportKey(t.Context(), "v"); err != nil || string(file) != "the file of v" {
			t.Errorf("the file is %q with error %v, expected that of the unary method", file, err)
		}
	})
}
