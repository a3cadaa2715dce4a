package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// signingJob is one signature, before the spending key has authorized it.
type signingJob struct {
	key     *Key
	group   group.Group
	message []byte
	// authorization has neither an expiry nor a signature.
	authorization protocol.Authorization
	// hiddenTweaks replaces authorization.Tweaks for a child key, which the ledger must not reveal.
	hiddenTweaks []frost.Tweak
	salt         protocol.Digest
	// verificationKey is the tweaked key, as in Signature.PublicKey.
	verificationKey []byte
	// approvals is nil unless the tenant has approvers.
	approvals *protocol.SpendingApprovals
}

// signingInput selects a message, and the key under which it is signed.
type signingInput struct {
	// message is the digest for protocol.SchemeECDSA.
	message []byte
	scheme  protocol.Scheme
	path    bip32.Path
	// isTaproot and merkleRoot are those of SignOptions.
	isTaproot  bool
	merkleRoot []byte
}

// newSigningJob returns a job without a salt and a request ID. It needs parent.ChainCode only for a path.
func newSigningJob(parent *ExtendedKey, input signingInput) (*signingJob, error) {
	key := parent.Key
	if err := checkScheme(key, input); err != nil {
		return nil, err
	}
	job := &signingJob{key: key, group: group.Ed25519Group, message: input.message,
		authorization: protocol.Authorization{Purpose: input.scheme.GetSigningPurpose(), PublicKey: key.PublicKey}}
	if key.Curve == Secp256k1 {
		job.group = group.Secp256k1Group
	}
	point, err := job.group.DecodePublicPoint(key.PublicKey)
	switch {
	case err != nil:
		return nil, err
	case len(input.merkleRoot) > 0 && (!input.isTaproot || len(input.merkleRoot) != len(protocol.Digest{})):
		return nil, fmt.Errorf("MerkleRoot has %d bytes, expected none, or 32 with Taproot", len(input.merkleRoot))
	case input.isTaproot && key.Curve != Secp256k1:
		return nil, fmt.Errorf("a Taproot signature needs a secp256k1 key, and this key is on %s", key.Curve)
	}
	tweaks, internalKey := &job.authorization.Tweaks, point
	if len(input.path) > 0 {
		child, err := parent.deriveChild(input.path)
		if err != nil {
			return nil, err
		}
		if internalKey, err = job.group.DecodePublicPoint(child.PublicKey); err != nil {
			return nil, err
		}
		tweaks, job.hiddenTweaks = &job.hiddenTweaks, []frost.Tweak{child.Tweak}
	}
	if input.scheme == protocol.SchemeECDSA {
		job.verificationKey = internalKey.AppendPublic(nil)
		return job, protocol.ValidateECDSAInput(job.message, job.hiddenTweaks)
	}
	if input.isTaproot {
		*tweaks = append(*tweaks, frost.ComputeTaprootTweak(internalKey, input.merkleRoot))
	}
	tweaked, err := frost.NewKey(job.group, vss.Commitments{point}, *tweaks...)
	if err != nil {
		return nil, err
	}
	job.verificationKey = tweaked.GetPublicKey()
	return job, nil
}

func (j *signingJob) setSalt(salt protocol.Digest) {
	j.salt, j.authorization.MessageDigest = salt, protocol.ComputeMessageDigest(salt, j.message, j.hiddenTweaks...)
}

func (j *signingJob) newRequest(authorization *keyforgev1.Authorization, pin *keyforgev1.Pin) *keyforgev1.SignRequest {
	request := &keyforgev1.SignRequest{Authorization: authorization, Salt: j.salt[:], Pin: pin,
		HiddenTweaks: convertTweaks(j.hiddenTweaks), Approvals: convertApprovals(j.approvals)}
	if j.authorization.Purpose == protocol.PurposeSignECDSA {
		request.Digest = j.message
	} else {
		request.Message = j.message
	}
	return request
}

// verifyResponse returns nil values for a valid Schnorr signature.
func (j *signingJob) verifyResponse(response *keyforgev1.SignResponse) (*ECDSAValues, error) {
	if j.authorization.Purpose == protocol.PurposeSignECDSA {
		return verifyECDSAResponse(response, j.verificationKey, j.message)
	}
	if !frost.VerifySignature(j.group, j.verificationKey, j.message, response.GetSignature()) {
		return nil, errors.New("it does not match the public key and the message")
	}
	return nil, nil
}

// runSigningJob returns the verified signature of job.
func (c *Client) runSigningJob(ctx context.Context, job *signingJob, credential crypto.Signer) (*Signature, error) {
	authorization := job.authorization
	if job.approvals != nil {
		authorization.Expiry = job.approvals.Expiry
	}
	return invokeAuthorized(ctx, c, credential, &authorization,
		func(ctx context.Context, encoded *keyforgev1.Authorization) (*Signature, error) {
			return invokeCertified(ctx, c, choosePreferred,
				func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.SignResponse, error) {
					return c.requestSignature(ctx, service, job.newRequest(encoded, pin))
				}, func(response *keyforgev1.SignResponse, pinned *validity.CertifiedCheckpoint) (*Signature, error) {
					return c.acceptSignature(job, response, pinned)
				})
		})
}

// requestSignature returns a response with a ledger proof.
func (c *Client) requestSignature(
	ctx context.Context, service serviceClient, request *keyforgev1.SignRequest,
) (*keyforgev1.SignResponse, error) {
	response, err := service.Sign(ctx, request)
	if !isUnknownFieldRefusal(err) {
		return response, err
	}
	// Release 0.5.0 takes no pin here, so the proof needs requests of its own.
	pin := request.GetPin()
	request.Pin = nil
	if response, err = service.Sign(ctx, request); err != nil {
		return nil, err
	}
	var claim record.CertifiedEntry
	if err := wire.Decode(response.GetCertifiedRecord(), &claim); err != nil {
		return nil, newVerificationError("the record of the signature: %w", err)
	}
	// This waits until the replica, which may be a follower, has certified the record.
	if _, err := c.pin.fetchCheckpoint(ctx, service, getPrefix(&claim.Checkpoint), false); err != nil {
		return nil, err
	}
	proof, err := requestCheckpoint(ctx, service, pin)
	response.Ledger = proof.GetLedger()
	return response, err
}

// acceptSignature verifies the signature of job, its record, and that the pinned checkpoint covers that record.
func (c *Client) acceptSignature(
	job *signingJob, response *keyforgev1.SignResponse, pinned *validity.CertifiedCheckpoint,
) (_ *Signature, err error) {
	auditSalt := protocol.DeriveAuditSalt(job.salt, job.hiddenTweaks)
	signed := &Signature{Signature: response.GetSignature(), PublicKey: job.verificationKey, Curve: job.key.Curve,
		Scheme: job.key.Scheme, RequestID: new(job.authorization.RequestID)[:], Salt: auditSalt[:]}
	if signed.ECDSAValues, err = job.verifyResponse(response); err != nil {
		return nil, newVerificationError("the signature for vault %q is invalid: %w", job.key.VaultID, err)
	}
	signed.LedgerIndex, err = c.verifyRequestRecord(response.GetCertifiedRecord(), job.authorization)
	if err == nil && signed.LedgerIndex >= pinned.GetSize() {
		err = fmt.Errorf("ledger index %d is beyond the checkpoint of size %d", signed.LedgerIndex, pinned.GetSize())
	}
	if err != nil {
		return nil, newVerificationError("the record of the signature for vault %q: %w", job.key.VaultID, err)
	}
	return signed, nil
}

func (j *signingJob) reportStart(onStart func(*Key)) {
	if onStart != nil {
		onStart(j.key)
	}
}

func addRetryAdvice(ctx context.Context, err error, requestID protocol.RequestID) error {
	if errors.Is(err, ErrIncomplete) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) ||
		err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w; a retry with request ID %x adds no second record, and is possible for five minutes after "+
			"that ID's first use", err, requestID)
	}
	return err
}

func convertTweaks(tweaks []frost.Tweak) (converted []*keyforgev1.Tweak) {
	for _, tweak := range tweaks {
		converted = append(converted, &keyforgev1.Tweak{Value: tweak.Value[:], XOnly: tweak.IsXOnly})
	}
	return converted
}
