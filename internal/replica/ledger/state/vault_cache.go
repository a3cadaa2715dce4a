package state

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const vaultCacheSize = 1 << 14

var vaultCacheSeed = maphash.MakeSeed()

// vaultCache holds issued vaults, which otherwise cost three reads of the store each. Views share it until a Reload.
type vaultCache struct {
	// entries is direct-mapped by owner.
	entries [vaultCacheSize]atomic.Pointer[cachedVault]
	// changeSizes is direct-mapped by vault hash. It holds the ledger size after the last change of such a vault.
	changeSizes [vaultCacheSize]atomic.Uint64
}

type cachedVault struct {
	owner log.Owner
	vault Vault
	// readSize and version are those of the view that read the vault. The rules for vault hashes depend on version.
	readSize uint64
	version  protocol.Version
}

func (c *vaultCache) getChangeSize(vaultHash []byte) *atomic.Uint64 {
	return &c.changeSizes[binary.BigEndian.Uint16(vaultHash)%vaultCacheSize]
}

// recordWrite invalidates the vault that the row with key belongs to, if any. It precedes the commit of that row.
func (c *vaultCache) recordWrite(key []byte, ledgerIndex uint64) {
	if rowTable := table.Table(key[1]); rowTable == table.Vaults || rowTable == table.Closings {
		c.getChangeSize(key[2:]).Store(ledgerIndex + 1)
	}
}

// GetOwnedVault is GetVault for the result of ComputeVaultHash. The caller must not modify Generations.
func (v *View) GetOwnedVault(owner log.Owner) (*Vault, error) {
	slot := &v.vaultCache.entries[maphash.Comparable(vaultCacheSeed, owner)%vaultCacheSize]
	if cached := slot.Load(); cached != nil && cached.owner == owner && cached.version == v.highestVersion &&
		v.vaultCache.getChangeSize(cached.vault.Hash[:]).Load() <= min(cached.readSize, v.Size) {
		return new(cached.vault), nil
	}
	hash, err := v.ComputeVaultHash(owner)
	if err != nil {
		return nil, err
	}
	vault, err := v.GetVault(hash)
	if err == nil && vault.IsIssued() {
		slot.Store(&cachedVault{owner, *vault, v.Size, v.highestVersion})
	}
	return vault, err
}
