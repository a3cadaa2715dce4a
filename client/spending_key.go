package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// SpendingKeyStatus describes a tenant's current and pending spending credentials.
type SpendingKeyStatus = keyforgev1.GetSpendingKeyResponse

// GetSpendingKey returns a status on which two endpoints agree, if there are two, so that one replica cannot hide a
// pending credential. Call it more often than the enrollment delay. It also works with a revoked certificate.
func (c *Client) GetSpendingKey(ctx context.Context) (*SpendingKeyStatus, error) {
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return status, err
	}
	// A revoked certificate obtains no checkpoint.
	if err := c.pinLedger(ctx); err != nil && !errors.Is(err, ErrAccessDenied) {
		return nil, err
	}
	return status, nil
}

// readSpendingKey is GetSpendingKey on any ledger. A tenant must be able to stop a leaked key before it reconciles.
func (c *Client) readSpendingKey(ctx context.Context) (*SpendingKeyStatus, error) {
	status, err := readAgreed(ctx, c, "spending keys", requestSpendingKey,
		func(a, b *SpendingKeyStatus) bool { return proto.Equal(a, b) })
	if err != nil {
		return nil, err
	}
	if err := c.reloadChains(); err != nil {
		return status, err
	}
	logUnsavedChain(c.chains.bindCertificate(status.GetTenant()))
	return status, c.followPendingChain(status)
}

// EnrollSpendingKey resumes the suspended credential of a tenant without a recovery key. The referee refuses a new one:
// call EnrollCredentials or ReplaceSpendingKey for that. The call takes effect at once if current is the tenant's
// current credential. Otherwise pass nil: the result then shows credential as pending, until the enrollment delay ends.
// Repeating the call changes nothing.
func (c *Client) EnrollSpendingKey(ctx context.Context, credential, current crypto.Signer) (*SpendingKeyStatus, error) {
	key, keyErr := protocol.NewSpendingKey(credential.Public())
	if keyErr != nil {
		return nil, newArgumentError(keyErr)
	}
	encodedKey := hex.EncodeToString(key)
	isEnrolled := func(status *SpendingKeyStatus) bool {
		return status.GetActiveKey() == encodedKey && !status.GetSuspended() ||
			status.GetPendingKey() == encodedKey && (current == nil || status.GetSuspended())
	}
	return c.changeEnrollment(ctx, isEnrolled, func(status *SpendingKeyStatus, sequence uint64) error {
		signers := []crypto.Signer{c.getIdentity(), credential}
		if status.GetActiveKey() == encodedKey {
			signers = append(signers, credential)
		} else if current != nil {
			signers = append(signers, current)
		}
		return c.submitEnrollment(ctx, status.GetTenant(), sequence, nil, signers...)
	})
}

// ApproveCertificate lets administrators add the certificate with certificateKey without suspending the tenant's
// current credential. It discards a pending credential. The next enrollment or approval withdraws an unused approval.
// A tenant with a recovery key needs no approval, so the call then changes nothing. Nor does a repetition.
func (c *Client) ApproveCertificate(
	ctx context.Context, certificateKey, current crypto.Signer,
) (*SpendingKeyStatus, error) {
	key, err := protocol.NewSpendingKey(certificateKey.Public())
	if err != nil {
		return nil, newArgumentError(err)
	}
	var submittedSequence uint64
	isApproved := func(status *SpendingKeyStatus) bool {
		// If administrators added the certificate first, the record is an ordinary enrollment by it.
		approvedKey := status.GetApprovedCertificateKey()
		return status.GetRecoveryKey() != "" || status.GetPendingKey() == "" && !status.GetSuspended() &&
			(approvedKey == hex.EncodeToString(key) ||
				approvedKey == "" && submittedSequence != 0 && status.GetSequence() == submittedSequence)
	}
	status, err := c.GetSpendingKey(ctx)
	if err != nil || status.GetRecoveryKey() != "" { // A recovery key is permanent, so even a stale status proves it.
		return status, err
	}
	// The status does not show a used approval. The leader confirms one under the current sequence, without a record.
	if status.GetActiveKey() != "" && !status.GetSuspended() && !isApproved(status) &&
		(status.GetPendingKey() == "" || status.GetPendingEndorsed()) {
		err := c.submitEnrollment(ctx, status.GetTenant(), status.GetSequence(), nil, certificateKey, current, current)
		if !errors.Is(err, ErrConflict) {
			return status, err
		}
	}
	return c.changeEnrollment(ctx, isApproved, func(status *SpendingKeyStatus, sequence uint64) error {
		err := c.submitEnrollment(ctx, status.GetTenant(), sequence, nil, certificateKey, current, current)
		if err == nil {
			submittedSequence = sequence
		}
		return err
	})
}

// submitEnrollment sends the enrollment with sequence. signers are the identity key, the credential and, optionally,
// its predecessor. recoveryKey may be empty.
func (c *Client) submitEnrollment(
	ctx context.Context, tenant string, sequence uint64, recoveryKey protocol.SpendingKey, signers ...crypto.Signer,
) error {
	identityKey, identityErr := protocol.NewSpendingKey(signers[0].Public())
	key, err := protocol.NewSpendingKey(signers[1].Public())
	if err := cmp.Or(identityErr, err); err != nil {
		return newArgumentError(err)
	}
	id := record.EnrollmentID{Tenant: tenant, Sequence: sequence}
	digest := id.ComputeEnrollmentDigest(c.getClusterID(), identityKey, key, recoveryKey)
	signatures, err := collectSignatures(ctx, digest, signers...)
	if err != nil {
		return err
	}
	return c.sendEnrollment(ctx, &keyforgev1.EnrollSpendingKeyRequest{Sequence: id.Sequence, Identity: signatures[0],
		Credential: signatures[1], Predecessor: getElement(signatures, 2), RecoveryKey: recoveryKey})
}

// CancelEnrollment discards the pending credential, if there is one. signer is the current credential, or nil for
// the key of the client's certificate. That must not be revoked.
// It fails with ErrConflict if the latest enrollment has taken effect after its delay, or during the call. One that
// needed no delay and preceded the call stays active: the call succeeds, and the result shows its keys.
func (c *Client) CancelEnrollment(ctx context.Context, signer crypto.Signer) (*SpendingKeyStatus, error) {
	if signer == nil {
		signer = c.getIdentity()
	}
	isCanceled := func(status *SpendingKeyStatus) bool { return status.GetPendingKey() == "" }
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return nil, err
	}
	// The request is sent even if nothing is pending, because only the leader knows how that enrollment ended. It never
	// names the next sequence, since a delayed copy would cancel the tenant's next enrollment.
	id := record.EnrollmentID{Tenant: status.GetTenant(), Sequence: status.GetSequence()}
	signatures, err := collectSignatures(ctx, id.ComputeCancellationDigest(c.getClusterID()), signer)
	if err != nil {
		return nil, err
	}
	sendRequest := func(ctx context.Context, service serviceClient) (*keyforgev1.CancelEnrollmentResponse, error) {
		return service.CancelEnrollment(ctx,
			&keyforgev1.CancelEnrollmentRequest{Sequence: id.Sequence, Signature: signatures[0]})
	}
	var submitErr error
	result, err := broadcastUnlessConfirmed(ctx, c, sendRequest, func() (*SpendingKeyStatus, error) {
		return c.submitChange(ctx, id.Sequence, isCanceled, func() error {
			_, submitErr = invokeWithRetry(ctx, c.replicas,
				func(service serviceClient) (*keyforgev1.CancelEnrollmentResponse, error) {
					return sendRequest(ctx, service)
				})
			return submitErr
		})
	})
	if err == nil && (hasActivatedEnrollment(status, result) || result.GetActivatedAfterDelay() && submitErr != nil) {
		return nil, newConflictError("nothing was canceled: the enrollment delay has ended, and spending key %s is "+
			"active; see `keyforge spending-key status`", result.GetActiveKey())
	}
	if err == nil && result.GetSequence() != status.GetSequence() &&
		(result.GetActiveKey() != status.GetActiveKey() || result.GetRecoveryKey() != status.GetRecoveryKey()) {
		return nil, newConflictError("nothing was canceled: the enrollment needed no delay, and spending key %s is "+
			"active; see `keyforge spending-key status`", result.GetActiveKey())
	}
	return result, err
}

// hasActivatedEnrollment reports whether the tenant's latest enrollment has taken effect after a delay. Without a
// credential chain, it detects only an activation between the two statuses.
func hasActivatedEnrollment(previous, current *SpendingKeyStatus) bool {
	return current.GetChainStartIndex() > 0 ||
		previous.GetPendingKey() != "" && current.GetActiveKey() == previous.GetPendingKey() &&
			(previous.GetActiveKey() != current.GetActiveKey() || previous.GetSuspended() && !current.GetSuspended())
}

// changeEnrollment calls submit with the next sequence, and then requires that the status satisfies isEnrolled.
// A status that satisfies it already may be stale. The enrollment is then repeated under that status's own sequence,
// which changes nothing, and which the leader accepts only while it is in force.
func (c *Client) changeEnrollment(
	ctx context.Context, isEnrolled func(*SpendingKeyStatus) bool,
	submit func(_ *SpendingKeyStatus, sequence uint64) error,
) (*SpendingKeyStatus, error) {
	status, err := c.GetSpendingKey(ctx)
	for err == nil && isEnrolled(status) {
		previous, submitErr := status, submit(status, status.GetSequence())
		if !errors.Is(submitErr, ErrConflict) {
			return status, submitErr
		}
		if status, err = c.GetSpendingKey(ctx); err != nil || !proto.Equal(status, previous) {
			continue
		}
		if status.GetSuspended() && status.GetActiveKey() == status.GetPendingKey() {
			break // This certificate can end the suspension, so its enrollment does not repeat the pending one.
		}
		return nil, newVerificationError("two replicas show the enrollment, but the leader rejects it (%v)", submitErr)
	}
	if err != nil {
		return nil, err
	}
	sequence := status.GetSequence() + 1
	return c.submitChange(ctx, sequence, isEnrolled, func() error { return submit(status, sequence) })
}

// submitChange calls submit for the enrollment with sequence, and then requires that the status satisfies isChanged.
func (c *Client) submitChange(
	ctx context.Context, sequence uint64, isChanged func(*SpendingKeyStatus) bool, submit func() error,
) (status *SpendingKeyStatus, err error) {
	// A retry conflicts with an attempt that was committed, so the status decides.
	submitErr := submit()
	if submitErr != nil && !errors.Is(submitErr, ErrConflict) {
		return nil, submitErr
	}
	if status, err = c.readSpendingKey(ctx); err != nil {
		return status, err
	}
	if isChanged(status) {
		_ = c.pinLedger(ctx) // The change is in effect, even if it cannot be pinned.
		return status, nil
	}
	if submitErr == nil && status.GetSequence() > sequence {
		return nil, newConflictError("the request took effect, but another enrollment has followed it; see `keyforge " +
			"spending-key status`")
	}
	return nil, cmp.Or(submitErr,
		newVerificationError("a replica confirmed the change of the spending key, but two others do not show it"))
}

// collectSignatures calls a key once, also if several of signers have it.
func collectSignatures(
	ctx context.Context, digest protocol.Digest, signers ...crypto.Signer,
) ([]*keyforgev1.SpendingSignature, error) {
	var signatures []*keyforgev1.SpendingSignature
	for _, signer := range signers {
		key, _ := protocol.NewSpendingKey(signer.Public()) // NewSpendingSignature reports the error.
		isSameKey := func(signed *keyforgev1.SpendingSignature) bool { return bytes.Equal(signed.GetKey(), key) }
		if index := slices.IndexFunc(signatures, isSameKey); index >= 0 {
			signatures = append(signatures, signatures[index])
			continue
		}
		signed, err := protocol.NewSpendingSignature(bindSigner(ctx, signer), digest)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, convertSpendingSignature(signed))
	}
	return signatures, nil
}
