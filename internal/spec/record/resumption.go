package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ResumeTenant ends the suspension of a tenant after a lossy recovery. As an Action, it applies to a tenant that had no
// recovery key at that time.
type ResumeTenant struct {
	Tenant string
	// Size and Root name the ledger that the signer has reviewed. It must hold the latest lossy recovery.
	Size uint64
	Root protocol.Digest
}

// Transcode implements wire.Value.
func (r *ResumeTenant) Transcode(c *wire.Codec) {
	c.String(&r.Tenant, protocol.MaxNameSize)
	wire.Uint(c, &r.Size)
	c.Fixed(r.Root[:])
}

// Describe implements Action.
func (r *ResumeTenant) Describe() string {
	return fmt.Sprintf("ended the suspension of tenant %s on the ledger whose first %d entries have the root %s", r.Tenant,
		r.Size, r.Root)
}

// ComputeDigest returns what the recovery key signs in a SignedResumption.
func (r *ResumeTenant) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("tenant-resumption", clusterID[:], wire.Encode(r))
}

// SignedResumption is the ResumeTenant of a tenant that has a recovery key.
type SignedResumption struct {
	Resumption ResumeTenant
	Approval   protocol.SpendingSignature
}

// Transcode implements wire.Value.
func (s *SignedResumption) Transcode(c *wire.Codec) {
	s.Resumption.Transcode(c)
	s.Approval.Transcode(c)
}
