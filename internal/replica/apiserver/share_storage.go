package apiserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// shareStorageTimeout exceeds the replica's own limit for reads.
const shareStorageTimeout = 3 * time.Second

// ListNewKeyIndices returns the ledger indices of the first generations of the vaults that are not closed. It omits a
// reshared key that a recorded backup contains, since its first members then discard their shares.
func ListNewKeyIndices(view *ledger.View, vaults ...*state.Vault) (indices []uint64, _ error) {
	getBackupSize := sync.OnceValues(view.GetBackupSize)
	for _, vault := range vaults {
		if len(vault.Generations) == 0 || vault.Closing.State == state.VaultClosed {
			continue
		}
		index := vault.Generations[0].IssueIndex
		if len(vault.Generations) > 1 {
			if backupSize, err := getBackupSize(); err != nil {
				return nil, err
			} else if index < backupSize {
				continue
			}
		}
		indices = append(indices, index)
	}
	return indices, nil
}

// waitForVaultShares is waitForStoredShares for the keys of vaults.
func (s *server) waitForVaultShares(ctx context.Context, view *ledger.View, isRead bool, vaults ...*state.Vault) error {
	indices, err := ListNewKeyIndices(view, vaults...)
	if err != nil {
		return err
	}
	return s.waitForStoredShares(ctx, indices, isRead)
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
