package state

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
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

// Transcode implements wire.Value. It derives IsLossy from CertifiedSize.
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
func (v *View) GetLatestRecovery() Recovery { return v.latestRecovery }

// GetLatestLoss returns the last lossy recovery. The ledger extends every checkpoint certified after it.
func (v *View) GetLatestLoss() Recovery { return v.latestLoss }

// GetTerm returns the RestartTerm of the latest recovery, or 0.
func (v *View) GetTerm() uint64 { return v.GetLatestRecovery().RestartTerm }

// GetStatementScope returns the value that replaces the cluster ID in the digests of clock readings and closing steps.
// It changes with each recovery, after which the ledger may repeat the sequence numbers of public signatures.
func (v *View) GetStatementScope() protocol.ClusterID {
	if recovery := v.GetLatestRecovery(); recovery.Index > 0 {
		return recovery.scope
	}
	return v.Genesis.ClusterID
}

func (v *View) setLatestRecovery(recovery *Recovery) {
	v.latestRecovery = *recovery
	if recovery.IsLossy {
		v.latestLoss = *recovery
	}
}

// loadRecoveries follows loadRetention.
func (v *View) loadRecoveries() error {
	v.setLatestRecovery(&v.retention.latestRecovery)
	return table.ScanTable(v.Rows, table.Restarts, v.setLatestRecovery)
}

// prepareRestart returns the effect that all recoveries share. It cancels every running delay, because a lost record
// may have canceled it.
func prepareRestart(view *View, signed *record.SignedAction) (mutation, error) {
	r, digest := record.GetRecovery(signed), signed.ComputeDigest(view.Genesis.ClusterID)
	if latest := view.GetLatestRecovery(); r.RestartTerm <= latest.RestartTerm {
		return nil, newRejection(ErrStale, "the restart term is %d, expected more than %d, that of ledger index %d",
			r.RestartTerm, latest.RestartTerm, latest.Index)
	}
	cancelEnrollments, enrollmentErr := prepareCancelEnrollments(view)
	cancelClosings, closingErr := prepareCancelClosings(view)
	return func(t *transaction) {
		cancelEnrollments(t)
		cancelClosings(t)
		view.setLatestRecovery(&Recovery{Index: t.index, Size: r.Size, RestartTerm: r.RestartTerm, IsLossy: r.AcceptsLoss,
			CertifiedSize: r.CertifiedSize, scope: protocol.ClusterID(digest[:len(protocol.ClusterID{})])})
	}, errors.Join(enrollmentErr, closingErr)
}

// prepareRecoverReferee does not compare r.Root with the ledger, because a second restore reinstated the record.
func prepareRecoverReferee(view *View, signed *record.SignedAction, r *record.RecoverReferee) (mutation, error) {
	if r.RestartTerm == 0 || !view.Rules.RecordsLossyRecoveries {
		return nil, newRejection(ErrInvalid, "this form of a recovery is a record only if it accepts a loss, and only in "+
			"protocol versions 4 and 5")
	}
	restart, err := prepareRestart(view, signed)
	if err != nil {
		return nil, err
	}
	suspendCreates, err := prepareCreateSuspension(view, r)
	return func(t *transaction) {
		restart(t)
		suspendCreates(t)
		view.retention.latestRecovery = view.latestRecovery
	}, err
}

func prepareRecoverLedger(view *View, signed *record.SignedAction, r *record.RecoverLedger) (mutation, error) {
	restart, err := prepareRestart(view, signed)
	if err != nil {
		return nil, err
	}
	if err := view.checkRestoredLedger(r); err != nil {
		return nil, err
	}
	acceptLoss := func(*transaction) {}
	switch {
	case r.AcceptsLoss:
		acceptLoss, err = prepareLastResort(view, r)
	case !view.Rules.WitnessesEntries:
		err = newRejection(ErrInvalid, "a recovery without a loss needs protocol version 6, and the ledger has version %d",
			view.highestVersion)
	case r.CertifiedSize == 0 || r.CertifiedSize > r.Size:
		err = newRejection(ErrInvalid, "the certified size is %d, expected 1 to %d", r.CertifiedSize, r.Size)
	}
	return func(t *transaction) {
		restart(t)
		t.writeRow(table.Restarts.NewIndexKey(t.index), &view.latestRecovery)
		acceptLoss(t)
	}, err
}

// checkRestoredLedger requires that only authority changes follow the ledger that r names. Otherwise a leader could
// keep an unused authorization, and commit it in a cluster that serves.
func (v *View) checkRestoredLedger(r *record.RecoverLedger) error {
	if err := v.requirePrefix(r.Size, r.Root, "repeat the recovery"); err != nil {
		return err
	}
	indices := v.Registry.authorityIndices
	earlierCount, _ := slices.BinarySearch(indices, r.Size)
	if otherCount := v.Size - r.Size - uint64(len(indices)-earlierCount); otherCount > 0 {
		return newRejection(ErrStale, "%d records other than authority changes follow the %d restored entries", otherCount,
			r.Size)
	}
	return nil
}

// prepareLastResort follows the mutation of prepareRestart. The resulting set witnesses the record, because the loss of
// the previous one may be its reason.
func prepareLastResort(view *View, r *record.RecoverLedger) (mutation, error) {
	remaining := view.Registry.clone()
	var retired []*Operator
	for _, name := range r.RetiredOperators {
		operator := remaining.FindOperatorByName(name)
		if operator == nil {
			return nil, newRejection(ErrUnknownTarget, "no operator is named %q", name)
		}
		if !operator.IsRemoved() {
			updated := *operator
			updated.Status = StatusRetired
			remaining.Operators[operator.ID], retired = &updated, append(retired, &updated)
		}
	}
	if err := view.checkFirstWitnessSet(remaining); err != nil {
		return nil, err
	}
	version := protocol.Version6
	if r.SelectsVersion7 {
		version = protocol.Version7
	}
	suspendTenants, err := prepareTenantSuspension(view)
	return func(t *transaction) {
		for _, operator := range retired {
			t.putOperator(operator)
		}
		t.selectVersion(max(view.highestVersion, version))
		t.restartWitnessSet()
		suspendTenants(t)
	}, err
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
