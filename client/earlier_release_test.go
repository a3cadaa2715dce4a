package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestMissingProcedureNamesAnEarlierRelease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		for _, replica := range replicas {
			replica.server.Handler = http.NotFoundHandler()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := getError(newEventReader(client, 0).readPage(ctx, 0))
		if ctx.Err() != nil || errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("the error is %v, expected an immediate one that names an earlier release", err)
		}
	})
}

func TestCheckpointWithOneSignatureNamesItsProtocolVersion(t *testing.T) {
	genesis := ledgertest.NewCluster(4, 4, 3).Genesis
	c, checkpoint := openOfflineClient(genesis), &record.Checkpoint{Size: 1}
	checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, checkpoint.ComputeDigest(genesis.ClusterID), 1)
	_, err := c.pin.advanceCheckpoint(c.pin.latest.Load(), &keyforgev1.LedgerProof{Checkpoint: wire.Encode(checkpoint)})
	if !errors.Is(err, ErrVerification) || !strings.Contains(err.Error(), "before protocol version 3") {
		t.Errorf("the error is %v, expected an ErrVerification that names the version", err)
	}
}
