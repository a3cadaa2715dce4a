package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ApprovalPolicy names the Ed25519 or P-256 keys that must approve each signature, besides the spending key. The zero
// value names none.
type ApprovalPolicy struct {
	// Quorum is the number of Approvers that must approve.
	Quorum    uint32
	Approvers []crypto.PublicKey
	// RequiredApprovers must all approve, and do not count toward Quorum.
	RequiredApprovers []crypto.PublicKey
}

// encodePolicy returns nil for the zero value. It sorts the keys, so that their order changes no link.
func (p ApprovalPolicy) encodePolicy(tenantKeys ...crypto.PublicKey) (_ *protocol.ApprovalPolicy, err error) {
	if p.Quorum == 0 && len(p.Approvers) == 0 && len(p.RequiredApprovers) == 0 {
		return nil, nil
	}
	encodeKeys := func(publicKeys []crypto.PublicKey) (keys []protocol.SpendingKey) {
		for _, publicKey := range publicKeys {
			key, keyErr := protocol.NewSpendingKey(publicKey)
			keys, err = append(keys, key), cmp.Or(err, keyErr)
		}
		slices.SortFunc(keys, func(a, b protocol.SpendingKey) int { return bytes.Compare(a, b) })
		return keys
	}
	policy := &protocol.ApprovalPolicy{Quorum: p.Quorum, Approvers: encodeKeys(p.Approvers),
		RequiredApprovers: encodeKeys(p.RequiredApprovers)}
	policyErr := policy.ValidatePolicy(encodeKeys(tenantKeys)...)
	if err := cmp.Or(err, policyErr); err != nil {
		return nil, newArgumentError(err)
	}
	return policy, nil
}

// EnrollApprovers is ReplaceSpendingKey that also replaces the tenant's approvers. From then on Sign and SignPSBT fail,
// and each signature needs a SignatureRequest. The zero policy removes all approvers.
//
// Three replicas could present an earlier link to operators that lose disks. So the call fails with ErrConflict if
// spendingKey has had a policy that allows more, and the caller should destroy the earlier keys. For a tenant without a
// vault or an enrollment, the call is also the first enrollment, and names a discarded key in link 0. It enrolls
// nothing before recoveryKey has signed.
func (c *Client) EnrollApprovers(
	ctx context.Context, spendingKey crypto.PublicKey, policy ApprovalPolicy, recoveryKey crypto.Signer,
) (*SpendingKeyStatus, error) {
	return c.EnrollApproversWithOptions(ctx, spendingKey, policy, recoveryKey, ApproverOptions{})
}

// ApproverOptions holds the options of EnrollApproversWithOptions.
type ApproverOptions struct {
	// AbandonLostChain is Enrollment.AbandonLostChain for a call that is also the first enrollment.
	AbandonLostChain bool
}

// EnrollApproversWithOptions is EnrollApprovers with options.
func (c *Client) EnrollApproversWithOptions(
	ctx context.Context, spendingKey crypto.PublicKey, policy ApprovalPolicy, recoveryKey crypto.Signer,
	options ApproverOptions,
) (*SpendingKeyStatus, error) {
	encoded, err := policy.encodePolicy(spendingKey, recoveryKey.Public())
	if err != nil {
		return nil, err
	}
	status, err := c.readLinkToExtend(ctx)
	if err != nil {
		return nil, err
	}
	if status.GetRecoveryKey() == "" {
		return c.enrollFirstLink(ctx, status, spendingKey, encoded, recoveryKey, options)
	}
	return c.extendChain(ctx, status, spendingKey, recoveryKey, &statedPolicy{encoded})
}

// checkImmediateEnrollment refuses a tenant whose first enrollment would be delayed.
func (c *Client) checkImmediateEnrollment(ctx context.Context, status *SpendingKeyStatus) error {
	if status.GetPendingRecoveryKey() != "" {
		return newConflictError("the recovery key of tenant %s is pending; name the approvers again once the enrollment "+
			"delay has ended", status.GetTenant())
	}
	needsDelay := status.GetActiveKey() != "" || status.GetPendingKey() != ""
	for _, err := range c.ListKeys(ctx, "") {
		if err != nil {
			return err
		}
		needsDelay = true
		break
	}
	if needsDelay {
		return newConflictError("tenant %s has a vault or a spending key, but no recovery key; enroll without approvers "+
			"first, and name them once the enrollment delay has ended", status.GetTenant())
	}
	return nil
}

// enrollFirstLink starts a chain with a discarded spending key, and replaces that by spendingKey and policy.
func (c *Client) enrollFirstLink(
	ctx context.Context, status *SpendingKeyStatus, spendingKey crypto.PublicKey, policy *protocol.ApprovalPolicy,
	recoveryKey crypto.Signer, options ApproverOptions,
) (*SpendingKeyStatus, error) {
	key, keyErr := protocol.NewSpendingKey(spendingKey)
	signerKey, signerErr := protocol.NewSpendingKey(recoveryKey.Public())
	if err := cmp.Or(keyErr, signerErr); err != nil {
		return nil, newArgumentError(err)
	}
	if bytes.Equal(key, signerKey) {
		return nil, newConflictError("the spending key and the recovery key are both %x; create a separate one", key)
	}
	if err := c.checkImmediateEnrollment(ctx, status); err != nil {
		return nil, err
	}
	firstKey, discardedKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	defer clear(discardedKey)
	root := protocol.ChainRoot{Tenant: status.GetTenant(), SpendingKey: []byte(firstKey), RecoveryKey: signerKey}
	link := protocol.ChainLink{Sequence: computeLinkSequence(status, new(TrustedChain), recoveryKey, true),
		SpendingKey: key, Policy: policy}
	signed, err := c.signLink(ctx, recoveryKey, status, protocol.CredentialChain{Root: root}, link)
	if err != nil {
		return nil, err
	}
	if _, isOffline := recoveryKey.(*OfflineSigner); isOffline { // The tenant may have created a vault meanwhile.
		if err := c.checkImmediateEnrollment(ctx, status); err != nil {
			return nil, err
		}
	}
	status, err = c.EnrollCredentials(ctx, Enrollment{SpendingKey: NewPrivateKey(discardedKey),
		RecoveryKey: recoveryKey.Public(), KeepPending: true, AbandonLostChain: options.AbandonLostChain})
	if err != nil {
		return nil, err
	}
	if status.GetRecoveryKey() == "" {
		return nil, newConflictError("this call has enrolled recovery key %x of tenant %s, which is pending; name the "+
			"approvers again once the enrollment delay has ended", signerKey, root.Tenant)
	}
	trusted, err := c.selectChain(status, signerKey)
	if err == nil {
		c.saveSignedLink(trusted, status, signed)
		status, err = c.activateLink(ctx, trusted, 0, signed)
	}
	if err != nil {
		return status, fmt.Errorf("this call has permanently enrolled recovery key %x, but has not confirmed the spending "+
			"key and the approvers, so repeat it: %w", signerKey, err)
	}
	return status, nil
}
