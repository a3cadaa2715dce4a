package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RequestContent says what a SignatureRequest asks for. PSBT replaces Message, Digest and the options of those.
type RequestContent struct {
	// Message is that of Sign, and Digest that of SignDigest.
	Message, Digest []byte
	// Path, Taproot and MerkleRoot are those of SignOptions.
	Path       string
	Taproot    bool
	MerkleRoot []byte
	// PSBT and MaxFee are those of SignPSBT.
	PSBT   []byte
	MaxFee Satoshis
	// Lifetime is the time for collecting approvals and submitting the request. The default is MaxRequestLifetime.
	Lifetime time.Duration
}

// CreateSignatureRequest returns a request without approvals. It needs no spending key, and adds no record.
func (c *Client) CreateSignatureRequest(
	ctx context.Context, vaultID string, content RequestContent,
) (*SignatureRequest, error) {
	lifetime := cmp.Or(content.Lifetime, MaxRequestLifetime)
	path, err := bip32.ParsePath(content.Path)
	switch {
	case err != nil:
		return nil, newArgumentError(err)
	case lifetime < time.Second || lifetime > MaxRequestLifetime:
		return nil, newArgumentError(fmt.Errorf("the lifetime is %v, expected 1s to %v", lifetime, MaxRequestLifetime))
	}
	r := &SignatureRequest{isVerified: true, file: requestFile{Format: requestFormat, ClusterID: c.getClusterID(),
		VaultID: vaultID, Message: slices.Concat(content.Message, content.Digest), Path: content.Path,
		Taproot: content.Taproot, MerkleRoot: bytes.Clone(content.MerkleRoot), Approvals: []fileApproval{},
		Expiry: time.Now().Add(lifetime).UTC().Truncate(time.Second)}}
	var key *ExtendedKey
	if content.PSBT != nil {
		var plan *psbtPlan
		if key, plan, err = c.preparePSBT(ctx, vaultID, content.PSBT, &PSBTOptions{MaxFee: content.MaxFee}); err == nil {
			r.file.PSBT = plan.psbt.String()
		}
	} else if key, err = c.getCurrentKey(ctx, vaultID, len(path) > 0); err == nil {
		err = content.checkScheme(key.Key)
	}
	if err != nil {
		return nil, err
	}
	r.file.Curve, r.file.Scheme, r.file.PublicKey = key.Key.Curve, key.Key.Scheme, key.Key.PublicKey
	if content.PSBT != nil || len(path) > 0 {
		r.file.ChainCode = key.ChainCode[:]
	}
	if r.file.Salt, err = c.deriveRequestSalt(ctx, &r.file); err != nil {
		return nil, err
	}
	status, err := c.updateApprovers(ctx, r)
	if err != nil {
		return nil, err
	}
	// Approvers with release 0.5.0 cannot read this field, so only the requests that need it have it.
	if status.GetNeedsPolicyEpoch() && len(r.file.Approvers) > 0 {
		if r.file.CredentialChain, err = c.encodeChain(status); err != nil {
			return nil, err
		}
	}
	if _, err := r.getAnyPlan(); err != nil {
		return nil, err
	}
	return r, nil
}

// encodeChain returns the active credential chain in status.
func (c *Client) encodeChain(status *SpendingKeyStatus) (Hex, error) {
	recoveryKey, _ := hex.DecodeString(status.GetRecoveryKey()) // selectChain refuses a malformed one.
	trusted, err := c.selectChain(status, recoveryKey)
	if err != nil {
		return nil, err
	}
	chain, err := c.verifyHighestLink(status, trusted)
	return wire.Encode(&chain), err
}

// deriveRequestSalt depends only on the tenant and the content, so that a request which is created again repeats the
// records of its request ID. That ID is not known yet, and the approvals cover the salt.
func (c *Client) deriveRequestSalt(ctx context.Context, f *requestFile) (protocol.Digest, error) {
	digest := protocol.ComputeDigest("request-content", f.PublicKey, f.Message, []byte(f.PSBT))
	return c.deriveMessageSalt(ctx, protocol.RequestID(digest[:]))
}

// updateApprovers returns the tenant's current status, and lists its approvers in r.
func (c *Client) updateApprovers(ctx context.Context, r *SignatureRequest) (*SpendingKeyStatus, error) {
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return nil, err
	}
	policy, err := apilink.ParseApprovalPolicy(status.GetApprovalPolicy())
	if err != nil {
		return nil, newVerificationError("the spending key's status: %w", err)
	}
	r.file.Approvers = []Hex{}
	for _, key := range policy.ListKeys() {
		r.file.Approvers = append(r.file.Approvers, Hex(key))
	}
	return status, nil
}

func (content *RequestContent) checkScheme(key *Key) error {
	input := signingInput{isTaproot: content.Taproot}
	if content.Digest != nil {
		input.scheme = protocol.SchemeECDSA
	}
	err := checkScheme(key, input)
	if content.Digest != nil && len(content.Message) > 0 {
		err = errors.New("both a message and a digest are set")
	}
	if err != nil {
		return newArgumentError(fmt.Errorf("vault %q: %w", key.VaultID, err))
	}
	return nil
}

// getCurrentKey is getSigningKey without its cache.
func (c *Client) getCurrentKey(ctx context.Context, vaultID string, needsChainCode bool) (*ExtendedKey, error) {
	key, err := c.getKeyFromOneReplica(ctx, vaultID)
	if err == nil && needsChainCode {
		return c.ExtendKey(ctx, key)
	}
	return &ExtendedKey{Key: key}, err
}

// VerifySignatureRequest checks that the request's key and chain code are those of the tenant's vault that it names.
// Its later reviews then have IsVerified, and Approve accepts exactly the tenant's current approvers.
func (c *Client) VerifySignatureRequest(ctx context.Context, r *SignatureRequest) error {
	if err := c.verifyRequestKey(ctx, r); err != nil {
		return err
	}
	_, err := c.updateApprovers(ctx, r)
	return err
}

func (c *Client) verifyRequestKey(ctx context.Context, r *SignatureRequest) error {
	f := &r.file
	if f.ClusterID != c.getClusterID() {
		return newConflictError("the request is for cluster %s, and the profile for %s", f.ClusterID, c.getClusterID())
	}
	key, err := c.getCurrentKey(ctx, f.VaultID, len(f.ChainCode) > 0)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(key.Key.PublicKey, f.PublicKey) || key.Key.Curve != f.Curve || key.Key.Scheme != f.Scheme:
		return newVerificationError("the request names vault %q, but does not have its key, %s", f.VaultID,
			key.Key.PublicKey)
	case len(f.ChainCode) > 0 && !bytes.Equal(key.ChainCode[:], f.ChainCode):
		return newVerificationError("the request does not have the chain code of vault %q", f.VaultID)
	}
	r.isVerified = true
	return nil
}

// SignedRequest is the result of SubmitSignatureRequest. One of its fields is set.
type SignedRequest struct {
	Signature *Signature
	PSBT      *SignedPSBT
}

// SubmitSignatureRequest is Sign, SignDigest or SignPSBT for an approved request. It fails with ErrConflict, before
// any record, unless the approvals satisfy the tenant's current policy. It ignores options.MaxFee, because the
// approvers have seen the fee. With approvers, the default of options.RequestID derives from the request, so a repeated
// call adds no record. Five minutes after its first record, the request needs new approvals.
func (c *Client) SubmitSignatureRequest(
	ctx context.Context, r *SignatureRequest, credential crypto.Signer, options PSBTOptions,
) (*SignedRequest, error) {
	requestID, err := selectRequestID(options.RequestID)
	if err := cmp.Or(err, r.CheckExpiry()); err != nil {
		return nil, err
	}
	if err := c.verifyRequestKey(ctx, r); err != nil {
		return nil, err
	}
	plan, err := r.buildPlan(options.Network)
	if err != nil {
		return nil, err
	}
	status, err := c.updateApprovers(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := attachApprovals(plan, status, r.listSignatures()); err != nil {
		return nil, err
	}
	if len(options.RequestID) == 0 && status.GetApprovalPolicy() != nil {
		requestID = protocol.RequestID(new(protocol.ComputeDigest("request-id", plan.digest[:]))[:])
	}
	signed := new(SignedRequest)
	if plan.psbt == nil {
		plan.jobs[0].authorization.RequestID = requestID
		plan.jobs[0].reportStart(options.OnStart)
		signed.Signature, err = c.runSigningJob(ctx, plan.jobs[0], credential)
	} else if err = c.checkChange(ctx, r.file.VaultID, plan.psbt.review); err == nil {
		plan.psbt.setRequestIDs(requestID)
		signed.PSBT, err = c.runPSBTPlan(ctx, plan.psbt, credential, &options)
	}
	if err != nil {
		return nil, addRetryAdvice(ctx, err, requestID)
	}
	return signed, nil
}

// attachApprovals gives each job those of signatures whose keys are approvers in status.
func attachApprovals(plan *requestPlan, status *SpendingKeyStatus, signatures []protocol.SpendingSignature) error {
	link := convertHighestLink(status)
	policy := link.Policy
	if policy == nil {
		for _, job := range plan.jobs {
			job.approvals = nil
		}
		return nil
	}
	var advice string
	signatures = slices.DeleteFunc(signatures, func(signed protocol.SpendingSignature) bool {
		if !policy.HasApprover(signed.Key) {
			advice += fmt.Sprintf("; key %x is not an approver", signed.Key)
		}
		return !policy.HasApprover(signed.Key)
	})
	if err := policy.CheckQuorum(signatures); err != nil {
		return newConflictError("%v%s; `keyforge spending-key status` lists the approvers", err, advice)
	}
	for _, job := range plan.jobs {
		job.approvals.Signatures = signatures
	}
	approvals := plan.jobs[0].approvals
	if approvals.PolicyEpoch == 0 && status.GetNeedsPolicyEpoch() {
		return newConflictError("the request names no policy epoch, and an approver was added again or a disaster " +
			"recovery has restored the approvers, which voids its approvals; create a new request")
	}
	if err := approvals.CheckApprovers(&link); err != nil {
		return newConflictError("%v", err)
	}
	return nil
}

func convertApprovals(approvals *protocol.SpendingApprovals) *keyforgev1.Approvals {
	if approvals == nil {
		return nil
	}
	converted := &keyforgev1.Approvals{ExpiryMs: approvals.Expiry, PolicyEpoch: approvals.PolicyEpoch}
	for _, sibling := range approvals.Proof {
		converted.Proof = append(converted.Proof, sibling[:])
	}
	for _, signed := range approvals.Signatures {
		converted.Signatures = append(converted.Signatures, convertSpendingSignature(signed))
	}
	return converted
}
