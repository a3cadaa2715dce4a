package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Limits of approvals.
const (
	// MaxApproverCount limits the keys of an ApprovalPolicy, required ones included.
	MaxApproverCount = 16
	// MaxApprovalLifetime limits the time from an authorization's expiry to that of its approvals.
	MaxApprovalLifetime = 24 * time.Hour
	// MaxApprovalProofLength lets one approval cover 4096 signatures.
	MaxApprovalProofLength = 12
)

// ApprovalPolicy names the keys that must approve each signature, besides the spending key.
type ApprovalPolicy struct {
	// Quorum is the number of Approvers that must approve. It is 0 only if there are none.
	Quorum    uint32
	Approvers []SpendingKey
	// RequiredApprovers must all approve, and do not count toward Quorum.
	RequiredApprovers []SpendingKey
}

// Transcode implements wire.Value.
func (p *ApprovalPolicy) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Quorum)
	wire.List(c, &p.Approvers, MaxApproverCount)
	wire.List(c, &p.RequiredApprovers, MaxApproverCount)
}

// ValidatePolicy requires distinct valid keys that differ from tenantKeys, and a quorum that they can reach.
func (p *ApprovalPolicy) ValidatePolicy(tenantKeys ...SpendingKey) error {
	keys := p.ListKeys()
	switch count := len(p.Approvers); {
	case len(keys) == 0 || len(keys) > MaxApproverCount:
		return fmt.Errorf("the policy has %d approvers, expected 1 to %d", len(keys), MaxApproverCount)
	case int(p.Quorum) > count || p.Quorum == 0 && count > 0:
		return fmt.Errorf("the quorum is %d, expected %d to %d; required approvers do not count toward it", p.Quorum,
			min(count, 1), count)
	}
	for index, key := range keys {
		switch err := key.ValidateKey(); {
		case err != nil:
			return fmt.Errorf("approver: %w", err)
		case containsKey(keys[:index], key):
			return fmt.Errorf("approver %x is named twice", key)
		case containsKey(tenantKeys, key):
			return fmt.Errorf("approver %x is also the spending key or the recovery key; create a separate one", key)
		}
	}
	return nil
}

func containsKey(keys []SpendingKey, key SpendingKey) bool {
	return slices.ContainsFunc(keys, func(other SpendingKey) bool { return bytes.Equal(other, key) })
}

// HasApprover reports whether key is among Approvers or RequiredApprovers.
func (p *ApprovalPolicy) HasApprover(key SpendingKey) bool {
	return containsKey(p.Approvers, key) || containsKey(p.RequiredApprovers, key)
}

// ListKeys returns Approvers and RequiredApprovers in a new slice. p may be nil.
func (p *ApprovalPolicy) ListKeys() []SpendingKey {
	if p == nil {
		return nil
	}
	return slices.Concat(p.Approvers, p.RequiredApprovers)
}

// ListRemovedKeys returns the keys of p that next lacks. Either may be nil.
func (p *ApprovalPolicy) ListRemovedKeys(next *ApprovalPolicy) []SpendingKey {
	return slices.DeleteFunc(p.ListKeys(), func(key SpendingKey) bool { return next != nil && next.HasApprover(key) })
}

// acceptsEveryQuorumOf reports whether all approvals that satisfy earlier also satisfy p. Either may be nil.
func (p *ApprovalPolicy) acceptsEveryQuorumOf(earlier *ApprovalPolicy) bool {
	if p == nil || earlier == nil {
		return p == nil
	}
	countKeysOutside := func(keys, others []SpendingKey) int {
		return len(slices.DeleteFunc(slices.Clone(keys), func(key SpendingKey) bool { return containsKey(others, key) }))
	}
	// The worst quorum of earlier has as many keys as it can that do not count toward p.Quorum.
	minCount := max(int(earlier.Quorum)-countKeysOutside(earlier.Approvers, p.Approvers), 0) +
		len(earlier.RequiredApprovers) - countKeysOutside(earlier.RequiredApprovers, p.Approvers)
	return minCount >= int(p.Quorum) && countKeysOutside(p.RequiredApprovers, earlier.RequiredApprovers) == 0
}

// CheckKeyReuse refuses a link whose spending key needs an approval that it does not need under an earlier link.
// Replicas could present the earlier link to holders that lack l, so they could not enforce that approval.
func (l *ChainLink) CheckKeyReuse(earlierLinks ...ChainLink) error {
	for _, earlier := range earlierLinks {
		if bytes.Equal(earlier.SpendingKey, l.SpendingKey) && !l.Policy.acceptsEveryQuorumOf(earlier.Policy) {
			return fmt.Errorf("link %d lets spending key %x sign without these approvers, and replicas could present that "+
				"link to holders; enroll the approvers with a new key from `keyforge spending-key create`, and destroy this one",
				earlier.Sequence, l.SpendingKey)
		}
	}
	return nil
}

// CheckQuorum returns an error unless the keys of signatures are distinct approvers that suffice. It verifies none.
func (p *ApprovalPolicy) CheckQuorum(signatures []SpendingSignature) error {
	var signers []SpendingKey
	count := 0
	for _, signed := range signatures {
		if !p.HasApprover(signed.Key) || containsKey(signers, signed.Key) {
			return fmt.Errorf("key %x is not an approver, or has approved twice", signed.Key)
		}
		if signers = append(signers, signed.Key); containsKey(p.Approvers, signed.Key) {
			count++
		}
	}
	if count < int(p.Quorum) {
		return fmt.Errorf("the request has %d of the %d approvals that it needs", count, p.Quorum)
	}
	for _, key := range p.RequiredApprovers {
		if !containsKey(signers, key) {
			return fmt.Errorf("the request lacks the approval of required approver %x", key)
		}
	}
	return nil
}

// SpendingApprovals shows that approvers have allowed an authorization. Each has signed the root of a tree whose leaves
// are the signatures of one request, such as the inputs of a transaction.
type SpendingApprovals struct {
	// Expiry is in milliseconds since the Unix epoch.
	Expiry uint64
	// Proof lists the siblings from the authorization's leaf to the root.
	Proof []Digest
	// Signatures are those of ComputeDigest.
	Signatures []SpendingSignature
	// PolicyEpoch, unless it is 0, is the only one in which the approvals count. It exists from Version7, and an
	// approver that was removed and added again needs it.
	PolicyEpoch uint32
}

// Transcode implements wire.Value. It omits PolicyEpoch.
func (a *SpendingApprovals) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Expiry)
	wire.ListFunc(c, &a.Proof, MaxApprovalProofLength, func(digest *Digest, c *wire.Codec) { c.Fixed(digest[:]) })
	wire.List(c, &a.Signatures, MaxApproverCount)
}

// ComputeApprovalLeaf covers the purpose, the key, the message and the tweaks. It omits the request ID and the expiry,
// which the spending key chooses later.
func (a *Authorization) ComputeApprovalLeaf() Digest {
	return computeValueDigest("approval-leaf",
		&Authorization{Purpose: a.Purpose, PublicKey: a.PublicKey, MessageDigest: a.MessageDigest, Tweaks: a.Tweaks})
}

func computeApprovalNode(a, b Digest) Digest {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return ComputeDigest("approval-node", a[:], b[:])
}

// BuildApprovalTree returns the root of at least one leaf, and each leaf's SpendingApprovals.Proof.
func BuildApprovalTree(leaves []Digest) (root Digest, proofs [][]Digest) {
	if len(leaves) == 1 {
		return leaves[0], make([][]Digest, 1)
	}
	leftRoot, leftProofs := BuildApprovalTree(leaves[:len(leaves)/2])
	rightRoot, rightProofs := BuildApprovalTree(leaves[len(leaves)/2:])
	for _, proof := range leftProofs {
		proofs = append(proofs, append(proof, rightRoot))
	}
	for _, proof := range rightProofs {
		proofs = append(proofs, append(proof, leftRoot))
	}
	return computeApprovalNode(leftRoot, rightRoot), proofs
}

// ComputeTreeRoot returns the root of BuildApprovalTree, given a leaf and its proof.
func ComputeTreeRoot(leaf Digest, proof []Digest) Digest {
	root := leaf
	for _, sibling := range proof {
		root = computeApprovalNode(root, sibling)
	}
	return root
}

// ComputeApproverDigest returns what an approver signs without a policy epoch.
func ComputeApproverDigest(clusterID ClusterID, root Digest, expiry uint64) Digest {
	return ComputeDigest("spending-approval", clusterID[:], root[:], encodeInteger(expiry))
}

// ComputeDigest returns what each approver of authorization signs. recoveryKey is that of the tenant, and names the
// chain of PolicyEpoch.
func (a *SpendingApprovals) ComputeDigest(
	clusterID ClusterID, recoveryKey SpendingKey, authorization *Authorization,
) Digest {
	root := ComputeTreeRoot(authorization.ComputeApprovalLeaf(), a.Proof)
	if a.PolicyEpoch == 0 {
		return ComputeApproverDigest(clusterID, root, a.Expiry)
	}
	return ComputeDigest("epoch-approval", clusterID[:], root[:], encodeInteger(a.Expiry), recoveryKey,
		encodeInteger(uint64(a.PolicyEpoch)))
}

// ComputeUseDigest identifies the use of the approvals for authorization. It omits the approvers, so that a surplus
// approval yields no second record. recoveryKey has no effect if PolicyEpoch is 0.
func (a *SpendingApprovals) ComputeUseDigest(
	clusterID ClusterID, recoveryKey SpendingKey, authorization *Authorization,
) Digest {
	signed, leaf := a.ComputeDigest(clusterID, recoveryKey, authorization), authorization.ComputeApprovalLeaf()
	return ComputeDigest("used-approvals", signed[:], leaf[:])
}

// CheckApprovers returns an error unless the approvals suffice under link, which must have a policy. It verifies no
// signature.
func (a *SpendingApprovals) CheckApprovers(link *ChainLink) error {
	if epoch := link.GetPolicyEpoch(); a.PolicyEpoch != 0 && uint64(a.PolicyEpoch) != epoch {
		return fmt.Errorf("the request is for policy epoch %d, and the current one is %d; a change of approvers voids its "+
			"approvals, so create a new request", a.PolicyEpoch, epoch)
	}
	return link.Policy.CheckQuorum(a.Signatures)
}

// CheckRemovals refuses an approval without a policy epoch by a key that the tenant has ever removed, since it may
// precede that removal.
func (a *SpendingApprovals) CheckRemovals(wasRemoved func(SpendingKey) (bool, error)) error {
	for index := 0; index < len(a.Signatures) && a.PolicyEpoch == 0; index++ {
		key := a.Signatures[index].Key
		if isRemoved, err := wasRemoved(key); err != nil {
			return err
		} else if isRemoved {
			return fmt.Errorf("approver %x was removed once, which voids its approvals without a policy epoch; create a "+
				"new request with a current client, or set approvals.policy_epoch", key)
		}
	}
	return nil
}

// VerifyApprovals checks approvals, which may be nil, against the policy of the chain's highest link. It needs no
// clock, because the approvals must outlast authorization. It does not verify that link.
func (h *CredentialChain) VerifyApprovals(
	clusterID ClusterID, authorization *Authorization, approvals *SpendingApprovals,
) error {
	policy := h.GetHighestLink().Policy
	switch needsApprovals := policy != nil && authorization.Purpose.IsSigning(); {
	case !needsApprovals && approvals == nil:
		return nil
	case !needsApprovals:
		return errors.New("the request has approvals, and the tenant has no approvers for it")
	case approvals == nil:
		return fmt.Errorf("a signature of tenant %q needs approvals; collect them with `keyforge sign --output FILE`, "+
			"`keyforge signature approve` and `keyforge signature submit`", h.Root.Tenant)
	case approvals.Expiry < authorization.Expiry:
		return errors.New("the approvals expire before the authorization")
	case approvals.Expiry-authorization.Expiry > uint64(MaxApprovalLifetime.Milliseconds()):
		return fmt.Errorf("the approvals expire more than %v after the authorization", MaxApprovalLifetime)
	}
	digest := approvals.ComputeDigest(clusterID, h.Root.RecoveryKey, authorization)
	err := approvals.CheckApprovers(h.Latest)
	for index := 0; index < len(approvals.Signatures) && err == nil; index++ {
		if err = approvals.Signatures[index].VerifyDigest(digest); err != nil {
			err = fmt.Errorf("approval: %w", err)
		}
	}
	return err
}
