package state

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Recovery describes the record of a recovery. It is zero for a ledger without one.
type Recovery struct {
	// Index is the ledger index of the record, and Size that of the ledger from which the replicas continued.
	Index, Size uint64
	RestartTerm uint64
	// IsLossy is set if certified entries may be lost.
	IsLossy bool
	// CertifiedSize is the size from which entries are witnessed again. It is 0 for a lossy recovery.
	CertifiedSize uint64
	// scope is derived from the signed action.
	scope protocol.ClusterID
}

// Transcode implements wire.Value. A zero value is encoded like a lossy one.
func (r *Recovery) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	wire.Uint(c, &r.Size)
	wire.Uint(c, &r.RestartTerm)
	c.Fixed(r.scope[:])
	if c.HasSuffix(r.CertifiedSize > 0) {
		wire.Uint(c, &r.CertifiedSize)
	}
	if c.IsDecoding() {
		r.IsLossy = r.Index > 0 && r.CertifiedSize == 0
	}
}

// GetBranchID returns the name of the branch that the recovery starts.
func (r Recovery) GetBranchID() protocol.BranchID { return protocol.BranchID(r.scope) }

// GetLatestRecovery returns the last recovery of any kind. Entries that were not certified before it may be lost.
func (v *View) GetLatestRecovery() Recovery { return v.retention.latestRecovery }

// GetLatestLoss returns the last lossy recovery. The ledger extends every checkpoint certified after it.
func (v *View) GetLatestLoss() Recovery { return v.retention.latestRecovery }

// GetTerm returns the RestartTerm of the latest recovery, or 0.
func (v *View) GetTerm() uint64 { return v.GetLatestRecovery().RestartTerm }

// GetStatementScope returns the value that replaces the cluster ID in the digests of clock readings and closing steps.
// It changes with each lossy recovery, after which the ledger repeats the sequence numbers of public signatures.
func (v *View) GetStatementScope() protocol.ClusterID {
	if recovery := v.GetLatestRecovery(); recovery.Index > 0 {
		return recovery.scope
	}
	return v.Genesis.ClusterID
}

// prepareRecovery cancels every running delay, because the lost records may have canceled it. It does not compare
// r.Root with the ledger: a second restore from an earlier backup reinstates the record.
func prepareRecovery(view *View, signed *record.SignedAction, r *record.RecoverReferee) (mutation, error) {
	switch latest := view.GetLatestRecovery(); {
	case r.RestartTerm == 0 || !view.Rules.RecordsLossyRecoveries:
		return nil, newRejection(ErrInvalid, "only a recovery that accepts a loss is a record, from protocol version 4")
	case r.RestartTerm <= latest.RestartTerm:
		return nil, newRejection(ErrStale, "the restart term is %d, expected more than %d, that of ledger index %d",
			r.RestartTerm, latest.RestartTerm, latest.Index)
	}
	cancelEnrollments, enrollmentErr := prepareCancelEnrollments(view)
	cancelClosings, closingErr := prepareCancelClosings(view)
	suspendNewTenants, suspensionErr := prepareNewTenantSuspension(view, r)
	digest := signed.ComputeDigest(view.Genesis.ClusterID)
	return func(t *transaction) {
		cancelEnrollments(t)
		cancelClosings(t)
		t.suspendCreates()
		suspendNewTenants(t)
		t.view.retention.latestRecovery = Recovery{Index: t.index, Size: r.Size, RestartTerm: r.RestartTerm, IsLossy: true,
			scope: protocol.ClusterID(digest[:len(protocol.ClusterID{})])}
	}, errors.Join(enrollmentErr, closingErr, suspensionErr)
}

func prepareCancelEnrollments(view *View) (mutation, error) {
	enrollments, err := view.ListEnrollments()
	return func(t *transaction) {
		for _, enrollment := range enrollments {
			t.cancelEnrollment(enrollment)
		}
	}, err
}

func prepareCancelClosings(view *View) (mutation, error) {
	closings, err := view.ListPendingClosings()
	if err != nil {
		return nil, err
	}
	vaults := make([]*Vault, len(closings))
	for index, closing := range closings {
		if vaults[index], err = view.FindVaultByPublicKey(closing.Request.PublicKey); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		for index, closing := range closings {
			closing.State, closing.ChangeTime = VaultOpen, t.result.Command.Time
			t.putClosing(vaults[index], *closing)
		}
		t.result.Closing = nil
	}, nil
}
