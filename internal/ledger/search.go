package ledger

import "errors"

// SearchVault is FindVaultByPublicKey for user input, which may also be the x coordinate of a secp256k1 key.
func (v *View) SearchVault(publicKey []byte) (vault *Vault, err error) {
	for _, prefix := range [][]byte{nil, {2}, {3}} {
		if vault, err = v.FindVaultByPublicKey(append(prefix, publicKey...)); !errors.Is(err, ErrNotFound) ||
			len(publicKey) != 32 {
			break
		}
	}
	return vault, err
}
