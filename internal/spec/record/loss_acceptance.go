package record

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AcceptLoss lets a tenant create keys again after a RecoverReferee, in protocol version 5. ResumeTenant replaces it.
type AcceptLoss struct {
	// Size and Root name the ledger that the tenant has compared with its records. It must hold the latest recovery.
	Size      uint64
	Root      protocol.Digest
	TenantKey signature.PublicKey
	// Signature is TenantKey's, of ComputeDigest.
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (a *AcceptLoss) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Size)
	c.Fixed(a.Root[:])
	c.Fixed(a.TenantKey[:])
	c.Fixed(a.Signature[:])
}

// ComputeDigest returns what the tenant signs.
func (a *AcceptLoss) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	encoded := wire.Encode(a)
	return protocol.ComputeDigest("loss-acceptance", clusterID[:], encoded[:len(encoded)-len(a.Signature)])
}
