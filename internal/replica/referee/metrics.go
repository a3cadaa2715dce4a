package referee

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
)

// ListMetrics returns the current samples. The leader has more series than a follower.
func (n *Node) ListMetrics() []machine.Sample {
	query, status, view := &machine.MetricsQuery{Values: maps.Clone(n.metrics)}, n.replica.GetStatus(), n.GetView()
	query.AddSample("raft_applied_index", "Index of the last applied Raft entry.", status.AppliedIndex)
	query.AddSample("raft_term", "Current Raft term.", status.Term)
	query.AddSample("raft_log_bytes", "Approximate size of the Raft log.", status.LogBytes)
	query.AddSample("raft_fenced_peers", "Peers whose votes the replica ignores, because they are or were down.",
		uint64(status.ExcludedPeerCount))
	query.AddSample("ledger_entries", "Entries of the Merkle log.", view.Size)
	query.AddSample("ledger_bytes", "Bytes of the ledger's rows, before the store's overhead.", view.Counters.StoredBytes)
	if status.WaitingFor == "" { // Otherwise the view may be empty or old.
		addClusterMetrics(query, view)
	}
	query.AddFlag("referee_ready", "1 if the replica has rejoined and knows a leader.", status.WaitingFor == "")
	health := n.replica.GetHealth(getReplicaID(n.config.ReplicaIndex))
	query.AddFlag("referee_impaired", "1 if the replica serves worse than its peers.", health.Cause != 0)
	if latency := health.SyncLatency; latency > 0 {
		query.AddSample("raft_sync_microseconds", "Mean duration of a log write.", uint64(latency.Microseconds()))
	}
	if latency := health.RoundTrip; latency > 0 {
		query.AddSample("raft_round_trip_microseconds", "Mean round trip to a quorum.", uint64(latency.Microseconds()))
	}
	query.AddFlag("referee_leader", "1 if the replica leads.", n.term != nil)
	if n.term != nil {
		query.AddSample("referee_coordinators_connected", "Coordinators that are connected to the leader.",
			n.countConnectedCoordinators())
	}
	query.AddFlag("referee_disk_low", "1 if free disk space is below the watermark.", n.isDiskLow)
	n.router.DeliverEvent(query)
	return query.ListSamples()
}

func addClusterMetrics(query *machine.MetricsQuery, view *ledger.View) {
	var onlineCount, offlineCount uint64
	for _, operator := range view.Registry.Operators {
		switch {
		case !operator.IsDrawable():
		case operator.IsUnavailable():
			offlineCount++
		default:
			onlineCount++
		}
	}
	query.AddSample("ledger_keys_total", "Issued keys.", view.Counters.Keys)
	query.AddSample("ledger_reshares_total", "Completed reshares.", view.Counters.Reshares)
	query.AddSample("ledger_unanimous_sessions_total", "Sessions that closed unanimously.",
		view.Counters.UnanimousSessions)
	query.AddSample("ledger_disputed_sessions_total", "Sessions that closed after a dispute.",
		view.Counters.DisputedSessions)
	query.AddSample("ledger_verdicts_total", "Ejected operators.", uint64(len(view.Registry.Verdicts)))
	query.AddSample("ledger_online_operators", "Operators that draws choose from.", onlineCount)
	query.AddSample("ledger_offline_operators", "Active operators that are offline or lost.", offlineCount)
}
