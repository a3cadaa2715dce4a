package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// convertChain returns the active or pending chain that status claims, or nil.
func convertChain(status *SpendingKeyStatus) (*TrustedChain, error) {
	chain := &TrustedChain{Tenant: status.GetTenant(), StartIndex: status.GetChainStartIndex()}
	spendingKey, recoveryKey := status.GetFirstSpendingKey(), status.GetRecoveryKey()
	if recoveryKey == "" {
		spendingKey, recoveryKey, chain.IsPending = status.GetPendingKey(), status.GetPendingRecoveryKey(), true
	}
	if recoveryKey == "" {
		return nil, nil
	}
	if err := errors.Join(chain.FirstSpendingKey.UnmarshalText([]byte(spendingKey)),
		chain.RecoveryKey.UnmarshalText([]byte(recoveryKey)),
		chain.Salt.UnmarshalText([]byte(status.GetTenantSalt()))); err != nil {
		return nil, newVerificationError("the credential chain of tenant %s: %w", chain.Tenant, err)
	}
	return chain, nil
}

// followPendingChain notes the end of the enrollment delay of the client's trusted chain.
func (c *Client) followPendingChain(status *SpendingKeyStatus) error {
	trusted := c.chains.findChain(status.GetTenant())
	if trusted == nil || !trusted.IsPending {
		return nil
	}
	claimed, err := convertChain(status)
	if claimed == nil || claimed.IsPending || !claimed.hasSameRoot(trusted) {
		return err
	}
	logUnsavedChain(c.chains.saveChain(claimed))
	return nil
}

// reloadChains adopts the chains that other processes have saved, and forgets the keys that earlier ones accepted.
func (c *Client) reloadChains() error {
	err := c.chains.reloadChains()
	if chains := c.chains.chains.Load(); c.keyChains.Load() != chains {
		c.keys.Purge()
		c.keyChains.Store(chains)
	}
	return err
}

// updateChains precedes the verification of certificate. A pending chain allows keys without a pin, so it asks whether
// the enrollment delay had ended before that key.
func (c *Client) updateChains(
	ctx context.Context, certificate *keyforgev1.KeyCertificate, checkpoint *validity.CertifiedCheckpoint,
) error {
	if err := c.reloadChains(); err != nil || c.verifier == nil {
		return err
	}
	chain := c.chains.findChain(certificate.GetTenant())
	if chain == nil || !chain.IsPending && c.ignoredFile == nil ||
		certificate.GetLedgerIndex() < c.chains.pendingSize.Load() {
		return nil
	}
	if !chain.IsPending {
		restored, err := c.readRestoredChain(ctx)
		if err != nil {
			return err
		}
		c.chains.restored.Store(restored)
	} else if !c.confirmInactiveChain(ctx) {
		if _, err := c.readSpendingKey(ctx); err != nil {
			return err
		}
	}
	c.chains.pendingSize.Store(checkpoint.GetSize())
	return c.reloadChains()
}

// selectChain returns the active chain in status. It must have recoveryKey, and be the client's own if that is active.
func (c *Client) selectChain(status *SpendingKeyStatus, recoveryKey protocol.SpendingKey) (*TrustedChain, error) {
	claimed, err := convertChain(status)
	trusted, tenant := c.chains.findChain(status.GetTenant()), c.pin.tenant.getName()
	switch {
	case err != nil:
		return nil, err
	case tenant != "" && tenant != status.GetTenant():
		return nil, newVerificationError("the referee reports the credential chain of tenant %q, expected %q; tell the "+
			"administrators", status.GetTenant(), tenant)
	case trusted != nil && !trusted.IsPending && (claimed == nil || !claimed.hasSameRoot(trusted)):
		return nil, newVerificationError("the referee lacks the credential chain with recovery key %s, which this client "+
			"enrolled; tell the administrators", trusted.RecoveryKey)
	case claimed == nil || claimed.IsPending:
		return nil, newConflictError("tenant %s has no recovery key yet; see `keyforge spending-key status`",
			status.GetTenant())
	case !bytes.Equal(claimed.RecoveryKey, recoveryKey):
		return nil, newConflictError("key %x is not the recovery key of tenant %s, which is permanently %s",
			recoveryKey, status.GetTenant(), claimed.RecoveryKey)
	case trusted != nil && !trusted.IsPending:
		return new(*trusted), nil
	}
	return claimed, nil
}

// Enrollment names the keys that start a tenant's credential chain. Each is Ed25519 or P-256.
type Enrollment struct {
	// SpendingKey authorizes signatures.
	SpendingKey PrivateKey
	// RecoveryKey alone replaces the spending key, and authorizes exports and closings. Nothing replaces it.
	RecoveryKey crypto.PublicKey
	// CurrentKey is the spending key that the tenant enrolled without a recovery key, if that is not SpendingKey.
	// Without either, a signature by that key cancels the enrollment.
	CurrentKey PrivateKey
	// KeepPending makes the call fail with ErrConflict if another recovery key is pending, instead of superseding it.
	// Set it if each host generates its own RecoveryKey.
	KeepPending bool
	// AbandonLostChain allows other keys than those whose activation a disaster recovery has lost. A key that a lost
	// reshare pinned to those can then only be exported.
	AbandonLostChain bool
}

// checkPending enforces KeepPending. recoveryKey is the encoding of e.RecoveryKey.
func (e Enrollment) checkPending(status *SpendingKeyStatus, recoveryKey protocol.SpendingKey) error {
	pendingKey := status.GetPendingRecoveryKey()
	if e.KeepPending && pendingKey != "" && pendingKey != hex.EncodeToString(recoveryKey) {
		return newConflictError("recovery key %s is pending; enroll that one, or cancel its enrollment first", pendingKey)
	}
	return nil
}

// Format implements fmt.Formatter. It omits the keys.
func (e Enrollment) Format(state fmt.State, _ rune) { fmt.Fprint(state, e.LogValue()) }

// LogValue implements slog.LogValuer. It omits the keys.
func (Enrollment) LogValue() slog.Value { return slog.StringValue("[redacted enrollment]") }

// EnrollCredentials starts the tenant's credential chain, and from then on refuses keys that do not pin it. If the
// tenant has a vault, the result shows the keys as pending until the enrollment delay ends. Repeating the call changes
// nothing in the ledger, so each of the tenant's hosts can make it.
func (c *Client) EnrollCredentials(ctx context.Context, enrollment Enrollment) (*SpendingKeyStatus, error) {
	spendingSigner, currentSigner := enrollment.SpendingKey.GetSigner(), enrollment.CurrentKey.GetSigner()
	if spendingSigner == nil {
		return nil, newArgumentError(errors.New("Enrollment.SpendingKey is not set"))
	}
	spendingKey, spendingErr := protocol.NewSpendingKey(spendingSigner.Public())
	recoveryKey, recoveryErr := protocol.NewSpendingKey(enrollment.RecoveryKey)
	if err := cmp.Or(spendingErr, recoveryErr); err != nil {
		return nil, newArgumentError(err)
	}
	status, err := c.GetSpendingKey(ctx)
	switch {
	case err != nil:
		return nil, err
	case status.GetRecoveryKey() != "":
		if err := c.trustActiveChain(status, spendingKey, recoveryKey); err != nil {
			return nil, err
		}
		if _, err := c.submitLink(ctx, signedLink{ChainLink: convertHighestLink(status)}); !errors.Is(err, ErrConflict) {
			return status, err
		}
		// The status is stale.
		return c.EnrollSpendingKey(ctx, spendingSigner, nil)
	case status.GetActiveKey() == hex.EncodeToString(spendingKey):
		currentSigner = spendingSigner
	}
	if err := enrollment.checkPending(status, recoveryKey); err != nil {
		return nil, err
	}
	if status.GetSuspended() && status.GetActiveKey() == hex.EncodeToString(spendingKey) {
		if _, err := c.EnrollSpendingKey(ctx, spendingSigner, nil); err != nil { // Resumes signing at once.
			return nil, err
		}
	}
	expected := &TrustedChain{Tenant: status.GetTenant(), FirstSpendingKey: Hex(spendingKey),
		RecoveryKey: Hex(recoveryKey)}
	if !enrollment.AbandonLostChain {
		if err := c.checkLostChain(status, expected); err != nil {
			return nil, err
		}
	}
	var claimed *TrustedChain
	isEnrolled := func(status *SpendingKeyStatus) bool {
		claimed, _ = convertChain(status) // nil after an error.
		return claimed != nil && claimed.hasSameRoot(expected) &&
			(!claimed.IsPending || currentSigner == nil || status.GetPendingEndorsed())
	}
	signers := []crypto.Signer{c.getIdentity(), spendingSigner}
	if currentSigner != nil {
		signers = append(signers, currentSigner)
	}
	status, err = c.changeEnrollment(ctx, isEnrolled, func(status *SpendingKeyStatus, sequence uint64) error {
		if err := enrollment.checkPending(status, recoveryKey); err != nil {
			return err
		}
		return c.submitEnrollment(ctx, status.GetTenant(), sequence, recoveryKey, signers...)
	})
	if err != nil {
		return nil, err
	}
	if trusted := c.chains.findChain(claimed.Tenant); trusted != nil && claimed.IsPending && trusted.hasSameRoot(claimed) {
		claimed.WasActive = trusted.wasSeenActive() // checkLostChain applies until the repeated enrollment is active.
	}
	return status, c.chains.saveEnrolledChain(claimed)
}

// trustActiveChain saves the chain in status, if its highest link shows that the caller's own keys made it.
func (c *Client) trustActiveChain(status *SpendingKeyStatus, spendingKey, recoveryKey protocol.SpendingKey) error {
	trusted, err := c.selectChain(status, recoveryKey)
	if err != nil {
		return err
	}
	if status.GetActiveKey() != hex.EncodeToString(spendingKey) {
		return newConflictError("tenant %s has spending key %s; only a signature by its recovery key replaces that",
			trusted.Tenant, status.GetActiveKey())
	}
	chain, err := c.verifyHighestLink(status, trusted)
	if err != nil {
		return err
	}
	if link := chain.GetHighestLink(); link.Policy != nil {
		trusted.PolicySequence = max(trusted.PolicySequence, link.Sequence)
	}
	return c.chains.saveEnrolledChain(trusted)
}

// verifyHighestLink returns trusted with the link that names the active key in status.
func (c *Client) verifyHighestLink(status *SpendingKeyStatus, trusted *TrustedChain) (protocol.CredentialChain, error) {
	chain := protocol.CredentialChain{Root: *trusted.getRoot()}
	if status.GetLinkSequence() > 0 || status.GetActiveKey() != trusted.FirstSpendingKey.String() ||
		status.GetApprovalPolicy() != nil {
		chain.Latest = new(convertHighestLink(status))
	}
	if err := chain.VerifyLink(c.getClusterID()); err != nil {
		return chain, newVerificationError("%w", err)
	}
	return chain, nil
}

// convertHighestLink returns the link that status claims. A malformed field makes it invalid.
func convertHighestLink(status *SpendingKeyStatus) protocol.ChainLink {
	link := protocol.ChainLink{Sequence: status.GetLinkSequence()}
	link.SpendingKey, _ = hex.DecodeString(status.GetActiveKey())
	link.Signature, _ = hex.DecodeString(status.GetLinkSignature())
	link.Policy, _ = apilink.ParseApprovalPolicy(status.GetApprovalPolicy())
	return link
}

// submitLink succeeds once link is the highest one and is witnessed. A repeated link adds no record.
func (c *Client) submitLink(ctx context.Context, link signedLink) (precedesRecovery bool, err error) {
	response, err := invokeWithRetry(ctx, c.replicas,
		func(service serviceClient) (*keyforgev1.ReplaceSpendingKeyResponse, error) {
			return service.ReplaceSpendingKey(ctx, &keyforgev1.ReplaceSpendingKeyRequest{Sequence: link.Sequence,
				SpendingKey: link.SpendingKey, Signature: link.Signature, BindingSignature: link.binding,
				ApprovalPolicy: apilink.EncodeApprovalPolicy(link.Policy)})
		})
	return response.GetPrecedesRecovery(), err
}

// showsLink reports whether status shows the key and the policy of link, under any sequence.
func showsLink(status *SpendingKeyStatus, link *protocol.ChainLink) bool {
	active := convertHighestLink(status)
	active.Sequence = link.Sequence
	return active.HasSameStatement(link)
}

func newSupersededLinkError(status *SpendingKeyStatus) error {
	return newConflictError("a later link has made %s the spending key, with its own approvers; check them with "+
		"`keyforge spending-key status`, and repeat the request with another new key", status.GetActiveKey())
}

// ReplaceSpendingKey makes spendingKey the only one that authorizes signatures, at once. recoveryKey signs the link
// and its binding, and may be an *OfflineSigner. The call needs neither the replaced key nor an unrevoked certificate.
// It keeps the tenant's approvers: its link never outranks one of EnrollApprovers that the referee did not report.
// It ends with ConfirmLink. It fails with ErrConflict if a different link takes effect while recoveryKey signs, or if
// this host has had a link signed that lets spendingKey sign with fewer approvals, even one that never took effect.
// After ErrIncomplete, repeat the call: the key may be replaced, but the witnesses or the operators have not stored
// that. With an *UnattestedLinkError, the status is returned too.
// If spendingKey is active already, the call confirms that, without a signature or a record. Only the first such call
// after a recovery with a loss signs a link, which outranks any lost one with the same approvers.
func (c *Client) ReplaceSpendingKey(
	ctx context.Context, spendingKey crypto.PublicKey, recoveryKey crypto.Signer,
) (*SpendingKeyStatus, error) {
	status, err := c.readLinkToExtend(ctx)
	if err != nil {
		return nil, err
	}
	return c.extendChain(ctx, status, spendingKey, recoveryKey, nil)
}

// certifiedReadTimeout is how long a replacement waits for the witnesses before it reads without them.
const certifiedReadTimeout = 2 * time.Second

// computeCertifiedTimeout leaves time before the deadline of ctx for an uncertified read and a submission.
func computeCertifiedTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(certifiedReadTimeout, time.Until(deadline)/3)
	}
	return certifiedReadTimeout
}

// readLinkToExtend is readSpendingKey that also succeeds during an outage of the witnesses, so that a replacement is
// in effect before signing resumes. A link that extends an outdated one undoes no later link.
func (c *Client) readLinkToExtend(ctx context.Context) (*SpendingKeyStatus, error) {
	status, err := c.readLinkDuringOutage(ctx)
	if err != nil && getContextError(ctx) != nil {
		return status, fmt.Errorf("%w; this attempt has submitted no link, so repeat it now", err)
	}
	return status, err
}

func (c *Client) readLinkDuringOutage(ctx context.Context) (*SpendingKeyStatus, error) {
	certifiedContext, cancel := context.WithTimeout(ctx, computeCertifiedTimeout(ctx))
	defer cancel()
	if status, err := c.readSpendingKey(certifiedContext); err == nil || getContextError(certifiedContext) == nil ||
		getContextError(ctx) != nil {
		return status, err
	}
	status, err := c.readUncertifiedLink(ctx)
	if err != nil && getContextError(ctx) == nil || err == nil && status.GetRecoveryKey() == "" {
		return c.readSpendingKey(ctx) // Only a certified state justifies a refusal.
	}
	return status, cmp.Or(err, c.reloadChains())
}

// readUncertifiedLink returns the committed status on which two replicas agree. It needs no witnesses.
func (c *Client) readUncertifiedLink(ctx context.Context) (*SpendingKeyStatus, error) {
	return readAgreed(ctx, c, "spending keys",
		func(ctx context.Context, service serviceClient) (*SpendingKeyStatus, error) {
			return service.GetSpendingKey(ctx, &keyforgev1.GetSpendingKeyRequest{AcceptUncertified: true})
		}, func(a, b *SpendingKeyStatus) bool { return proto.Equal(a, b) })
}

// statedPolicy is an approval policy that the caller has named. Its field is nil for no approvers.
type statedPolicy struct{ policy *protocol.ApprovalPolicy }

// extendChain is ReplaceSpendingKey for the link in status. It keeps the reported policy if stated is nil.
func (c *Client) extendChain(
	ctx context.Context, status *SpendingKeyStatus, spendingKey crypto.PublicKey, recoveryKey crypto.Signer,
	stated *statedPolicy,
) (*SpendingKeyStatus, error) {
	key, keyErr := protocol.NewSpendingKey(spendingKey)
	signerKey, signerErr := protocol.NewSpendingKey(recoveryKey.Public())
	if err := cmp.Or(keyErr, signerErr); err != nil {
		return nil, newArgumentError(err)
	}
	trusted, err := c.selectChain(status, signerKey)
	if err != nil {
		return nil, err
	}
	chain, err := c.verifyHighestLink(status, trusted)
	if err != nil {
		return nil, err
	}
	current := chain.GetHighestLink()
	link := protocol.ChainLink{Sequence: current.Sequence, SpendingKey: key, Policy: current.Policy}
	if stated != nil {
		link.Policy = stated.policy
	} else if current.Sequence < trusted.PolicySequence {
		return nil, newConflictError("the referee lacks link %d, whose approvers this host has enrolled or confirmed; "+
			"name the approvers again", trusted.PolicySequence)
	}
	if showsLink(status, &link) && link.Sequence >= trusted.PolicySequence {
		// After a rejection the status may be stale, which must not keep a leaked key active.
		if precedesRecovery, err := c.submitLink(ctx, signedLink{ChainLink: current}); err == nil && !precedesRecovery {
			return c.confirmActiveLink(ctx, trusted, status)
		} else if err != nil && !errors.Is(err, ErrConflict) {
			return nil, err
		}
	}
	if err := link.CheckKeyReuse(append(chain.ListLinks(), trusted.listSignedLinks()...)...); err != nil {
		return nil, newConflictError("%v", err)
	}
	link.Sequence = computeLinkSequence(status, trusted, recoveryKey, stated != nil)
	signed, err := c.signLink(ctx, recoveryKey, status, chain, link)
	if err != nil {
		return nil, err
	}
	c.saveSignedLink(trusted, status, signed)
	if signed.binding == nil && status.GetHasBinding() {
		return nil, newConflictError("link %d has no binding_signature, which tenant %q needs; upgrade the host and the "+
			"machine with the recovery key, and repeat the request", signed.Sequence, trusted.Tenant)
	}
	if _, isOffline := recoveryKey.(*OfflineSigner); isOffline && signed.binding == nil {
		// The referee orders such links by their times, which this host's clock may have advanced. A failed or blocked
		// read must not prevent the replacement.
		timeout := 2 * certifiedReadTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		readContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		latest, err := c.readLinkToExtend(readContext)
		if err == nil && latest.GetLinkSequence() > current.Sequence && !showsLink(latest, &link) {
			return nil, newSupersededLinkError(latest)
		}
	}
	return c.activateLink(ctx, trusted, current.Sequence, signed)
}

// computeLinkSequence returns the sequence of the link after the one in status. A link that states a policy gets the
// earliest time that the referee accepts, so that it outranks no link that takes effect before it is submitted.
func computeLinkSequence(
	status *SpendingKeyStatus, trusted *TrustedChain, recoveryKey crypto.Signer, statesPolicy bool,
) uint64 {
	current, now := convertHighestLink(status), time.Now()
	minTime := time.Unix(int64(status.GetNextPolicyEpoch()), 0)
	// The machine with the recovery key limits the time that replicas can claim, by its own clock.
	_, isOffline := recoveryKey.(*OfflineSigner)
	if minTime.Unix() == 0 || !isOffline && minTime.After(now.Add(maxClockLag)) || !statesPolicy && minTime.Before(now) {
		minTime = now
	}
	if !statesPolicy {
		return current.ComputeNextSequence(minTime)
	}
	sequence := current.ComputeNextEpochSequence(minTime)
	// The referee may lack the links that this host has had signed or has confirmed.
	for _, known := range append(trusted.listSignedLinks(), protocol.ChainLink{Sequence: trusted.PolicySequence}) {
		if known.GetPolicyEpoch() > current.GetPolicyEpoch() {
			sequence = max(sequence, known.ComputeNextEpochSequence(minTime))
		}
	}
	return sequence
}

// confirmActiveLink saves the link in status, and waits for the operators' attestations.
func (c *Client) confirmActiveLink(
	ctx context.Context, trusted *TrustedChain, status *SpendingKeyStatus,
) (*SpendingKeyStatus, error) {
	chain, err := c.verifyHighestLink(status, trusted)
	if err != nil {
		return nil, err
	}
	_ = c.pinLedger(ctx) // The link is active, even if that cannot be pinned.
	if link := chain.GetHighestLink(); link.Policy != nil {
		trusted.PolicySequence = link.Sequence
	}
	logUnsavedChain(c.chains.saveChain(trusted))
	return c.waitForAttestations(ctx, trusted, status, false)
}
