package state

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// SpendingCredential is an enrolled spending key.
type SpendingCredential struct {
	Key protocol.SpendingKey
	// Identities holds the tenant's identity keys as of the enrollment. Each of them enrolled the credential or a
	// predecessor, could have canceled it, or was revoked before the first vault. The last one may be an approved key
	// that administrators have not added yet.
	Identities []Tenant
	// DelayStart is 0 for an enrollment without a delay, and until three replicas have read their clocks.
	// A credential inherits it from the one that it replaces.
	DelayStart record.Timestamp
}

// Transcode implements wire.Value.
func (s *SpendingCredential) Transcode(c *wire.Codec) {
	s.Key.Transcode(c)
	wire.List(c, &s.Identities, math.MaxInt32)
	wire.Uint(c, &s.DelayStart)
}

// Enrollment is the state of one tenant's spending credentials.
type Enrollment struct {
	// ID is that of the latest enrollment. Its sequence is 0 before the first.
	ID              record.EnrollmentID
	Active, Pending *SpendingCredential
	// Chain, once set, stays. Active.Key is then that of its highest link.
	Chain *protocol.CredentialChain
	// ChainIndex is that of the record that ended the chain's delay, or 0 if the tenant had no vault before it.
	ChainIndex uint64
	// PendingRecoveryKey is set if Pending will start a chain, and IsPendingEndorsed if Active has also signed that.
	PendingRecoveryKey protocol.SpendingKey
	IsPendingEndorsed  bool
	// BoundLinkIndex is the ledger index of the chain's last link with a record.ExtendChain.Binding, or 0.
	BoundLinkIndex uint64
}

// Transcode implements wire.Value.
func (e *Enrollment) Transcode(c *wire.Codec) {
	e.ID.Transcode(c)
	wire.Optional(c, &e.Active)
	wire.Optional(c, &e.Pending)
	if c.HasSuffix(e.Chain != nil || len(e.PendingRecoveryKey) > 0) {
		wire.Optional(c, &e.Chain)
		wire.Uint(c, &e.ChainIndex)
		e.PendingRecoveryKey.Transcode(c)
		c.Bool(&e.IsPendingEndorsed)
		if c.HasSuffix(e.BoundLinkIndex > 0) {
			wire.Uint(c, &e.BoundLinkIndex)
		}
	}
}

// GetEnrollment returns the state of tenant, also if it has never enrolled. It may reflect entries beyond the view.
func (v *View) GetEnrollment(tenant string) (*Enrollment, error) {
	enrollment := &Enrollment{ID: record.EnrollmentID{Tenant: tenant}}
	_, err := v.Rows.FindRow(table.Enrollments.NewKey([]byte(tenant)), enrollment)
	return enrollment, err
}

// ListEnrollments returns the state of every tenant that has enrolled. It may reflect entries beyond the view.
func (v *View) ListEnrollments() (enrollments []*Enrollment, err error) {
	err = table.ScanTable(v.Rows, table.Enrollments, func(row *Enrollment) { enrollments = append(enrollments, row) })
	return enrollments, err
}

// IsSuspended reports whether the tenant has an identity key that is missing from the active credential's Identities.
// Otherwise administrators could enroll one under a tenant name, and then give that name to their victim.
// A chain is never suspended: the victim's SDK refuses the keys that pin it.
func (r *Registry) IsSuspended(enrollment *Enrollment) bool {
	return enrollment.Chain == nil && r.hasUnlistedIdentity(enrollment, nil)
}

// hasUnlistedIdentity is IsSuspended, disregarding the identity with ignoredKey.
func (r *Registry) hasUnlistedIdentity(enrollment *Enrollment, ignoredKey []byte) bool {
	return slices.ContainsFunc(r.listIdentities(enrollment.ID.Tenant), func(identity Tenant) bool {
		return !bytes.Equal(identity.Key[:], ignoredKey) && !enrollment.Active.hasIdentity(identity.Key[:])
	})
}

func (s *SpendingCredential) hasIdentity(key []byte) bool {
	return slices.ContainsFunc(s.Identities, func(identity Tenant) bool { return bytes.Equal(identity.Key[:], key) })
}

func (t *transaction) putEnrollment(enrollment *Enrollment) {
	t.writeRow(table.Enrollments.NewKey([]byte(enrollment.ID.Tenant)), enrollment)
	t.result.ChangesEnrollment = true
}

// cancelEnrollment discards the pending credential, if there is one.
func (t *transaction) cancelEnrollment(enrollment *Enrollment) {
	if enrollment.Pending != nil {
		enrollment.Pending, enrollment.PendingRecoveryKey, enrollment.IsPendingEndorsed = nil, nil, false
		t.putEnrollment(enrollment)
	}
}

// activateCredential makes credential the active one, and starts a chain if recoveryKey is set.
func (t *transaction) activateCredential(
	id record.EnrollmentID, credential *SpendingCredential, recoveryKey protocol.SpendingKey, chainIndex uint64,
) {
	activated := &Enrollment{ID: id, Active: credential}
	if len(recoveryKey) > 0 {
		root := protocol.ChainRoot{Tenant: id.Tenant, SpendingKey: credential.Key, RecoveryKey: recoveryKey}
		activated.Chain, activated.ChainIndex = &protocol.CredentialChain{Root: root}, chainIndex
	}
	t.putEnrollment(activated)
}

// loadEnrollment is GetEnrollment for a transition.
func (v *View) loadEnrollment(tenant string) (*Enrollment, error) {
	if !v.Rules.AuthorizesSpending {
		return nil, newRejection(ErrInvalid,
			"signing needs protocol version 3; administrators select it with `keyforge admin set-protocol-version 3`")
	}
	return v.GetEnrollment(tenant)
}

// FindIdentity returns the identity of tenant with key, revoked or not, or nil.
func (r *Registry) FindIdentity(tenant string, key protocol.SpendingKey) *Tenant {
	if len(key) == len(signature.PublicKey{}) {
		if identity := r.FindTenantByKey(signature.PublicKey(key)); identity != nil && identity.Name == tenant {
			return identity
		}
	}
	return nil
}

// listIdentities returns the identities of tenant, revoked or not, in ascending order of their keys.
func (r *Registry) listIdentities(tenant string) (identities []Tenant) {
	for _, identity := range r.tenantsByKey {
		if identity.Name == tenant {
			identities = append(identities, *identity)
		}
	}
	slices.SortFunc(identities, func(a, b Tenant) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return identities
}

// RequiresEnrollmentDelay reports whether e must set IsDelayed. A replayed ledger knows no tenant's vaults.
func (v *View) RequiresEnrollmentDelay(e *record.Enroll) (bool, error) {
	enrollment, err := v.GetEnrollment(e.ID.Tenant)
	if err != nil {
		return false, err
	}
	if active := enrollment.Active; active != nil {
		isEndorsed := e.Predecessor != nil && !v.Registry.hasUnlistedIdentity(enrollment, e.Identity.Key)
		// A leaked spending key must not name a recovery key at once.
		if isEndorsed && len(e.RecoveryKey) == 0 {
			return false, nil
		}
		if !isEndorsed && active.hasIdentity(e.Identity.Key) {
			return true, nil
		}
	}
	if len(v.Registry.listActiveTenantKeys(e.ID.Tenant)) > 1 { // The other key may be about to create a vault.
		return true, nil
	}
	hasVault, prefix := false, NewOwnerKey(log.Owner{Tenant: e.ID.Tenant})
	err = v.Rows.Scan(prefix, kv.ComputePrefixEnd(prefix), func(_, _ []byte) (bool, error) {
		hasVault = true
		return false, nil
	})
	return hasVault, err
}

func verifyEnrollSignatures(view *View, e *record.Enroll, active *SpendingCredential) error {
	if view.Registry.FindIdentity(e.ID.Tenant, e.Credential.Key) != nil {
		return newRejection(ErrInvalid, "the key of a TLS certificate cannot be a spending key; create a separate one")
	}
	digest := e.ID.ComputeEnrollmentDigest(view.Genesis.ClusterID, e.Identity.Key, e.Credential.Key, e.RecoveryKey)
	err := errors.Join(e.Identity.VerifyDigest(digest),
		cmp.Or(e.Credential.Key.ValidateKey(), e.Credential.VerifyDigest(digest)))
	if e.Predecessor != nil {
		if active == nil || !bytes.Equal(active.Key, e.Predecessor.Key) {
			return newRejection(ErrInvalid, "key %x is not the current spending key of tenant %s", e.Predecessor.Key,
				e.ID.Tenant)
		}
		err = cmp.Or(err, e.Predecessor.VerifyDigest(digest))
	}
	if err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	return nil
}

// checkEnrollmentKind decides whether the protocol version and the tenant's state admit an Enroll like e.
func checkEnrollmentKind(view *View, e *record.Enroll, enrollment *Enrollment) error {
	switch {
	case enrollment.Chain != nil:
		return newRejection(ErrInvalid, "tenant %s has recovery key %x, which alone replaces its spending key; pass it to "+
			"`keyforge spending-key enroll --recovery-key`", e.ID.Tenant, enrollment.Chain.Root.RecoveryKey)
	case len(e.RecoveryKey) > 0 && !view.Rules.PinsKeys:
		return newRejection(ErrInvalid, "a recovery key needs protocol version 4")
	case len(e.RecoveryKey) > 0:
		return checkCredentialKeys(view, e.ID.Tenant, e.Credential.Key, e.RecoveryKey)
	case view.Rules.PinsKeys && (e.Predecessor == nil || !bytes.Equal(e.Predecessor.Key, e.Credential.Key)):
		return newRejection(ErrInvalid, "from protocol version 4, a new spending key needs a recovery key; use the "+
			"current `keyforge spending-key enroll`, or EnrollCredentials in the SDK")
	}
	return nil
}

func prepareEnroll(view *View, e *record.Enroll) (mutation, error) {
	enrollment, err := view.loadEnrollment(e.ID.Tenant)
	if err != nil {
		return nil, err
	}
	if e.ID.Sequence != enrollment.ID.Sequence+1 {
		return nil, newRejection(ErrStale, "sequence is %d, expected %d", e.ID.Sequence, enrollment.ID.Sequence+1)
	}
	err = cmp.Or(checkEnrollmentKind(view, e, enrollment), verifyEnrollSignatures(view, e, enrollment.Active))
	if err != nil {
		return nil, err
	}
	identity := view.Registry.FindIdentity(e.ID.Tenant, e.Identity.Key)
	if identity == nil && e.Predecessor != nil && len(e.RecoveryKey) == 0 {
		return prepareCertificateApproval(view, e, enrollment)
	} else if identity == nil || identity.IsRevoked {
		return nil, newRejection(ErrInvalid, "key %x is not the identity key of tenant %q", e.Identity.Key, e.ID.Tenant)
	}
	requiresDelay, err := view.RequiresEnrollmentDelay(e)
	switch {
	case err != nil:
		return nil, err
	case requiresDelay && !e.IsDelayed:
		return nil, newRejection(ErrStale, "the enrollment of tenant %s needs a delay; repeat it", e.ID.Tenant)
	// From version 4 it supersedes that, so it is valid in a restored ledger that lacks the canceling request.
	case e.IsDelayed && enrollment.Pending != nil && !view.Rules.CancelsSupersededEnrollments:
		return nil, newRejection(ErrDuplicate, "spending key %x is pending; run `keyforge spending-key cancel` first",
			enrollment.Pending.Key)
	}
	credential := &SpendingCredential{Key: e.Credential.Key, Identities: view.Registry.listIdentities(e.ID.Tenant)}
	if e.IsDelayed {
		updated := &Enrollment{ID: e.ID, Active: enrollment.Active, Pending: credential, PendingRecoveryKey: e.RecoveryKey,
			IsPendingEndorsed: len(e.RecoveryKey) > 0 && e.Predecessor != nil}
		return func(t *transaction) { t.putEnrollment(updated) }, nil
	}
	if enrollment.Active != nil {
		credential.DelayStart = enrollment.Active.DelayStart
	}
	return func(t *transaction) { t.activateCredential(e.ID, credential, e.RecoveryKey, 0) }, nil
}

func (v *View) loadPendingEnrollment(id record.EnrollmentID) (*Enrollment, error) {
	enrollment, err := v.loadEnrollment(id.Tenant)
	if err == nil && (enrollment.ID != id || enrollment.Pending == nil) {
		return nil, newRejection(ErrStale, "enrollment %d of tenant %q is not pending", id.Sequence, id.Tenant)
	}
	return enrollment, err
}

// MayCancel reports whether key may cancel the pending enrollment. From protocol version 4, a leaked certificate loses
// that right with its revocation, and a leaked spending key if the tenant's copy signed the enrollment.
func (v *View) MayCancel(enrollment *Enrollment, key protocol.SpendingKey) bool {
	active, identity := enrollment.Active, v.Registry.FindIdentity(enrollment.ID.Tenant, key)
	switch {
	case active != nil && bytes.Equal(active.Key, key):
		return !enrollment.IsPendingEndorsed
	case identity == nil:
		return false
	case v.Rules.CancelsSupersededEnrollments:
		return !identity.IsRevoked
	default:
		return active == nil || !slices.Contains(active.Identities, Tenant{Party: identity.Party, IsRevoked: true})
	}
}

func prepareCancelEnrollment(view *View, c *record.CancelEnrollment) (mutation, error) {
	enrollment, err := view.loadPendingEnrollment(c.ID)
	if err != nil {
		return nil, err
	}
	if !view.MayCancel(enrollment, c.Signature.Key) {
		return nil, newRejection(ErrInvalid, "key %x cannot cancel an enrollment of tenant %s", c.Signature.Key, c.ID.Tenant)
	}
	if err := c.Signature.VerifyDigest(c.ID.ComputeCancellationDigest(view.Genesis.ClusterID)); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	return func(t *transaction) { t.cancelEnrollment(enrollment) }, nil
}

func prepareAdvanceEnrollment(view *View, a *record.AdvanceEnrollment) (mutation, error) {
	enrollment, err := view.loadPendingEnrollment(a.ID)
	switch {
	case err != nil:
		return nil, err
	case a.DelayStart != enrollment.Pending.DelayStart:
		return nil, newRejection(ErrStale, "the delay starts at %s, expected %s", a.DelayStart, enrollment.Pending.DelayStart)
	case len(a.Readings) != record.ClockQuorum:
		return nil, newRejection(ErrInvalid, "%d clock readings, expected %d", len(a.Readings), record.ClockQuorum)
	}
	if err := a.VerifyReadings(view.GetAuthority(), view.GetStatementScope()); err != nil {
		return nil, newRejection(ErrInvalid, "clock readings: %v", err)
	}
	if a.DelayStart == 0 {
		// One honest reading prevents backdating. A median would let two replaced replica keys skip the delay.
		byTime := func(a, b record.ClockReading) int { return cmp.Compare(a.Time, b.Time) }
		enrollment.Pending.DelayStart = slices.MaxFunc(a.Readings, byTime).Time
		return func(t *transaction) { t.putEnrollment(enrollment) }, nil
	}
	if enrollment.IsPendingEndorsed { // Holders whose own delay ends later must not interrupt the tenant's signatures.
		enrollment.Pending.DelayStart = enrollment.Active.DelayStart
	}
	return func(t *transaction) {
		t.activateCredential(a.ID, enrollment.Pending, enrollment.PendingRecoveryKey, t.index)
	}, nil
}
