package ledger

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// GetVault returns the state of a vault hash, also if it has no session. Generations is exact.
// The fields about the latest session may already reflect a later close, and are zero after a later open.
func (v *View) GetVault(hash protocol.Digest) (*Vault, error) {
	vault := &Vault{Hash: hash}
	if _, err := v.findRow(tableVaults.newKey(hash[:]), vault); err != nil {
		return nil, err
	}
	vault.Generations = slices.DeleteFunc(vault.Generations, func(g Generation) bool { return g.IssueIndex >= v.Size })
	if vault.LastOpenIndex >= v.Size {
		vault.LastOpenIndex, vault.HasOpenSession = 0, false
	}
	if vault.IsIssued() {
		if _, err := v.findRow(tableClosings.newKey(hash[:]), &vault.Closing); err != nil {
			return nil, err
		}
	}
	return vault, nil
}

// FindVault returns a tenant's vault, issued or not, or ErrNotFound if it never had a session.
// A caller that has the vault hash saves a read with GetVault.
func (v *View) FindVault(owner Owner) (*Vault, error) {
	var hash digestRow
	found, err := v.findRow(newOwnerKey(owner), &hash)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("vault %q: %w", owner.VaultID, ErrNotFound)
	}
	return v.GetVault(protocol.Digest(hash))
}

// FindNextVault returns the first issued vault in the cyclic order of hashes from start on, or nil if there is none.
// It skips closed vaults.
func (v *View) FindNextVault(start protocol.Digest) (found *Vault, err error) {
	visit := func(key, _ []byte) (bool, error) {
		vault, err := v.GetVault(protocol.Digest(key[2:]))
		if err == nil && vault.IsIssued() && vault.Closing.State != VaultClosed {
			found = vault
		}
		return found == nil, err
	}
	if err = v.reader.Scan(tableVaults.newKey(start[:]), (tableVaults + 1).newKey(nil), visit); found == nil &&
		err == nil {
		err = v.reader.Scan(tableVaults.newKey(nil), tableVaults.newKey(start[:]), visit)
	}
	return found, err
}

// FindVaultByPublicKey returns the issued vault with an RFC 9591 public key, or ErrNotFound.
func (v *View) FindVaultByPublicKey(publicKey []byte) (*Vault, error) {
	openIndex, err := v.findIndex(tablePublicKeys.newKey(publicKey), "public key")
	if err != nil {
		return nil, err
	}
	return v.getIssuedVault(openIndex)
}

// getIssuedVault returns the vault whose key the session at openIndex has issued within the view.
func (v *View) getIssuedVault(openIndex uint64) (*Vault, error) {
	session, err := v.GetSession(openIndex)
	if err != nil {
		return nil, err
	}
	if !session.State.IsIssued() {
		return nil, fmt.Errorf("public key: %w", ErrNotFound)
	}
	return v.GetVault(session.VaultHash)
}

// ListVaults returns at most limit issued vaults of tenant whose IDs follow afterVaultID in byte order.
// Fewer than limit means that there are no more.
func (v *View) ListVaults(tenant, afterVaultID string, limit int) (vaults []*Vault, err error) {
	start, end := append(newOwnerKey(Owner{tenant, afterVaultID}), 0),
		kv.ComputePrefixEnd(newOwnerKey(Owner{Tenant: tenant}))
	err = v.reader.Scan(start, end, func(key, value []byte) (bool, error) {
		if len(vaults) >= limit {
			return false, nil
		}
		var hash digestRow
		if err := decodeRow(key, value, &hash); err != nil {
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
	Session    *Session
	Descriptor *protocol.Descriptor
	Record     *protocol.KeyRecord
}

// GetKey returns one generation of an issued vault.
func (v *View) GetKey(generation Generation) (key *Key, err error) {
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
