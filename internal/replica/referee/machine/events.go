package machine

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// An event's type selects its subscribers. Nobody modifies a published event, except for a query: the replica
// delivers that as a pointer, and its subscribers fill it in.

// Connected reports a new link.
type Connected struct{ Peer }

// Disconnected reports the loss of a link.
type Disconnected struct{ Peer }

// LeadershipChanged reports a new result of Host.GetLeader, or a new term.
type LeadershipChanged struct{ Term uint64 }

// TermStarted is the first event of the leader's machines. During an upgrade, it also occurs once without them.
type TermStarted struct{ Term uint64 }

// Committed holds the accepted records of one batch. The view already shows all of them.
type Committed struct{ Results []state.Result }

// LedgerReplaced reports that the ledger was loaded from the disk, or that it is unreadable if Size is 0.
// No Committed event covers the loaded records.
type LedgerReplaced struct{ Size uint64 }

// ArchiveSynced reports the number of entries that a following archive holds, whether or not that is recorded.
type ArchiveSynced struct{ Size uint64 }

// AddressesChanged reports a change of Registry.Addresses.
type AddressesChanged struct{}

// Tick occurs on the leader every liveness.TickInterval.
type Tick struct{}

// AnnouncementDue occurs on the leader every message.AnnouncementInterval.
type AnnouncementDue struct{}

// AuthorityAnnounced reports that this replica sends its authority changes to its peers, or repeats them.
type AuthorityAnnounced struct{}

// MaintenanceDue asks the leader's machines for one step of their background work.
type MaintenanceDue struct{}

// ReachabilityChanged reports the leader's new view of an operator's heartbeats.
type ReachabilityChanged struct {
	Operator protocol.OperatorID
	State    liveness.State
}

// PoolCondition is the leader's summary of the pool. Each change publishes it.
type PoolCondition struct {
	// OnlineCount counts the drawable operators that the ledger shows online.
	OnlineCount int
	// IsInGrace is set while operators still have time to find a new leader.
	IsInGrace bool
	// IsSettled is set once enough of them have found it that new sessions would not become disputes.
	IsSettled bool
}

// OperatorExpired reports that an operator has been offline for Settings.LostAfter.
type OperatorExpired struct{ Operator protocol.OperatorID }

// PossessionStatus is what the possession checks of this term have shown about one operator.
type PossessionStatus uint8

// The possession statuses.
const (
	PossessionUnknown PossessionStatus = iota
	// PossessionProven allows a lost operator to be online again.
	PossessionProven
	// PossessionFailed keeps the operator lost.
	PossessionFailed
)

// PossessionChanged reports an operator's new PossessionStatus.
type PossessionChanged struct {
	Operator protocol.OperatorID
	Status   PossessionStatus
}

// SessionStarted reports that a session's descriptor is signed, and is about to reach its members.
type SessionStarted struct{ Session *protocol.Session }

// SessionFinished reports the duration of a session that closed while this replica led.
type SessionFinished struct {
	State    state.SessionState
	Duration time.Duration
}

// MembersAwaited lists, in ascending order, the members of the sessions that are late. It follows each Tick with any.
type MembersAwaited struct{ Operators []protocol.OperatorID }

// SessionHold reports whether a session must stay open for evidence that is not yet refused, or decided by the ledger.
// It follows each change, and each SessionStarted.
type SessionHold struct {
	SessionID protocol.SessionID
	IsHeld    bool
}

// ActionQuery asks the leader's machines for a reason, beyond the ledger's rules, not to propose Action.
type ActionQuery struct {
	Action  record.Action
	Refusal error
}
