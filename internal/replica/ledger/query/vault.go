package query

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// FindVault returns a tenant's vault, issued or not, or ErrNotFound if it never had a session.
// A caller that has the vault hash saves a read with GetVault.
func (v *View) FindVault(owner log.Owner) (*state.Vault, error) {
	var hash table.DigestRow
	found, err := v.Rows.FindRow(state.NewOwnerKey(owner), &hash)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("vault %q: %w", owner.VaultID, table.ErrNotFound)
	}
	return v.GetVault(protocol.Digest(hash))
}

// FindNextVault returns the first issued vault in the cyclic order of hashes from start on, or nil if there is none.
// It skips closed vaults.
func (v *View) FindNextVault(start protocol.Digest) (found *state.Vault, err error) {
	visit := func(key, _ []byte) (bool, error) {
		vault, err := v.GetVault(protocol.Digest(key[2:]))
		if err == nil && vault.IsIssued() && vault.Closing.State != state.VaultClosed {
			found = vault
		}
		return found == nil, err
	}
	if err = v.Rows.Scan(table.Vaults.NewKey(start[:]), (table.Vaults + 1).NewKey(nil), visit); found == nil &&
		err == nil {
		err = v.Rows.Scan(table.Vaults.NewKey(nil), table.Vaults.NewKey(start[:]), visit)
	}
	return found, err
}

// ListVaults returns at most limit issued vaults of tenant whose IDs follow afterVaultID in byte order.
// Fewer than limit means that there are no more.
func (v *View) ListVaults(tenant, afterVaultID string, limit int) (vaults []*state.Vault, err error) {
	start, end := append(state.NewOwnerKey(log.Owner{Tenant: tenant, VaultID: afterVaultID}), 0),
		kv.ComputePrefixEnd(state.NewOwnerKey(log.Owner{Tenant: tenant}))
	err = v.Rows.Scan(start, end, func(key, value []byte) (bool, error) {
		if len(vaults) >= limit {
			return false, nil
		}
		var hash table.DigestRow
		if err := table.DecodeRow(key, value, &hash); err != nil {
			return false, err
		}
		vault, err := v.GetVault(protocol.Digest(hash))
		if err == nil && vault.IsIssued() {
			vaults = append(vaults, vault)
		}
		return true, err
	})
	return vaults, err
}

// Key is one generation of a key with everything that verifies it, apart from the members' credentials.
type Key struct {
	Session    *state.Session
	Descriptor *protocol.Descriptor
	Record     *protocol.KeyRecord
}

// GetKey returns one generation of an issued vault.
func (v *View) GetKey(generation state.Generation) (key *Key, err error) {
	key = new(Key)
	if key.Session, err = v.GetSession(generation.OpenIndex); err != nil {
		return nil, err
	}
	if key.Descriptor, err = v.GetDescriptor(key.Session); err != nil {
		return nil, err
	}
	if key.Record, err = v.GetKeyRecord(generation.IssueIndex); err != nil {
		return nil, err
	}
	return key, nil
}
