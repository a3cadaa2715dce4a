package signing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// Policy decides whether a holder uses its share for a request.
type Policy struct {
	Authority protocol.AuthoritySource
	WallClock func() time.Time
	// EnrollmentDelay is the holder's own setting. Zero selects protocol.DefaultEnrollmentDelay.
	EnrollmentDelay time.Duration
	// ReadObservedDelayStart returns when the holder learned of the delay with certifiedStart, or 0 if it did not while
	// the delay ran.
	ReadObservedDelayStart func(certifiedStart record.Timestamp) record.Timestamp
	// ReadLink returns the argument of the last StoreLink for a chain's root digest, or the zero link.
	ReadLink func(rootDigest protocol.Digest) (protocol.ChainLink, error)
	// ReadUnverifiedLink, if set, returns the link that other operators have reported for a chain, or the zero link.
	ReadUnverifiedLink func(rootDigest protocol.Digest) (protocol.ChainLink, error)
	// StoreLink stores a verified link durably.
	StoreLink func(rootDigest protocol.Digest, link *protocol.ChainLink) error
	// WasApproverRemoved, if set, reports whether a stored link of a chain has removed key from the approvers.
	WasApproverRemoved func(rootDigest protocol.Digest, key protocol.SpendingKey) (bool, error)
	// StoreActiveRoot, if set, precedes the StoreLink of each new link. CheckActiveRoot, if set, fails if its latest
	// argument with the same tenant and recovery key was another root.
	StoreActiveRoot, CheckActiveRoot func(root *protocol.ChainRoot) error
	// IgnoresLinkTimes omits protocol.ChainLink.CheckTimeOrder, as a ledger before protocol version 7 does.
	IgnoresLinkTimes bool
	// CheckBranch returns an error once the holder has seen conflicting certified checkpoints.
	CheckBranch func() error
	// LastResort, if set, is the latest recovery with a loss that the holder has stored. Its owner updates it.
	LastResort *LastResort
}

// LastResort describes a recovery with a loss. It is zero without one.
type LastResort struct {
	// Index and Time are those of its certified record.
	Index uint64
	Time  record.Timestamp
	// IsAwaitingRecord is set while the holder has only the fence of a later one, which has no ledger index.
	IsAwaitingRecord bool
}

func (p *Policy) getClusterID() protocol.ClusterID {
	return p.Authority.GetAuthority().Genesis.ClusterID
}

// VerifyRequest returns the grant in claim, if it is certified and passes VerifyGrant.
func (p *Policy) VerifyRequest(claim *record.CertifiedEntry, purpose protocol.Purpose) (*protocol.Grant, error) {
	certified, err := validity.VerifyCertified[*record.SpendingRequest](p.Authority, claim, record.CertificationQuorum)
	if err != nil {
		return nil, err
	}
	if purpose.IsSigning() && p.precedesLastResort(certified.GetIndex(), certified.GetTime()) {
		return nil, fmt.Errorf("the request at ledger index %d does not follow the last resort", certified.GetIndex())
	}
	request := certified.GetBody()
	if request.DelayStart != 0 {
		delayStart := max(request.DelayStart, p.ReadObservedDelayStart(request.DelayStart))
		delayEnd := delayStart.ToTime().Add(cmp.Or(p.EnrollmentDelay, protocol.DefaultEnrollmentDelay))
		if p.WallClock().Before(delayEnd) {
			return nil, fmt.Errorf("this operator's enrollment_delay for the spending key ends at %s",
				record.NewTimestamp(delayEnd))
		}
	}
	if err := p.CheckBranch(); err != nil {
		return nil, err
	}
	grant := &protocol.Grant{Authorization: request.Authorization, Opening: request.Opening,
		Approvals: request.Approvals}
	return grant, p.VerifyGrant(grant, purpose)
}

// precedesLastResort reports whether a record may precede the last resort. A lost record can have a higher
// index, so only its time shows that. A last resort that is dated in the future must not block later requests.
func (p *Policy) precedesLastResort(index uint64, recordTime record.Timestamp) bool {
	loss := p.LastResort
	return loss != nil && (loss.IsAwaitingRecord || index < loss.Index ||
		recordTime < loss.Time && !p.WallClock().Before(loss.Time.ToTime()))
}

// VerifyGrant checks that grant is for purpose, in force, and signed by the keys that its own chain names. It trusts
// no replica. Only VerifyPin shows that the chain is that of the key's tenant.
func (p *Policy) VerifyGrant(grant *protocol.Grant, purpose protocol.Purpose) error {
	authorization := &grant.Authorization
	if authorization.Purpose != purpose {
		return fmt.Errorf("the authorization has purpose %d, expected %d", authorization.Purpose, purpose)
	}
	if err := authorization.CheckLifetime(p.WallClock().Add(protocol.MaxClockLag), grant.Opening != nil); err != nil {
		return err
	}
	if err := authorization.Signature.VerifyDigest(authorization.ComputeDigest(p.getClusterID())); err != nil {
		return err
	}
	if grant.Opening != nil {
		chain := &grant.Opening.Chain
		if err := cmp.Or(chain.CheckSigner(authorization),
			chain.VerifyApprovals(p.getClusterID(), authorization, grant.Approvals), p.checkRemovals(grant)); err != nil {
			return err
		}
	}
	return p.checkRevocation(grant)
}

// checkRemovals refuses an approval that may precede the removal of its approver. grant must have an opening.
func (p *Policy) checkRemovals(grant *protocol.Grant) error {
	if grant.Approvals == nil || p.WasApproverRemoved == nil {
		return nil
	}
	rootDigest := grant.Opening.Chain.Root.ComputeDigest(p.getClusterID())
	return grant.Approvals.CheckRemovals(func(key protocol.SpendingKey) (bool, error) {
		return p.WasApproverRemoved(rootDigest, key)
	})
}

// checkRevocation holds the checks of VerifyGrant whose result can change.
func (p *Policy) checkRevocation(grant *protocol.Grant) error {
	if err := grant.Authorization.CheckExpiry(p.WallClock()); err != nil {
		return err
	}
	if grant.Opening == nil || !grant.Authorization.Purpose.IsSigning() { // No link replaces a recovery key.
		return nil
	}
	if err := p.RememberChain(&grant.Opening.Chain); err != nil || p.CheckActiveRoot == nil {
		return err
	}
	return p.CheckActiveRoot(&grant.Opening.Chain.Root)
}

// VerifyPin checks that a verified grant may use a share with pin. The pin's domain is the key's scheme, which must be
// that of a signature. A zero pin admits every grant but one for ECDSA.
func (p *Policy) VerifyPin(grant *protocol.Grant, pin protocol.Digest) error {
	switch purpose := grant.Authorization.Purpose; {
	case pin == protocol.Digest{} && purpose == protocol.PurposeSignECDSA:
		return errors.New("the key is not pinned, so it is not an ECDSA key")
	case pin == protocol.Digest{}:
		return nil
	case grant.Opening == nil:
		return errors.New("the key is pinned, and the request holds no credential chain")
	case purpose.IsSigning():
		return grant.Opening.VerifyPin(p.getClusterID(), purpose.GetScheme(), pin)
	default:
		_, err := grant.Opening.OpenPin(p.getClusterID(), pin)
		return err
	}
}

// RememberChain stores the highest link of chain. It fails if that is invalid, or if the holder knows a replacement.
func (p *Policy) RememberChain(chain *protocol.CredentialChain) error {
	rootDigest, link := chain.Root.ComputeDigest(p.getClusterID()), chain.GetHighestLink()
	known, err := p.readHighestLink(&chain.Root, rootDigest)
	switch {
	case err != nil:
		return err
	case link.Sequence > known.Sequence:
		if known.GetPolicyEpoch() > 0 { // Two stated policies can tie, and link may copy the other one.
			err = link.CheckPolicyEpoch(&known)
		}
		if !p.IgnoresLinkTimes {
			err = cmp.Or(err, link.CheckTimeOrder(&known))
		}
		if err := cmp.Or(err, chain.VerifyLink(p.getClusterID())); err != nil {
			return err
		}
		if p.StoreActiveRoot != nil {
			if err := p.StoreActiveRoot(&chain.Root); err != nil {
				return err
			}
		}
		return p.StoreLink(rootDigest, &link)
	case known.Sequence == 0: // Only link 0 may claim that sequence.
		return chain.VerifyLink(p.getClusterID())
	case link.Sequence < known.Sequence || !link.HasSameStatement(&known):
		return fmt.Errorf("link %d of tenant %q has replaced spending key %x or its approvers", known.Sequence,
			chain.Root.Tenant, link.SpendingKey)
	case !bytes.Equal(link.Signature, known.Signature):
		return chain.VerifyLink(p.getClusterID())
	}
	return nil
}

// readHighestLink returns the stored link. It first replaces that by a higher unverified link, if root validates it.
func (p *Policy) readHighestLink(root *protocol.ChainRoot, rootDigest protocol.Digest) (protocol.ChainLink, error) {
	known, err := p.ReadLink(rootDigest)
	if err != nil || p.ReadUnverifiedLink == nil {
		return known, err
	}
	reported, err := p.ReadUnverifiedLink(rootDigest)
	chain := protocol.CredentialChain{Root: *root, Latest: &reported}
	if err != nil || reported.Sequence <= known.Sequence || chain.VerifyLink(p.getClusterID()) != nil {
		return known, err
	}
	return reported, p.StoreLink(rootDigest, &reported)
}
