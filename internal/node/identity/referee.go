package identity

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// DeriveVRFKey returns the key of committee draws and key offsets. It requires RefereeSecret.
func (k *KeyFile) DeriveVRFKey() *signature.PrivateKey {
	return signature.NewPrivateKey(deriveSubkey(k.RefereeSecret, "keyforge/v1/vrf-key"))
}

// DeriveVaultHashKey returns the key that hides vault IDs in the ledger. It requires RefereeSecret.
func (k *KeyFile) DeriveVaultHashKey() Secret {
	return deriveSubkey(k.RefereeSecret, "keyforge/v1/vault-hash-key")
}

// DeriveSegmentSecret returns the secret of segment.DeriveKeys. It requires RefereeSecret.
func (k *KeyFile) DeriveSegmentSecret() Secret {
	return deriveSubkey(k.RefereeSecret, "keyforge/v1/segment-secret")
}

// DeriveArchiveSecret returns the secret of archive.NewKey. It requires RefereeSecret.
func (k *KeyFile) DeriveArchiveSecret() Secret {
	return deriveSubkey(k.RefereeSecret, "keyforge/v1/archive-secret")
}

func deriveSubkey(s *Secret, label string) Secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(label))
	return Secret(mac.Sum(nil))
}
