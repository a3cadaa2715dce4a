package state

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// GetVault returns the state of a vault hash, also if it has no session. Generations is exact.
// The fields about the latest session may already reflect a later close, and are zero after a later open.
func (v *View) GetVault(hash protocol.Digest) (*Vault, error) {
	vault := &Vault{Hash: hash}
	if _, err := v.Rows.FindRow(table.Vaults.NewKey(hash[:]), vault); err != nil {
		return nil, err
	}
	vault.Generations = slices.DeleteFunc(vault.Generations, func(g Generation) bool { return g.IssueIndex >= v.Size })
	if vault.LastOpenIndex >= v.Size {
		vault.LastOpenIndex, vault.HasOpenSession = 0, false
	}
	if vault.IsIssued() {
		if _, err := v.Rows.FindRow(table.Closings.NewKey(hash[:]), &vault.Closing); err != nil {
			return nil, err
		}
	}
	return vault, nil
}

// FindVaultByPublicKey returns the issued vault with an RFC 9591 public key, or ErrNotFound.
func (v *View) FindVaultByPublicKey(publicKey []byte) (*Vault, error) {
	openIndex, err := v.Rows.FindIndex(table.PublicKeys.NewKey(publicKey), "public key")
	if err != nil {
		return nil, err
	}
	return v.GetIssuedVault(openIndex)
}

// GetIssuedVault returns the vault whose key the session at openIndex has issued within the view.
func (v *View) GetIssuedVault(openIndex uint64) (*Vault, error) {
	session, err := v.GetSession(openIndex)
	if err != nil {
		return nil, err
	}
	if !session.State.IsIssued() {
		return nil, fmt.Errorf("public key: %w", table.ErrNotFound)
	}
	return v.GetVault(session.VaultHash)
}
