package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Each function here returns the calling machine's own copy of some state, which events keep current.

// Reachability maps operators to the leader's view of their heartbeats. A missing entry is liveness.Unknown.
type Reachability map[protocol.OperatorID]liveness.State

// IsUnreachable reports whether operator is removed, or absent for the ledger as well as for the leader. One that only
// the leader lacks still works with the other replicas.
func (r Reachability) IsUnreachable(operator *state.Operator) bool {
	return operator.IsRemoved() || r[operator.ID] == liveness.Offline && operator.IsUnavailable()
}

// TrackReachability follows ReachabilityChanged.
func TrackReachability(owner Scoped) Reachability {
	states := make(Reachability)
	HandleEvent(owner, func(event ReachabilityChanged) { states[event.Operator] = event.State })
	return states
}

// TrackPoolCondition follows PoolCondition.
func TrackPoolCondition(owner Scoped) *PoolCondition {
	condition := new(PoolCondition)
	HandleEvent(owner, func(event PoolCondition) { *condition = event })
	return condition
}

// ReplicaReports holds the latest report of each connected follower, by index in the genesis.
type ReplicaReports [protocol.RefereeCount]*message.ReplicaReport

// TrackReplicaReports follows message.ReplicaReport.
func TrackReplicaReports(owner Scoped) *ReplicaReports {
	reports := new(ReplicaReports)
	HandleMessage(owner, RoleReplica, func(from Peer, report *message.ReplicaReport) { reports[from.Index] = report })
	HandleEvent(owner, func(event Disconnected) {
		if event.Role == RoleReplica {
			reports[event.Index] = nil
		}
	})
	return reports
}
