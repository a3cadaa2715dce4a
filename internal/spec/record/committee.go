package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const maxPublicKeySize = 33

// RequestRedraw is a tenant's request for a whole new committee. It authorizes one draw, by the key's next Open.
type RequestRedraw struct {
	// PublicKey names the key, in RFC 9591 encoding.
	PublicKey []byte
	// Generation is the latest one that the tenant has seen.
	Generation uint32
	// Nonce is random. It distinguishes a new request from one whose committee has failed.
	Nonce     [16]byte
	TenantKey signature.PublicKey
	// Signature is TenantKey's, of ComputeDigest.
	Signature signature.Signature
	// Approval is the spending key's signature of the same digest, if the tenant has a credential chain.
	Approval *protocol.SpendingSignature
}

// Transcode implements wire.Value. It omits Approval.
func (r *RequestRedraw) Transcode(c *wire.Codec) {
	c.Bytes(&r.PublicKey, maxPublicKeySize)
	wire.Uint(c, &r.Generation)
	c.Fixed(r.Nonce[:])
	c.Fixed(r.TenantKey[:])
	c.Fixed(r.Signature[:])
}

// ComputeDigest returns what the tenant signs.
func (r *RequestRedraw) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	encoded := wire.Encode(r)
	return protocol.ComputeDigest("redraw", clusterID[:], encoded[:len(encoded)-len(r.Signature)])
}

// ExemptKeys lets retirements complete although the listed generations have not moved, at protocol version 3.
type ExemptKeys struct {
	// IssueIndices are the ledger indices of the generations' Issue records.
	IssueIndices []uint64
}

// Transcode implements wire.Value.
func (e *ExemptKeys) Transcode(c *wire.Codec) { wire.UintList(c, &e.IssueIndices, MaxBatchSize) }

// Describe implements Action.
func (e *ExemptKeys) Describe() string {
	return fmt.Sprintf("let operators retire without moving the keys at ledger indices %v", e.IssueIndices)
}

// ExemptBranchKeys replaces ExemptKeys from protocol version 4. After a restore, ledger indices name other keys, so it
// applies only to a ledger that extends the checkpoint of Size and Root.
type ExemptBranchKeys struct {
	ExemptKeys
	Size uint64
	Root protocol.Digest
}

// Transcode implements wire.Value.
func (e *ExemptBranchKeys) Transcode(c *wire.Codec) {
	e.ExemptKeys.Transcode(c)
	wire.Uint(c, &e.Size)
	c.Fixed(e.Root[:])
}

// Describe implements Action.
func (e *ExemptBranchKeys) Describe() string {
	return fmt.Sprintf("%s of the ledger whose first %d entries have the root %s", e.ExemptKeys.Describe(), e.Size, e.Root)
}
