package client

import (
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// linkStatement is the statement of a replacement of the spending key or of the approvers.
type linkStatement struct {
	// Chain is the one that Link extends.
	Chain protocol.CredentialChain
	Link  protocol.ChainLink
	// Branch is that of the link's binding, or nil if the referee accepts none.
	Branch *protocol.BranchID
	// backdatedAt is set by limitSequence.
	backdatedAt time.Time
}

func (s *linkStatement) Transcode(c *wire.Codec) {
	s.Chain.Transcode(c)
	// Branch takes the link's signature field, which release 0.5.0 ignores. That machine then signs no binding.
	link := s.Link
	if s.Branch != nil {
		link.Signature = s.Branch[:]
	}
	if link.Transcode(c); !c.IsDecoding() {
		return
	}
	if len(link.Signature) == len(protocol.BranchID{}) {
		s.Branch, link.Signature = new(protocol.BranchID(link.Signature)), nil
	}
	s.Link = link
}

func (s *linkStatement) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return s.Link.ComputeDigest(s.Chain.Root.ComputeDigest(clusterID))
}

// limitSequence dates a bound link by this machine's clock, if checkSequence would refuse it. Its binding shows the
// referee that it is not outdated.
func (s *linkStatement) limitSequence() {
	if now := time.Now(); s.Branch != nil && s.Link.Sequence > s.computeSequence(now.Add(maxClockLag)) {
		s.Link.Sequence, s.backdatedAt = s.computeSequence(now), now
	}
}

// checkSequence keeps replicas or a compromised host from obtaining a link that outranks those that the tenant signs
// later. They could withhold it, and bring its spending key back after a replacement.
func (s *linkStatement) checkSequence(clusterID protocol.ClusterID) error {
	now := time.Now()
	if limit := s.computeSequence(now.Add(maxClockLag)); s.Link.Sequence > limit {
		return fmt.Errorf("the link's sequence is %d, expected at most %d; it encodes a time, so set this "+
			"machine's clock if it is not %s now, and otherwise distrust the host that sent the request", s.Link.Sequence,
			limit, now.UTC().Format(time.RFC3339))
	}
	return s.Chain.VerifyLink(clusterID)
}

// computeSequence returns the sequence that Link would have if it were requested at requestTime.
func (s *linkStatement) computeSequence(requestTime time.Time) uint64 {
	current := s.Chain.GetHighestLink()
	if s.startsPolicyEpoch() {
		return current.ComputeNextEpochSequence(requestTime)
	}
	return current.ComputeNextSequence(requestTime)
}

func (s *linkStatement) startsPolicyEpoch() bool {
	return s.Link.GetPolicyEpoch() > new(s.Chain.GetHighestLink()).GetPolicyEpoch()
}

func (s *linkStatement) describeEffect() string {
	current := s.Chain.GetHighestLink()
	text := fmt.Sprintf("make %x the spending key of tenant %q instead of %x", s.Link.SpendingKey, s.Chain.Root.Tenant,
		current.SpendingKey)
	// The request may hide the current approvers by presenting an earlier link, so this also reports their absence.
	text += fmt.Sprintf(", with signatures that need %s", auditlog.DescribePolicy(s.Link.Policy))
	if current.Policy != nil && s.Link.Policy == nil {
		text += ", which REMOVES the current approvers"
	} else if s.startsPolicyEpoch() {
		text += ", which REPLACES any current approvers"
	}
	if !s.backdatedAt.IsZero() {
		text += fmt.Sprintf(". WARNING: the request is dated after this machine's time, %s, which the link gets instead. "+
			"If that time is wrong, three compromised replicas could override the link with one that they have withheld, and "+
			"after a last resort no key may sign, so set the clock and repeat this command. Otherwise distrust the host that "+
			"sent the request",
			s.backdatedAt.UTC().Format(time.RFC3339))
	}
	return text
}

// signedLink is a link with the signature of its binding, which may be empty.
type signedLink struct {
	protocol.ChainLink
	binding []byte
}

// linkAnswer is the result of an offline machine for a linkStatement with a Branch.
type linkAnswer struct {
	sequence           uint64
	signature, binding []byte
}

func (a *linkAnswer) Transcode(c *wire.Codec) {
	const maxSignatureSize = 128
	wire.Uint(c, &a.sequence)
	c.Bytes(&a.signature, maxSignatureSize)
	c.Bytes(&a.binding, maxSignatureSize)
}

func (s *linkStatement) computeBindingDigest(clusterID protocol.ClusterID) protocol.Digest {
	return s.Link.ComputeBindingDigest(s.Chain.Root.ComputeDigest(clusterID), new(s.Chain.GetHighestLink()), *s.Branch)
}

// bindLink signs the binding of Link, whose signature is signed.
func (s *linkStatement) bindLink(
	recoveryKey crypto.Signer, clusterID protocol.ClusterID, signed protocol.SpendingSignature,
) (*linkAnswer, error) {
	binding, err := protocol.NewSpendingSignature(recoveryKey, s.computeBindingDigest(clusterID))
	return &linkAnswer{s.Link.Sequence, signed.Value, binding.Value}, err
}

// signLink has recoveryKey sign link, which extends chain. An offline machine may lower the sequence.
func (c *Client) signLink(
	ctx context.Context, recoveryKey crypto.Signer, status *SpendingKeyStatus, chain protocol.CredentialChain,
	link protocol.ChainLink,
) (signedLink, error) {
	s, clusterID := &linkStatement{Chain: chain, Link: link}, c.getClusterID()
	if branch, _ := hex.DecodeString(status.GetBindingBranch()); len(branch) == len(protocol.BranchID{}) {
		s.Branch = new(protocol.BranchID(branch))
	}
	offline, isOffline := recoveryKey.(*OfflineSigner)
	if !isOffline || s.Branch == nil {
		signed, err := c.signStatement(ctx, recoveryKey, s)
		if link.Signature = signed.Value; err != nil || s.Branch == nil {
			return signedLink{ChainLink: link}, err
		}
		answer, err := s.bindLink(bindSigner(ctx, recoveryKey), clusterID, signed)
		return signedLink{link, answer.binding}, err
	}
	signed, err := offline.requestSignature(clusterID, s)
	if err != nil {
		return signedLink{}, err
	}
	var answer linkAnswer
	err = signed.VerifyDigest(s.ComputeDigest(clusterID))
	if err == nil || wire.Decode(signed.Value, &answer) != nil { // Release 0.5.0 returns only the link's signature.
		link.Signature = signed.Value
		return signedLink{ChainLink: link}, err
	}
	s.Link.Sequence, s.Link.Signature = answer.sequence, answer.signature
	signed.Value = answer.signature
	binding := protocol.SpendingSignature{Key: signed.Key, Value: answer.binding}
	return signedLink{s.Link, answer.binding}, cmp.Or(signed.VerifyDigest(s.ComputeDigest(clusterID)),
		binding.VerifyDigest(s.computeBindingDigest(clusterID)))
}
