package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// restartCheckInterval exceeds the duration of an election.
const restartCheckInterval = 2 * time.Second

var errRestartedReplica = errors.New("has restarted since the recovery was signed, and the others elect no leader")

// superviseRecovery is waitForRecovery, but returns errRestartedReplica if the recovery needs a new signature. Only the
// replicas whose statuses are not nil take part.
func superviseRecovery(
	ctx context.Context, call *clientInvocation, signed *record.SignedAction, statuses []*keyforgev1.GetStatusResponse,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel(nil)
	checks.Go(func() {
		for previous := ""; eventloop.SleepUnlessDone(ctx, restartCheckInterval); {
			name := findBlockingReplica(ctx, call, signed, statuses)
			if name != "" && name == previous {
				cancel(fmt.Errorf("%s %w", name, errRestartedReplica))
			}
			previous = name
		}
	})
	err := waitForRecovery(ctx, call, record.GetRecovery(signed))
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errRestartedReplica) {
		return cause
	}
	return err
}

// findBlockingReplica returns the name of a replica that no longer accepts signed, if all that do have its ledger and
// none has a leader. It returns "" otherwise, and if a majority has restarted, which may have used the term already.
func findBlockingReplica(
	ctx context.Context, call *clientInvocation, signed *record.SignedAction, statuses []*keyforgev1.GetStatusResponse,
) (name string) {
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	request := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(signed)}
	restartedCount := 0
	for endpoint := range statuses {
		if statuses[endpoint] == nil {
			continue
		}
		status, err := call.client.GetReplicaStatus(ctx, endpoint)
		if err != nil || followsLeader(status) {
			return ""
		}
		refused, isRefusal := errors.AsType[*client.Error](call.client.ValidateRecovery(ctx, endpoint, request))
		if isRefusal && refused.Reason == keyforgev1.Reason_REASON_PERMISSION_DENIED {
			name, restartedCount = status.GetReplica(), restartedCount+1
		} else if status.GetLedgerSize() < record.GetRecovery(signed).Size {
			return ""
		}
	}
	if restartedCount > len(statuses)/2 {
		return ""
	}
	return name
}
