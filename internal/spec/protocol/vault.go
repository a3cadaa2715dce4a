package protocol

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxVaultIDSize is the limit of a vault ID, in bytes.
const MaxVaultIDSize = 256

// ValidateVaultID checks a vault ID. Vault IDs are compared byte for byte, without normalization.
func ValidateVaultID(vaultID string) error {
	switch {
	case vaultID == "":
		return fmt.Errorf("the vault ID is empty, expected 1 to %d bytes", MaxVaultIDSize)
	case len(vaultID) > MaxVaultIDSize:
		return fmt.Errorf("vault ID %.32q... is too long: %d bytes, expected 1 to %d", vaultID, len(vaultID), MaxVaultIDSize)
	case !utf8.ValidString(vaultID):
		return fmt.Errorf("vault ID %q is not valid UTF-8", vaultID)
	case strings.ContainsFunc(vaultID, unicode.IsControl):
		return fmt.Errorf("vault ID %q contains a control character", vaultID)
	case strings.TrimSpace(vaultID) != vaultID:
		return fmt.Errorf("vault ID %q starts or ends with white space", vaultID)
	}
	return nil
}

// DeriveVaultSalt returns the salt of one vault's hash. The referee reveals it only to the vault's tenant.
func DeriveVaultSalt(vaultHashKey [32]byte, tenant, vaultID string) Digest {
	return ComputeDigest("vault-salt", vaultHashKey[:], []byte(tenant), []byte(vaultID))
}

// ComputeVaultHash returns Descriptor.VaultHash. With the salt, a tenant checks that a key belongs to its
// vault; without it, nobody can test a guessed vault ID.
func ComputeVaultHash(salt Digest, vaultID string) Digest {
	return ComputeDigest("vault", salt[:], []byte(vaultID))
}
