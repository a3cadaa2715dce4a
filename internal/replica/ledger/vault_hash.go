package ledger

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ErrVaultHash is the ErrInvalid of an Open whose vault hash does not follow from its owner.
var ErrVaultHash = fmt.Errorf("%w", ErrInvalid)

// SetVaultHashKey sets the secret from which Apply and ComputeVaultHash derive salts. It precedes the first Apply.
func (l *Ledger) SetVaultHashKey(key protocol.Secret) {
	l.applied.vaultHashKey = key
	l.Publish()
}

func (v *View) deriveSalt(owner Owner) protocol.Digest {
	return protocol.DeriveVaultSalt(v.vaultHashKey, owner.Tenant, owner.VaultID)
}

// hasEarlierHash reports whether hash is the one that owner's vault gets before protocol version 3.
func (v *View) hasEarlierHash(owner Owner, hash protocol.Digest) bool {
	return hash == protocol.ComputeVaultHash(v.deriveSalt(owner), owner.VaultID)
}

// hasTenantHash reports whether hash is the one that owner's vault gets from protocol version 3.
func (v *View) hasTenantHash(owner Owner, hash protocol.Digest) bool {
	return hash == protocol.ComputeTenantVaultHash(v.deriveSalt(owner), owner.Tenant, owner.VaultID)
}

// ComputeVaultHash returns the hash of owner's vault, or the one that it would get now. A vault keeps its first hash.
// It is not the stored hash if, before version 3, a faulty leader chose that.
func (v *View) ComputeVaultHash(owner Owner) (protocol.Digest, error) {
	salt := v.deriveSalt(owner)
	earlierHash := protocol.ComputeVaultHash(salt, owner.VaultID)
	if !v.HasVersion3Rules() {
		return earlierHash, nil
	}
	var earlier Vault
	hasEarlier, err := v.findRow(tableVaults.newKey(earlierHash[:]), &earlier)
	if err != nil || hasEarlier && (earlier.Owner.VaultID == owner.VaultID || !v.HasVersion4Rules()) {
		return earlierHash, err
	}
	tenantHash := protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID)
	// A faulty leader may have opened earlierHash with another vault ID, so that no tenant can spend from it.
	// It remains the vault's hash only if it has a key that owner may have received.
	if earlier.IsIssued() {
		if row, err := v.findValue(tableVaults.newKey(tenantHash[:])); row == nil {
			return earlierHash, err
		}
	}
	return tenantHash, nil
}

// isTenantOf reports whether tenant may act on vault in command. Before protocol version 3, a faulty leader could
// store any owner, so from version 4 the hash decides.
func (v *View) isTenantOf(vault *Vault, tenant string, command *Command) bool {
	isProved := func(owner Owner) bool {
		return v.hasTenantHash(owner, vault.Hash) || v.HasVersion4Rules() && v.hasEarlierHash(owner, vault.Hash)
	}
	switch {
	case command.isReplay:
		// The owner may be absent or forged, and the vault hash key unknown, so only a proved owner refutes a record.
		return vault.Owner.Tenant == tenant || !isProved(vault.Owner)
	case v.HasVersion4Rules():
		return isProved(Owner{tenant, vault.Owner.VaultID})
	default:
		return vault.Owner.Tenant == tenant
	}
}

func (v *View) checkVaultHash(owner Owner, hash protocol.Digest) error {
	expected, err := v.ComputeVaultHash(owner)
	if err == nil && hash != expected && v.HasVersion3Rules() {
		return newRejection(ErrVaultHash, "the vault hash is %s, expected %s", hash, expected)
	}
	return err
}
