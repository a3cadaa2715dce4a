package ledger

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// ErrVaultHash is the ErrInvalid of an Open whose vault hash does not follow from its owner.
var ErrVaultHash = fmt.Errorf("%w", ErrInvalid)

// SetVaultHashKey sets the secret from which Apply and ComputeVaultHash derive salts. It precedes the first Apply.
func (l *Ledger) SetVaultHashKey(key protocol.Secret) {
	l.applied.vaultHashKey = key
	l.Publish()
}

// ComputeVaultHash returns the hash of owner's vault, or the one that it would get now. A vault keeps its first hash.
// It is not the stored hash if, before version 3, a faulty leader chose that.
func (v *View) ComputeVaultHash(owner Owner) (protocol.Digest, error) {
	salt := protocol.DeriveVaultSalt(v.vaultHashKey, owner.Tenant, owner.VaultID)
	earlierHash := protocol.ComputeVaultHash(salt, owner.VaultID)
	if !v.HasVersion3Rules() {
		return earlierHash, nil
	}
	if row, err := v.findValue(tableVaults.newKey(earlierHash[:])); row != nil || err != nil {
		return earlierHash, err
	}
	return protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID), nil
}

func (v *View) checkVaultHash(owner Owner, hash protocol.Digest) error {
	expected, err := v.ComputeVaultHash(owner)
	if err == nil && hash != expected && v.HasVersion3Rules() {
		return newRejection(ErrVaultHash, "the vault hash is %s, expected %s", hash, expected)
	}
	return err
}
