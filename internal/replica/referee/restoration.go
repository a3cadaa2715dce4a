package referee

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/restorer"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// pendingRecoveryKey holds a record.SignedAction in the log store, which no state transfer replaces.
var pendingRecoveryKey = []byte("PendingRecovery")

var errServing = errors.New("this replica follows a leader; repeat the command to see whether the referee serves")

// restoration is the Node's part of a recovery. Package restorer decides when one starts and ends.
type restoration struct {
	isPending bool
	// hasInitialState is set if the disk held a ledger at the start.
	hasInitialState bool
}

// isAwaitingRecovery reports whether a recovery is pending, or may follow the restore of this replica's disk.
func (n *Node) isAwaitingRecovery() bool {
	return n.restoration.isPending || n.restoration.hasInitialState && !n.replica.GetStatus().IsInitialized
}

// ValidateRecovery returns the error of Recover, and changes nothing. It also fails if the replica serves, or leads a
// shorter ledger than the recovery names. Recover does not, because any peer that accepts one passes it on.
func (n *Node) ValidateRecovery(authorization *record.SignedAction) error {
	recovery := convertRecovery(authorization)
	if err := n.checkRecovery(recovery); err != nil {
		return err
	}
	if size := n.GetView().Size; n.process.IsLeader(n.config.ReplicaIndex) && size < recovery.Checkpoint.Size {
		return fmt.Errorf("this replica leads an earlier recovery with %d ledger entries, expected %d; %s", size,
			recovery.Checkpoint.Size, restorer.RestartRemedy)
	}
	return nil
}

func convertRecovery(authorization *record.SignedAction) replication.Recovery {
	action := record.GetRecovery(authorization)
	return replication.Recovery{RestartTerm: action.RestartTerm,
		Checkpoint: replication.Checkpoint{Size: action.Size, Root: action.Root}}
}

func (n *Node) checkRecovery(recovery replication.Recovery) error {
	switch latest := n.GetView().GetLatestRecovery(); {
	case n.isServing():
		return errServing
	case recovery.RestartTerm < latest.RestartTerm:
		return fmt.Errorf("the restart term is %d, expected more than %d, that of the recovery at ledger index %d; "+
			"check the clock", recovery.RestartTerm, latest.RestartTerm, latest.Index)
	case n.replica.HasStartedLog(recovery.RestartTerm):
		// Two logs with one start must have one state.
		own := n.GetView().ComputeCheckpoint()
		if own.Size != recovery.Checkpoint.Size || own.Root != recovery.Checkpoint.Root {
			return fmt.Errorf("this replica has started term %d with another ledger, and has %d entries; %s",
				recovery.RestartTerm, own.Size, restorer.RestartRemedy)
		}
		return nil
	}
	return n.replica.ValidateRecovery(recovery)
}

// checkPendingRecovery refuses every record after which the ledger would reject the pending recovery.
func (n *Node) checkPendingRecovery(body record.Body) error {
	if !n.restoration.isPending || record.GetRecovery(body) != nil {
		return nil
	}
	if _, change := record.GetAuthorityChange(body); change != nil {
		return nil
	}
	return refusal.ErrRecoveryPending
}

func (n *Node) isServing() bool {
	return n.replica.GetStatus().WaitingFor == "" && !n.restoration.isPending
}

// Recover starts the recovery of a verified authorization, which the ledger records before the replica serves. It has
// no effect on a replica that serves.
func (n *Node) Recover(authorization *record.SignedAction) error {
	recovery := convertRecovery(authorization)
	if err := n.checkRecovery(recovery); errors.Is(err, errServing) {
		return nil
	} else if err != nil {
		return err
	}
	if !n.replica.HasStartedLog(recovery.RestartTerm) {
		if err := n.replica.Recover(recovery); err != nil {
			return err
		}
	}
	n.router.DeliverEvent(restorer.RecoveryAuthorized{Authorization: authorization})
	return nil
}

// startRestoration subscribes to the events of package restorer, and resumes a stored recovery.
func (n *Node) startRestoration() error {
	c := n.process
	machine.HandleEvent(c, func(event restorer.PendingRecoveryChanged) {
		c.Defer(func() { n.setPendingRecovery(event.Authorization) })
	})
	encoded, err := n.options.Storage.Log.Get(pendingRecoveryKey)
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	authorization := new(record.SignedAction)
	if err == nil {
		err = wire.Decode(encoded, authorization)
	}
	if err != nil {
		return fmt.Errorf("read the pending recovery: %w", err)
	}
	// No ledger accepts the recovery of an earlier release any longer, so the administrators repeat it.
	if _, isCurrent := authorization.Action.(*record.RecoverLedger); isCurrent {
		n.router.DeliverEvent(restorer.RecoveryAuthorized{Authorization: authorization})
	}
	return nil
}

func (n *Node) setPendingRecovery(authorization *record.SignedAction) {
	batch := n.options.Storage.Log.NewBatch()
	if authorization != nil {
		batch.Set(pendingRecoveryKey, wire.Encode(authorization))
	} else {
		batch.Delete(pendingRecoveryKey)
	}
	if err := batch.Commit(kv.Sync); err != nil {
		n.stopOnError(fmt.Errorf("write the pending recovery: %w", err))
	}
	n.restoration.isPending = authorization != nil
	n.publishAddresses()
	if authorization != nil && n.options.OnPendingRecovery != nil {
		n.options.OnPendingRecovery(authorization)
	}
	if n.process.IsLeader(n.config.ReplicaIndex) {
		n.handleLeadershipChange(n.leadership)
	}
}
