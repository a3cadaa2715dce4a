package record

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// DefaultClosingDelay is the time for which a tenant can reopen a vault.
const DefaultClosingDelay = 7 * 24 * time.Hour

// LastClosingStep is the number of equal intervals in the closing delay. The ledger records the end of each, so that
// a restarted replica has to measure only one of them again.
const LastClosingStep = 7

// ClosingID names one request to close or reopen a vault.
type ClosingID struct {
	// PublicKey names the key, in RFC 9591 encoding.
	PublicKey []byte
	// Sequence counts the key's requests from 1, and skips ahead at each recovery.
	Sequence uint64
}

// Transcode implements wire.Value.
func (i *ClosingID) Transcode(c *wire.Codec) {
	c.Bytes(&i.PublicKey, maxPublicKeySize)
	wire.Uint(c, &i.Sequence)
}

// RequestClosing is a tenant's request to start the closing delay of a vault, or to cancel it.
type RequestClosing struct {
	ClosingID
	IsReopening bool
	// Expiry is the latest time at which the delay can start, so that a replica cannot keep the request for later.
	Expiry    Timestamp
	TenantKey signature.PublicKey
	// Signature is TenantKey's, of ComputeDigest.
	Signature signature.Signature
	// Approval is the recovery key's signature of the same digest. Only a tenant with a credential chain needs it, and
	// only to close.
	Approval *protocol.SpendingSignature
}

// Transcode implements wire.Value. It omits Approval.
func (r *RequestClosing) Transcode(c *wire.Codec) {
	r.ClosingID.Transcode(c)
	c.Bool(&r.IsReopening)
	wire.Uint(c, &r.Expiry)
	c.Fixed(r.TenantKey[:])
	c.Fixed(r.Signature[:])
}

// ComputeDigest returns what the tenant signs.
func (r *RequestClosing) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	encoded := wire.Encode(r)
	return protocol.ComputeDigest("closing", clusterID[:], encoded[:len(encoded)-len(r.Signature)])
}

// ClosingStep is a replica's statement about a closing. Step 0 says whether the request has expired on its wall clock.
// Each later step says that one interval has passed on its monotonic clock since it applied the previous step.
type ClosingStep struct {
	ClosingID
	Number    uint32
	IsExpired bool
}

// Transcode implements wire.Value.
func (s *ClosingStep) Transcode(c *wire.Codec) {
	s.ClosingID.Transcode(c)
	wire.Uint(c, &s.Number)
	c.Bool(&s.IsExpired)
}

// ComputeDigest returns what a replica signs. scope is the result of ledger.View.GetStatementScope.
func (s *ClosingStep) ComputeDigest(scope protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("closing-step", scope[:], wire.Encode(s))
}

// AdvanceClosing records a step.
type AdvanceClosing struct {
	ClosingStep
	// IsRevoked is set exactly if the request's tenant key is revoked. Nobody signs it.
	IsRevoked bool
	// Approvals holds ClockQuorum signatures, in ascending signer order.
	Approvals []protocol.Approval
}

// Transcode implements wire.Value.
func (a *AdvanceClosing) Transcode(c *wire.Codec) {
	a.ClosingStep.Transcode(c)
	c.Bool(&a.IsRevoked)
	wire.List(c, &a.Approvals, ClockQuorum)
}

// ReopensVault reports whether the record cancels the closing.
func (a *AdvanceClosing) ReopensVault() bool { return a.IsExpired || a.IsRevoked }

// ClosesVault reports whether the vault is closed permanently from this record on.
func (a *AdvanceClosing) ClosesVault() bool { return a.Number == LastClosingStep && !a.ReopensVault() }
