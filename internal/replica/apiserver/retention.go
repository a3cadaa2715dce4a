package apiserver

import (
	"context"
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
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
	ctx, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, retentionTimeout))
	defer cancel()
	for {
		err := s.Backend.CheckRetention(endIndex)
		if err == nil {
			return submitErr
		}
		if eventloop.SleepUnlessDone(ctx, retentionPollInterval) {
			continue
		}
		if submitErr != nil { // err would say that the change is in effect.
			err = refusal.New(refusal.TooFewOperators, "this attempt was rejected (%s); if an earlier one was committed, a "+
				"restore could still undo it; repeat the request once more operators are connected", refused.Message)
		}
		return err
	}
}
