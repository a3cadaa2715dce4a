package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxOwnerVaultCount is the most vaults in one OwnerRequest.
const MaxOwnerVaultCount = 1024

// OwnerRequest asks a replica to sign the protocol.OwnerClaim of each vault of the tenant with TenantKey.
type OwnerRequest struct {
	ID        uint64
	TenantKey signature.PublicKey
	VaultIDs  []string
}

// Transcode implements wire.Value.
func (m *OwnerRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	c.Fixed(m.TenantKey[:])
	wire.ListFunc(c, &m.VaultIDs, MaxOwnerVaultCount, func(id *string, c *wire.Codec) {
		c.String(id, protocol.MaxVaultIDSize)
	})
}

// OwnerResponse holds one signature per vault of the OwnerRequest with ID.
type OwnerResponse struct {
	ID         uint64
	Signatures []signature.Signature
}

// Transcode implements wire.Value.
func (m *OwnerResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.ListFunc(c, &m.Signatures, MaxOwnerVaultCount, func(s *signature.Signature, c *wire.Codec) { c.Fixed(s[:]) })
}
