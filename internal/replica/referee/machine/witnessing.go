package machine

import (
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
	// Shortage is set while too few witnesses store segments.
	Shortage *refusal.Error
	// WriteRefusal is set once entries have been unwitnessed for too long. Requests that only add load receive it.
	WriteRefusal *refusal.Error
}
