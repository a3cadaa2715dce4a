package apiserver

import (
	"context"
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// retentionTimeout covers the operators' request to a second replica, after their first has failed.
	retentionTimeout      = 2 * time.Second
	retentionPollInterval = 10 * time.Millisecond
)

// waitForRetention returns submitErr, the result of a record for which record.IsReinstated holds, once a restore
// could no longer undo the local ledger's retained records. A rejection waits too, because a client takes it as a sign
// that its earlier attempt was committed.
func (s *server) waitForRetention(ctx context.Context, submitErr error) error {
	refused, isRefusal := errors.AsType[*refusal.Error](submitErr)
	endIndex := s.Backend.GetView().GetRetentionEndIndex()
	if endIndex == 0 || submitErr != nil && (!isRefusal || refused.Reason != refusal.Rejected) {
		return submitErr
	}
	err := s.pollRetention(ctx, endIndex)
	if err == nil {
		return submitErr
	}
	if submitErr != nil { // err would say that the change is in effect.
		err = refusal.New(refusal.TooFewOperators, "this attempt was rejected (%s); if an earlier one was committed, a "+
			"restore could still undo it; repeat the request once more operators are connected", refused.Message)
	}
	return err
}

// waitForVerdictRetention returns nil once a restore could no longer lose the verdicts up to ledgerIndex.
func (s *server) waitForVerdictRetention(ctx context.Context, view *ledger.View, ledgerIndex uint64) error {
	if !view.HasVersion4Rules() {
		return nil
	}
	return s.waitForRecordRetention(ctx, view, "verdict", ledgerIndex)
}

// waitForClosingRetention returns nil unless vault is closed, and a restore could still reopen it. Before protocol
// version 5, no recovery reinstates a closing.
func (s *server) waitForClosingRetention(ctx context.Context, view *ledger.View, vault *ledger.Vault) error {
	if vault.Closing.State != ledger.VaultClosed || !view.HasVersion5Rules() {
		return nil
	}
	return s.waitForRecordRetention(ctx, view, "closing", vault.Closing.ChangeIndex)
}

// waitForRecordRetention returns nil once a recorded backup or a quorum of operators holds the record at ledgerIndex.
func (s *server) waitForRecordRetention(
	ctx context.Context, view *ledger.View, recordName string, ledgerIndex uint64,
) error {
	backupSize, err := view.GetBackupSize()
	if err != nil || ledgerIndex < backupSize {
		return err
	}
	err = s.pollRetention(ctx, ledgerIndex+1)
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.TooFewOperators {
		return refusal.New(refusal.TooFewOperators, "a restore could still lose the %s at ledger index %d, because "+
			"too few operators have stored it; repeat the request once more are connected, or once `keyforge referee "+
			"backup` has recorded a backup", recordName, ledgerIndex)
	}
	return err
}

// pollRetention returns the last result of Backend.CheckRetention within retentionTimeout.
func (s *server) pollRetention(ctx context.Context, endIndex uint64) error {
	ctx, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, retentionTimeout))
	defer cancel()
	for {
		err := s.Backend.CheckRetention(endIndex)
		if err == nil || !eventloop.SleepUnlessDone(ctx, retentionPollInterval) {
			return err
		}
	}
}
