package query

import (
	"cmp"
	"encoding/hex"
	"errors"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// SearchVault is FindVaultByPublicKey for user input, which may also be the x coordinate of a secp256k1 key.
func (v *View) SearchVault(publicKey []byte) (vault *state.Vault, err error) {
	for _, prefix := range [][]byte{nil, {2}, {3}} {
		if vault, err = v.FindVaultByPublicKey(append(prefix, publicKey...)); !errors.Is(err, table.ErrNotFound) ||
			len(publicKey) != 32 {
			break
		}
	}
	return vault, err
}

// PrefixMatches holds the results of SearchPrefix.
type PrefixMatches struct {
	Vaults   []*state.Vault
	Sessions []*state.Session
	// RequestIndices are the ledger indices of spending requests.
	RequestIndices []uint64
}

// SearchPrefix returns at most limit matches of each kind whose public key, x coordinate, session ID or request ID
// starts with prefix, which is in lowercase hexadecimal and may have an odd length.
func (v *View) SearchPrefix(prefix string, limit int) (matches PrefixMatches, err error) {
	var vaultIndices, sessionIndices []uint64
	scanIndices := func(t table.Table, prefix string, keySize int, indices *[]uint64) {
		padding := strings.Repeat("0", len(prefix)%2)
		start, decodeErr := hex.DecodeString(prefix + padding)
		if decodeErr != nil || err != nil {
			return
		}
		err = v.Rows.Scan(t.NewKey(start), (t + 1).NewKey(nil), func(key, value []byte) (bool, error) {
			var index table.IndexRow
			if len(*indices) == limit || !strings.HasPrefix(hex.EncodeToString(key[2:]), prefix) {
				return false, nil
			}
			err := table.DecodeRow(key, value, &index)
			if uint64(index) < v.Size && (keySize == 0 || len(key) == 2+keySize) {
				*indices = append(*indices, uint64(index))
			}
			return true, err
		})
	}
	scanIndices(table.PublicKeys, prefix, 0, &vaultIndices)
	scanIndices(table.PublicKeys, "02"+prefix, compressedKeySize, &vaultIndices)
	scanIndices(table.PublicKeys, "03"+prefix, compressedKeySize, &vaultIndices)
	scanIndices(table.SessionIDs, prefix, 0, &sessionIndices)
	scanIndices(table.RequestIDs, prefix, 0, &matches.RequestIndices)
	for _, openIndex := range vaultIndices {
		vault, readErr := v.GetIssuedVault(openIndex)
		if !errors.Is(readErr, table.ErrNotFound) {
			matches.Vaults, err = append(matches.Vaults, vault), cmp.Or(err, readErr)
		}
	}
	for _, openIndex := range sessionIndices {
		if session, readErr := v.GetSession(openIndex); !errors.Is(readErr, table.ErrPruned) {
			matches.Sessions, err = append(matches.Sessions, session), cmp.Or(err, readErr)
		}
	}
	return matches, err
}
