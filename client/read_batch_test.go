package client

import (
	"context"
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// GetKeys refuses each batch as a replica does if one of its vaults has a closing that too few operators have stored.
func (r *stubReplica) GetKeys(context.Context, *keyforgev1.GetKeysRequest) (*keyforgev1.GetKeysResponse, error) {
	return nil, newWireRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, "another vault's closing", 0)
}

func (r *stubReplica) GetKey(context.Context, *keyforgev1.GetKeyRequest) (*keyforgev1.GetKeyResponse, error) {
	return nil, newWireRefusal(keyforgev1.Reason_REASON_NOT_FOUND, "the vault has no key", 0)
}

func TestBatchedReadDoesNotShareTheRefusalOfAClosedVault(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startStubReplicas(t, "")
		client.readCount.Store(maxDirectCallCount)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.GetKey(ctx, "vault"); !errors.Is(err, ErrNotFound) {
			t.Errorf("received %v, expected ErrNotFound from a request for this vault alone", err)
		}
	})
}
