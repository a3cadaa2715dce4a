package identity

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// DeriveVRFKey returns the key of committee draws and key offsets. It requires RefereeSecret.
func (k *KeyFile) DeriveVRFKey() *signature.PrivateKey {
	return signature.NewPrivateKey(k.RefereeSecret.deriveSubkey("keyforge/v1/vrf-key"))
}

// DeriveVaultHashKey returns the key that hides vault IDs in the ledger. It requires RefereeSecret.
func (k *KeyFile) DeriveVaultHashKey() Secret {
	return k.RefereeSecret.deriveSubkey("keyforge/v1/vault-hash-key")
}

func (s Secret) deriveSubkey(label string) Secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(label))
	return Secret(mac.Sum(nil))
}
