package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ErrVaultHash is the ErrInvalid of an Open whose vault hash does not follow from its owner.
var ErrVaultHash = fmt.Errorf("%w", ErrInvalid)

// DeriveSalt returns the salt of the hash of owner's vault.
func (v *View) DeriveSalt(owner log.Owner) protocol.Digest {
	return protocol.DeriveVaultSalt(v.vaultHashKey, owner.Tenant, owner.VaultID)
}

// HasEarlierHash reports whether hash is the one that owner's vault gets before protocol version 3.
func (v *View) HasEarlierHash(owner log.Owner, hash protocol.Digest) bool {
	return hash == protocol.ComputeVaultHash(v.DeriveSalt(owner), owner.VaultID)
}

// hasTenantHash reports whether hash is the one that owner's vault gets from protocol version 3.
func (v *View) hasTenantHash(owner log.Owner, hash protocol.Digest) bool {
	return hash == protocol.ComputeTenantVaultHash(v.DeriveSalt(owner), owner.Tenant, owner.VaultID)
}

// ComputeVaultHash returns the hash of owner's vault, or the one that it would get now. A vault keeps its first hash.
// It is not the stored hash if, before version 3, a faulty leader chose that.
func (v *View) ComputeVaultHash(owner log.Owner) (protocol.Digest, error) {
	salt := v.DeriveSalt(owner)
	if GetRules(v.Genesis.ProtocolVersion).HashesTenant { // This ledger has never accepted another hash.
		return protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID), nil
	}
	earlierHash := protocol.ComputeVaultHash(salt, owner.VaultID)
	if !v.Rules.HashesTenant {
		return earlierHash, nil
	}
	var earlier Vault
	hasEarlier, err := v.Rows.FindRow(table.Vaults.NewKey(earlierHash[:]), &earlier)
	if err != nil || hasEarlier && (earlier.Owner.VaultID == owner.VaultID || !v.Rules.ProvesOwners) {
		return earlierHash, err
	}
	tenantHash := protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID)
	// A faulty leader may have opened earlierHash with another vault ID, so that no tenant can spend from it.
	// It remains the vault's hash only if it has a key that owner may have received.
	if earlier.IsIssued() {
		if row, err := v.Rows.FindValue(table.Vaults.NewKey(tenantHash[:])); row == nil {
			return earlierHash, err
		}
	}
	return tenantHash, nil
}

// isTenantOf reports whether tenant may act on vault in command. Before protocol version 3, a faulty leader could
// store any owner, so from version 4 the hash decides.
func (v *View) isTenantOf(vault *Vault, tenant string, command *Command) bool {
	isProved := func(owner log.Owner) bool {
		return v.hasTenantHash(owner, vault.Hash) || v.Rules.ProvesOwners && v.HasEarlierHash(owner, vault.Hash)
	}
	switch {
	case command.isReplay:
		// The owner may be absent or forged, and the vault hash key unknown, so only a proved owner refutes a record.
		return vault.Owner.Tenant == tenant || !isProved(vault.Owner)
	case v.Rules.ProvesOwners:
		return isProved(log.Owner{Tenant: tenant, VaultID: vault.Owner.VaultID})
	default:
		return vault.Owner.Tenant == tenant
	}
}

func (v *View) checkVaultHash(owner log.Owner, hash protocol.Digest) error {
	expected, err := v.ComputeVaultHash(owner)
	if err == nil && hash != expected && v.Rules.HashesTenant {
		return newRejection(ErrVaultHash, "the vault hash is %s, expected %s", hash, expected)
	}
	return err
}

// GetVaultHashKey returns the argument of Machine.SetVaultHashKey.
func GetVaultHashKey(v *View) protocol.Secret { return v.vaultHashKey }
