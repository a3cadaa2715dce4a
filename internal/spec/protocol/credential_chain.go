package protocol

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ChainRoot is link 0 of a tenant's credential chain. It never changes.
type ChainRoot struct {
	Tenant      string
	SpendingKey SpendingKey
	// RecoveryKey signs later links, exports and closings, and never a message.
	RecoveryKey SpendingKey
}

// Transcode implements wire.Value.
func (r *ChainRoot) Transcode(c *wire.Codec) {
	c.String(&r.Tenant, MaxNameSize)
	r.SpendingKey.Transcode(c)
	r.RecoveryKey.Transcode(c)
}

// ComputeDigest returns the hash that pins and later links bind.
func (r *ChainRoot) ComputeDigest(clusterID ClusterID) Digest {
	return computeValueDigest("credential-root", r, clusterID[:])
}

// ChainLink replaces every link with a lower sequence for which it passes CheckTimeOrder.
type ChainLink struct {
	// Sequence is above 0, and need not be consecutive. See ComputeNextSequence.
	Sequence    uint64
	SpendingKey SpendingKey
	// Signature is the recovery key's, of ComputeDigest.
	Signature []byte
	// Policy is nil if the spending key alone authorizes a signature. It exists from Version6.
	Policy *ApprovalPolicy
}

// Transcode implements wire.Value, for a link that no other field follows. Elsewhere, use TranscodeLink.
func (l *ChainLink) Transcode(c *wire.Codec) {
	l.transcodeWithoutPolicy(c)
	if c.HasSuffix(l.Policy != nil) {
		wire.Pointee(c, &l.Policy)
	}
}

func (l *ChainLink) transcodeWithoutPolicy(c *wire.Codec) {
	wire.Uint(c, &l.Sequence)
	l.SpendingKey.Transcode(c)
	c.Bytes(&l.Signature, maxSpendingSignatureSize)
}

// TranscodeLink transcodes 0 for nil, 1 and a link without a policy, or 2, a link and its policy.
func TranscodeLink(c *wire.Codec, link **ChainLink) {
	const absentLink, plainLink, linkWithPolicy uint8 = 0, 1, 2
	kind := absentLink
	if *link != nil {
		if kind = plainLink; (*link).Policy != nil {
			kind = linkWithPolicy
		}
	}
	if wire.Uint(c, &kind); kind > linkWithPolicy {
		c.Fail("the kind of the link is %d, expected 0, 1 or 2", kind)
	}
	if c.IsDecoding() {
		if *link = nil; kind != absentLink {
			*link = new(ChainLink)
		}
	}
	if kind != absentLink {
		(*link).transcodeWithoutPolicy(c)
	}
	if kind == linkWithPolicy {
		wire.Pointee(c, &(*link).Policy)
	}
}

// ComputeDigest returns what the recovery key signs. rootDigest is the result of ChainRoot.ComputeDigest.
func (l *ChainLink) ComputeDigest(rootDigest Digest) Digest {
	if l.Policy != nil {
		return computeValueDigest("approver-link", l.Policy, rootDigest[:], encodeInteger(l.Sequence), l.SpendingKey)
	}
	return ComputeDigest("credential-link", rootDigest[:], encodeInteger(l.Sequence), l.SpendingKey)
}

// ComputeBindingDigest returns what the recovery key signs to let l replace predecessor and no other link. branch is
// that of the latest recovery with a loss, or zero.
func (l *ChainLink) ComputeBindingDigest(rootDigest Digest, predecessor *ChainLink, branch BranchID) Digest {
	linkDigest, predecessorDigest := l.ComputeDigest(rootDigest), predecessor.ComputeDigest(rootDigest)
	return ComputeDigest("link-binding", linkDigest[:], predecessorDigest[:], branch[:])
}

// HasSameStatement reports whether other differs at most in its signature.
func (l *ChainLink) HasSameStatement(other *ChainLink) bool {
	return l.ComputeDigest(Digest{}) == other.ComputeDigest(Digest{})
}

// CredentialChain is a tenant's link 0 and its highest link. The links between them decide nothing.
type CredentialChain struct {
	Root ChainRoot
	// Latest is nil until the first spending key is replaced.
	Latest *ChainLink
}

// Transcode implements wire.Value.
func (h *CredentialChain) Transcode(c *wire.Codec) {
	h.Root.Transcode(c)
	TranscodeLink(c, &h.Latest)
}

// GetHighestLink returns Latest, or link 0 as an unsigned link.
func (h *CredentialChain) GetHighestLink() ChainLink {
	if h.Latest == nil {
		return ChainLink{SpendingKey: h.Root.SpendingKey}
	}
	return *h.Latest
}

// ListLinks returns link 0 and the highest link, which may be the same.
func (h *CredentialChain) ListLinks() []ChainLink {
	return []ChainLink{{SpendingKey: h.Root.SpendingKey}, h.GetHighestLink()}
}

// GetAuthorizingKey returns the only key whose signature authorizes purpose.
func (h *CredentialChain) GetAuthorizingKey(purpose Purpose) SpendingKey {
	if purpose.IsSigning() {
		return h.GetHighestLink().SpendingKey
	}
	return h.Root.RecoveryKey
}

// VerifyLink checks that the recovery key signed Latest, if that is set.
func (h *CredentialChain) VerifyLink(clusterID ClusterID) error {
	if h.Latest == nil {
		return nil
	}
	if h.Latest.Sequence == 0 {
		return errors.New("the sequence of a later link is 0, expected at least 1")
	}
	signed := SpendingSignature{Key: h.Root.RecoveryKey, Value: h.Latest.Signature}
	if err := signed.VerifyDigest(h.Latest.ComputeDigest(h.Root.ComputeDigest(clusterID))); err != nil {
		return fmt.Errorf("link %d of tenant %q: %w", h.Latest.Sequence, h.Root.Tenant, err)
	}
	return nil
}

// DeriveTenantSalt returns the value from which a tenant derives the salts of its pins, also without the referee.
func DeriveTenantSalt(vaultHashKey [32]byte, tenant string) Digest {
	return ComputeDigest("tenant-salt", vaultHashKey[:], []byte(tenant))
}

// DerivePinSalt returns the salt of one vault's pin. It does not let a holder test a guessed vault ID.
func DerivePinSalt(tenantSalt Digest, vaultID string) Digest {
	return ComputeDigest("pin-salt", tenantSalt[:], []byte(vaultID))
}

// ComputePin returns Descriptor.Pin. The salt hides which keys have the same tenant. Each scheme has its own domain,
// so holders, which keep a pin through every reshare, need not store the scheme.
func ComputePin(scheme Scheme, pinSalt, rootDigest Digest) Digest {
	if scheme == SchemeECDSA {
		return ComputeDigest("credential-pin-ecdsa", pinSalt[:], rootDigest[:])
	}
	return ComputeDigest("credential-pin", pinSalt[:], rootDigest[:])
}

// TranscodePin transcodes 0 for a zero pin. Otherwise it transcodes scheme plus 1, and the pin.
func TranscodePin(c *wire.Codec, scheme *Scheme, pin *Digest) {
	var kind Scheme
	if *pin != (Digest{}) {
		kind = *scheme + 1
	}
	wire.Uint(c, &kind)
	if kind == 0 {
		return
	}
	if kind > SchemeECDSA+1 {
		c.Fail("the kind of the pin is %d, expected 0, 1 or 2", uint8(kind))
	}
	if c.IsDecoding() {
		*scheme = kind - 1
	}
	c.Fixed(pin[:])
	if *pin == (Digest{}) {
		c.Fail("the pin is present and zero")
	}
}

// NeedsOrigin reports whether a client must also verify the key's generation 0. Holders deal any unpinned key into a
// reshare with any vault hash and pin, so those say nothing about who knows the private key.
func (d *Descriptor) NeedsOrigin() bool { return d.IsReshare() && d.Pin != Digest{} }

// PinOpening shows a holder whose authorization a pinned key needs.
type PinOpening struct {
	Salt  Digest
	Chain CredentialChain
}

// Transcode implements wire.Value.
func (o *PinOpening) Transcode(c *wire.Codec) {
	c.Fixed(o.Salt[:])
	o.Chain.Transcode(c)
}

// OpenPin returns the scheme under which the opening is that of pin. It does not verify the chain's latest link.
func (o *PinOpening) OpenPin(clusterID ClusterID, pin Digest) (Scheme, error) {
	rootDigest := o.Chain.Root.ComputeDigest(clusterID)
	for scheme := range SchemeECDSA + 1 {
		if ComputePin(scheme, o.Salt, rootDigest) == pin {
			return scheme, nil
		}
	}
	return 0, fmt.Errorf("the key's pin %s is not that of the credential chain with recovery key %x", pin,
		o.Chain.Root.RecoveryKey)
}

// VerifyPin checks that OpenPin returns scheme.
func (o *PinOpening) VerifyPin(clusterID ClusterID, scheme Scheme, pin Digest) error {
	pinnedScheme, err := o.OpenPin(clusterID, pin)
	if err == nil && pinnedScheme != scheme {
		return fmt.Errorf("the key's pin %s is for scheme %s, not %s", pin, pinnedScheme, scheme)
	}
	return err
}

// CheckSigner returns an error unless authorization names the chain's key for its purpose. It verifies no signature.
func (h *CredentialChain) CheckSigner(authorization *Authorization) error {
	switch signer := authorization.Signature.Key; {
	case bytes.Equal(signer, h.GetAuthorizingKey(authorization.Purpose)):
		return nil
	case authorization.Purpose.IsSigning():
		return fmt.Errorf("key %x is not the current spending key of tenant %q; see `keyforge spending-key status`",
			signer, h.Root.Tenant)
	default:
		return fmt.Errorf("key %x is not the recovery key of tenant %q; an export needs --recovery-key", signer,
			h.Root.Tenant)
	}
}

// Grant is an authorization with what a holder needs to verify it alone.
type Grant struct {
	Authorization Authorization
	// Opening is nil if the tenant has no credential chain.
	Opening *PinOpening
	// Approvals belongs only to a signature, whose grant is never encoded.
	Approvals *SpendingApprovals
}

// Transcode implements wire.Value. It omits Approvals.
func (g *Grant) Transcode(c *wire.Codec) {
	g.Authorization.Transcode(c)
	wire.Optional(c, &g.Opening)
}

// ParseGrant decodes the hexadecimal encoding of a grant. It verifies nothing.
func ParseGrant(text string) (*Grant, error) {
	grant := new(Grant)
	encoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err := cmp.Or(err, wire.Decode(encoded, grant)); err != nil {
		return nil, fmt.Errorf("expected a grant as `keyforge spending-key authorize-export` prints it: %w", err)
	}
	return grant, nil
}
