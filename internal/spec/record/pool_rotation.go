package record

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RotationClaim is an operator's statement that it created an epoch's secret after it had learned of a RotatePool.
type RotationClaim struct {
	// RotationID is the digest of that SignedAction, or zero for one from before protocol version 6.
	RotationID protocol.Digest
	Signature  signature.Signature
}

// SignRotationClaim returns the claim for keys of the operator with signingKey.
func SignRotationClaim(
	clusterID protocol.ClusterID, signingKey *signature.PrivateKey, rotationID protocol.Digest, keys *protocol.EpochKeys,
) *RotationClaim {
	claim := &RotationClaim{RotationID: rotationID}
	claim.Signature = signingKey.Sign(claim.ComputeDigest(clusterID, keys))
	return claim
}

// ComputeDigest returns what the operator signs.
func (r *RotationClaim) ComputeDigest(clusterID protocol.ClusterID, keys *protocol.EpochKeys) protocol.Digest {
	return protocol.ComputeDigest("rotation-claim", clusterID[:], r.RotationID[:], wire.Encode(keys))
}

// Transcode implements wire.Value.
func (r *RotationClaim) Transcode(c *wire.Codec) {
	c.Fixed(r.RotationID[:])
	c.Fixed(r.Signature[:])
}

// rotatedEpoch is the variant of a RegisterEpoch with a Rotation.
type rotatedEpoch RegisterEpoch

func (r *rotatedEpoch) getBase() Body { return (*RegisterEpoch)(r) }

// Transcode implements wire.Value.
func (r *rotatedEpoch) Transcode(c *wire.Codec) {
	r.getBase().Transcode(c)
	transcodeRequired(c, &r.Rotation)
}
