package protocol

import "github.com/fuller-keyforge/keyforge/internal/crypto/signature"

// OwnerQuorum is the number of replicas that vouch for a vault's owner. One of any two is not compromised, and the
// statement does not depend on the ledger's branch.
const OwnerQuorum = 2

// ComputeTenantVaultHash replaces ComputeVaultHash for a vault whose first session has protocol version 3 or later.
// The salt hides the tenant from operators, so it cannot also show the tenant whose vault this is.
func ComputeTenantVaultHash(salt Digest, tenant, vaultID string) Digest {
	return ComputeDigest("tenant-vault", salt[:], []byte(tenant), []byte(vaultID))
}

// OwnerClaim says that TenantKey belongs to Tenant, and that Salt is that of its vault with VaultID.
type OwnerClaim struct {
	TenantKey       signature.PublicKey
	Tenant, VaultID string
	Salt            Digest
}

// ComputeDigest returns what replicas sign.
func (o *OwnerClaim) ComputeDigest(clusterID ClusterID) Digest {
	return ComputeDigest("vault-owner", clusterID[:], o.TenantKey[:], []byte(o.Tenant), []byte(o.VaultID), o.Salt[:])
}
