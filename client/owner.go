package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// tenantIdentity is the tenant of the client's certificate. It is safe for concurrent use.
type tenantIdentity struct {
	authority protocol.AuthoritySource
	key       signature.PublicKey
	// name is nil until the genesis or protocol.OwnerQuorum replicas have named the tenant.
	name atomic.Pointer[string]
}

func newTenantIdentity(authority protocol.AuthoritySource, certificate tls.Certificate) *tenantIdentity {
	tenant := &tenantIdentity{authority: authority}
	if signer, isSigner := certificate.PrivateKey.(crypto.Signer); isSigner {
		key, _ := signer.Public().(ed25519.PublicKey) // The referee refuses any other type.
		copy(tenant.key[:], key)
	}
	tenants := authority.GetAuthority().Genesis.Tenants
	if index := protocol.FindParty(tenants, tenant.key); index >= 0 {
		tenant.name.Store(&tenants[index].Name)
	}
	return tenant
}

// getName returns "" while the name is unknown.
func (t *tenantIdentity) getName() string {
	if name := t.name.Load(); name != nil {
		return *name
	}
	return ""
}

// verifyOwner checks that vaultHash is that of this tenant's vault with the certificate's ID.
func (t *tenantIdentity) verifyOwner(certificate *keyforgev1.KeyCertificate, vaultHash protocol.Digest) error {
	claim := protocol.OwnerClaim{TenantKey: t.key, Tenant: certificate.GetTenant(), VaultID: certificate.GetVaultId()}
	copy(claim.Salt[:], certificate.GetVaultSalt())
	bindsTenant := vaultHash == protocol.ComputeTenantVaultHash(claim.Salt, claim.Tenant, claim.VaultID)
	if !bindsTenant && vaultHash != protocol.ComputeVaultHash(claim.Salt, claim.VaultID) {
		return errors.New("its session belongs to another vault")
	}
	if name := t.name.Load(); bindsTenant && name != nil && *name == claim.Tenant {
		return nil
	}
	approvals := make([]protocol.Approval, len(certificate.GetOwnerApprovals()))
	for index, encoded := range certificate.GetOwnerApprovals() {
		if err := wire.Decode(encoded, &approvals[index]); err != nil {
			return err
		}
	}
	authority := t.authority.GetAuthority()
	digest := claim.ComputeDigest(authority.Genesis.ClusterID)
	if err := authority.VerifyReplicaApprovals(protocol.OwnerQuorum, digest, approvals); err != nil {
		return fmt.Errorf("it may belong to another tenant: %w", err)
	}
	t.name.Store(&claim.Tenant)
	return nil
}
