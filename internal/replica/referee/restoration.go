package referee

import (
	"errors"
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/inventory"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// pendingRecoveryKey holds a record.SignedAction in the log store, which no state transfer replaces.
var pendingRecoveryKey = []byte("PendingRecovery")

var errServing = errors.New("this replica serves, so the referee needs no recovery; repeat the command to confirm that")

// restoration is the Node's part of a lossy recovery. Package inventory decides when one starts and ends.
type restoration struct {
	isPending bool
	// hasInitialState is set if the disk held a ledger at the start.
	hasInitialState bool
	// returnedOperators holds the signing keys with machine.RoleReturnedOperator.
	returnedOperators sync.Map
	// unregisteredPeers holds those that connected in that role, in order.
	unregisteredPeers []signature.PublicKey
	// unappliedLog is the last result of ListUnappliedEntries, and isListingLog is set during that call.
	unappliedLog unappliedLog
	isListingLog bool
}

func (h host) IsQuorumRejoining() bool { return h.replica.IsQuorumRejoining() }

// isAwaitingRecovery reports whether a lossy recovery is pending, or may follow the restore of this replica's disk.
func (n *Node) isAwaitingRecovery() bool {
	return n.restoration.isPending || n.restoration.hasInitialState && !n.replica.GetStatus().IsInitialized
}

// ValidateRecovery returns the error of Recover, and changes nothing. It also refuses a loss if the replica serves, or
// leads a shorter ledger than recovery names. Recover does not, because any peer that accepts one passes it on.
func (n *Node) ValidateRecovery(recovery replication.Recovery, authorization *record.SignedAction) error {
	if err := n.checkRecovery(recovery, authorization); err != nil {
		return err
	}
	if size := n.GetView().Size; n.process.IsLeader(n.config.ReplicaIndex) && size < recovery.Checkpoint.Size {
		return fmt.Errorf("this replica leads an earlier recovery with %d ledger entries, expected %d; %s", size,
			recovery.Checkpoint.Size, inventory.BackupSwitchRemedy)
	}
	return nil
}

func (n *Node) checkRecovery(recovery replication.Recovery, authorization *record.SignedAction) error {
	latest := n.GetView().GetLatestRecovery()
	switch {
	case recovery.RestartTerm == 0:
	case authorization == nil || record.GetRecovery(authorization) == nil:
		return errors.New("a recovery that accepts a loss needs a signed authorization, which the ledger records")
	case n.isServing():
		return errServing
	case recovery.RestartTerm < latest.RestartTerm:
		return fmt.Errorf("the restart term is %d, expected more than %d, that of the recovery at ledger index %d; "+
			"check the clock", recovery.RestartTerm, latest.RestartTerm, latest.Index)
	}
	return n.replica.ValidateRecovery(recovery)
}

func (n *Node) isServing() bool {
	return n.replica.GetStatus().WaitingFor == "" && !n.restoration.isPending
}

// Recover applies an administrator's recovery. One that accepts a loss needs its verified authorization, which the
// ledger records before the replica serves. It has no effect on a replica that serves.
func (n *Node) Recover(recovery replication.Recovery, authorization *record.SignedAction) error {
	if recovery.RestartTerm == 0 {
		return n.replica.Recover(recovery)
	}
	if err := n.checkRecovery(recovery, authorization); errors.Is(err, errServing) {
		return nil
	} else if err != nil {
		return err
	}
	recovery.LastEntry = n.restoration.unappliedLog.findEntryID(recovery.Checkpoint)
	if err := n.replica.Recover(recovery); err != nil {
		return err
	}
	n.router.DeliverEvent(inventory.RecoveryAuthorized{Authorization: authorization})
	return nil
}

// startRestoration subscribes to the events of package inventory, and resumes a stored recovery.
func (n *Node) startRestoration() error {
	c := n.process
	machine.HandleEvent(c, func(event inventory.PendingRecoveryChanged) {
		c.Defer(func() { n.setPendingRecovery(event.Authorization) })
	})
	machine.HandleEvent(c, func(event inventory.AdmissionReturned) {
		n.restoration.returnedOperators.Store(event.SigningKey, true)
	})
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleReturnedOperator {
			n.restoration.unregisteredPeers = append(n.restoration.unregisteredPeers, peer.Key)
		}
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
	n.router.DeliverEvent(inventory.RecoveryAuthorized{Authorization: authorization})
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
	if authorization == nil {
		n.reconnectReturnedOperators()
	} else if n.options.OnPendingRecovery != nil {
		n.options.OnPendingRecovery(authorization)
	}
	if n.process.IsLeader(n.config.ReplicaIndex) {
		n.handleLeadershipChange(n.leadership)
	}
}

// reconnectReturnedOperators tells the machines of the links that predate their operators' reinstated admissions.
func (n *Node) reconnectReturnedOperators() {
	peers := n.restoration.unregisteredPeers
	n.restoration.unregisteredPeers = nil
	for _, key := range peers {
		if n.connected[key] {
			n.HandleConnect(key)
		}
	}
}
