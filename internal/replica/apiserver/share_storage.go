package apiserver

import (
	"context"
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// shareStorageTimeout exceeds the replica's own limit for reads.
const shareStorageTimeout = 3 * time.Second

// ListNewKeyIndices returns the ledger indices of the keys that are neither reshared nor closed.
func ListNewKeyIndices(vaults ...*state.Vault) (indices []uint64) {
	for _, vault := range vaults {
		if len(vault.Generations) == 1 && vault.Closing.State != state.VaultClosed {
			indices = append(indices, vault.Generations[0].IssueIndex)
		}
	}
	return indices
}

// waitForStoredShares is that of the Backend. It ends early enough to tell the caller of ctx why.
func (s *server) waitForStoredShares(ctx context.Context, indices []uint64, isRead bool) error {
	if len(indices) == 0 {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, shareStorageTimeout))
	defer cancel()
	err := s.Backend.WaitForStoredShares(limited, indices, isRead)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return refusal.New(refusal.TooFewOperators, "the key is issued, but too few of its members have confirmed that "+
			"they store their shares; repeat the request")
	}
	return err
}
