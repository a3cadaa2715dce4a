package record

import (
	"encoding/binary"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ClockQuorum is the number of replicas whose clocks start and end the delay of an enrollment.
const ClockQuorum = 3

// EnrollmentID names one change of a tenant's spending credential.
type EnrollmentID struct {
	Tenant string
	// Sequence counts the tenant's enrollments from 1, canceled ones included.
	Sequence uint64
}

// Transcode implements wire.Value.
func (e *EnrollmentID) Transcode(c *wire.Codec) {
	c.String(&e.Tenant, protocol.MaxNameSize)
	wire.Uint(c, &e.Sequence)
}

// ComputeEnrollmentDigest returns what every signature of an Enroll signs. recoveryKey may be empty.
func (e *EnrollmentID) ComputeEnrollmentDigest(
	clusterID protocol.ClusterID, identityKey, spendingKey, recoveryKey protocol.SpendingKey,
) protocol.Digest {
	if len(recoveryKey) > 0 {
		return protocol.ComputeDigest("chain-enrollment", clusterID[:], wire.Encode(e), identityKey, spendingKey,
			recoveryKey)
	}
	return protocol.ComputeDigest("enrollment", clusterID[:], wire.Encode(e), identityKey, spendingKey)
}

// ComputeCancellationDigest returns what the signature of a CancelEnrollment signs.
func (e *EnrollmentID) ComputeCancellationDigest(clusterID protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("enrollment-cancellation", clusterID[:], wire.Encode(e))
}

// ComputeClockDigest returns what a ClockReading signs. scope is the result of ledger.View.GetStatementScope.
func (e *EnrollmentID) ComputeClockDigest(scope protocol.ClusterID, delayStart, now Timestamp) protocol.Digest {
	return protocol.ComputeDigest("enrollment-clock", scope[:], wire.Encode(e),
		binary.AppendUvarint(nil, uint64(delayStart)), binary.AppendUvarint(nil, uint64(now)))
}

// Enroll gives a tenant a spending credential. If the current credential is both Credential and Predecessor, Identity
// may be by a key that administrators have not added yet, which approves that key.
type Enroll struct {
	ID EnrollmentID
	// IsDelayed leaves the credential pending. View.RequiresEnrollmentDelay supplies it, and nobody signs it.
	IsDelayed bool
	// Identity is by the tenant's identity key, and Credential by the new credential.
	Identity, Credential protocol.SpendingSignature
	// Predecessor, if set, is by the current credential.
	Predecessor *protocol.SpendingSignature
	// RecoveryKey, if set, starts the tenant's credential chain.
	RecoveryKey protocol.SpendingKey
}

// Transcode implements wire.Value. It omits RecoveryKey.
func (e *Enroll) Transcode(c *wire.Codec) {
	e.ID.Transcode(c)
	c.Bool(&e.IsDelayed)
	e.Identity.Transcode(c)
	e.Credential.Transcode(c)
	wire.Optional(c, &e.Predecessor)
}

// ExtendChain replaces the spending key of a tenant with a credential chain. It verifies without a ledger.
type ExtendChain struct {
	Chain protocol.CredentialChain
	// IsReturned is set if an operator has returned the link after a lossy recovery, from protocol version 6. Nobody
	// signs it.
	IsReturned bool
	// Binding, if set, is the recovery key's signature of protocol.ChainLink.ComputeBindingDigest. It exists from protocol
	// version 7, and a returned link has none.
	Binding *protocol.SpendingSignature
}

// Transcode implements wire.Value. It omits IsReturned and Binding.
func (e *ExtendChain) Transcode(c *wire.Codec) { e.Chain.Transcode(c) }

// CancelEnrollment discards a pending credential.
type CancelEnrollment struct {
	ID EnrollmentID
	// Signature is by the current credential, or by an identity key.
	Signature protocol.SpendingSignature
}

// Transcode implements wire.Value.
func (e *CancelEnrollment) Transcode(c *wire.Codec) {
	e.ID.Transcode(c)
	e.Signature.Transcode(c)
}

// ClockReading is a replica's statement that its ledger held a pending enrollment at Time on its own clock.
type ClockReading struct {
	Time     Timestamp
	Approval protocol.Approval
}

// Transcode implements wire.Value.
func (r *ClockReading) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Time)
	r.Approval.Transcode(c)
}

// AdvanceEnrollment starts or ends the delay of a pending credential, independently of the leader's clock.
type AdvanceEnrollment struct {
	ID EnrollmentID
	// DelayStart is 0 in the record that starts the delay, at the latest of its readings. A replica signs any other
	// value only once its own enrollment_delay has passed since, and that record activates the credential.
	DelayStart Timestamp
	// Readings has ClockQuorum elements, in ascending signer order.
	Readings []ClockReading
}

// Transcode implements wire.Value.
func (a *AdvanceEnrollment) Transcode(c *wire.Codec) {
	a.ID.Transcode(c)
	wire.Uint(c, &a.DelayStart)
	wire.List(c, &a.Readings, ClockQuorum)
}

// VerifyReadings checks the signature of each reading, and their order.
func (a *AdvanceEnrollment) VerifyReadings(authority *protocol.Authority, scope protocol.ClusterID) error {
	for index, reading := range a.Readings {
		if index > 0 && reading.Approval.Signer <= a.Readings[index-1].Approval.Signer {
			return fmt.Errorf("signer %d is repeated or not in ascending order", reading.Approval.Signer)
		}
		digest := a.ID.ComputeClockDigest(scope, a.DelayStart, reading.Time)
		if err := authority.VerifyReplicaApprovals(1, digest, []protocol.Approval{reading.Approval}); err != nil {
			return err
		}
	}
	return nil
}

// SpendingRequest logs an authorization. Holders act on no other.
type SpendingRequest struct {
	Tenant string
	// DelayStart is that of the tenant's latest delayed enrollment that took effect, or 0. Each holder checks on its
	// own clock that its enrollment_delay has passed since.
	DelayStart    Timestamp
	Authorization protocol.Authorization
	// Opening is set if the tenant has a credential chain. The ledger sets it when it applies the record.
	Opening *protocol.PinOpening
	// Approvals is set for a signature of a tenant with approvers.
	Approvals *protocol.SpendingApprovals
}

// Transcode implements wire.Value. It omits Opening and Approvals.
func (r *SpendingRequest) Transcode(c *wire.Codec) {
	c.String(&r.Tenant, protocol.MaxNameSize)
	wire.Uint(c, &r.DelayStart)
	r.Authorization.Transcode(c)
}

// ConsumeApprovals uses up the approvals of a request that is signed under an earlier record with its request ID. It
// authorizes nothing, and exists from protocol version 7.
type ConsumeApprovals struct {
	// Request has approvals, and no opening.
	Request SpendingRequest
}

// Transcode implements wire.Value.
func (a *ConsumeApprovals) Transcode(c *wire.Codec) {
	a.Request.Transcode(c)
	wire.Pointee(c, &a.Request.Approvals)
	wire.Uint(c, &a.Request.Approvals.PolicyEpoch)
}

// ConvictSigner is Convict for an invalid partial signature.
type ConvictSigner struct {
	Evidence protocol.SigningEvidence
}

// Transcode implements wire.Value.
func (v *ConvictSigner) Transcode(c *wire.Codec) { v.Evidence.Transcode(c) }
