package machine

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// LedgerWitnessed reports the largest size whose checkpoint the replica may sign, once it has synced those entries. It
// is 0 from each LedgerReplaced until the replica has passed the check after its start.
// It decreases at a recovery.
type LedgerWitnessed struct{ Size uint64 }

// CheckpointRelayed reports a verified certified checkpoint of the local ledger that a peer has supplied.
type CheckpointRelayed struct{ segment.Boundary }

// WitnessCondition says what the state of the witnesses forbids. It is published at least every second, and
// Host.GetWitnessCondition returns the latest one.
type WitnessCondition struct {
	// ReadRefusal is set while the witnesses may hold entries or a term that the replica's Raft quorum lacks.
	ReadRefusal *refusal.Error
	// Rollback is set while the witnesses report such entries.
	Rollback *refusal.Error
	// Shortage is set while too few witnesses store segments.
	Shortage *refusal.Error
	// WriteRefusal is set once entries have been unwitnessed for too long. Requests that only add load receive it.
	WriteRefusal *refusal.Error
	// SelectionRefusal is set while the ledger awaits an upgrade, and the witnesses could not confirm or restore it
	// afterwards.
	SelectionRefusal *refusal.Error
	// LeaseExpiry is the time of the event loop until which no disaster recovery can have acknowledged anything.
	LeaseExpiry time.Duration
}

// CheckLease returns a *refusal.Error if the lease has expired at now. Its reason makes a client try other replicas.
func (c WitnessCondition) CheckLease(now time.Duration) error {
	if now < c.LeaseExpiry {
		return nil
	}
	if c.ReadRefusal != nil {
		return c.ReadRefusal
	}
	var cause string
	if c.Shortage != nil {
		cause = "; " + c.Shortage.Message
	}
	return refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay, "this replica's ledger may be outdated, because "+
		"no quorum of witnesses has confirmed in the last %v that no disaster recovery has replaced it%s",
		segment.LeaseDuration, cause)
}
