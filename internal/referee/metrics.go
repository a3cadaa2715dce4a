package referee

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// Counters are totals since the start of the process. Most grow only while the replica leads.
type Counters struct {
	AbortedSessions, RefusedRequests, Repairs  uint64
	Accusations, Justifications                uint64
	CoordinatorStalls, AvailabilityTransitions uint64
	PossessionChecks, PossessionFailures       uint64
	DroppedMessages, SentOutcomes, RelayedKeys uint64
	PeakOpenSessions, DelegatedVerifications   uint64
}

func (c *Counters) addArbiterStatistics(statistics dispute.Statistics) {
	c.Accusations += statistics.Accusations
	c.Justifications += statistics.Justifications
	c.CoordinatorStalls += statistics.CoordinatorStalls
}

// GetCounters returns the totals, including those of the running term.
func (n *Node) GetCounters() Counters {
	counters := n.counters
	if n.leader != nil {
		counters.addArbiterStatistics(n.leader.arbiter.GetStatistics())
	}
	return counters
}

// metric is one sample. A name that ends in _total is a counter, and any other a gauge.
type metric struct {
	name, help string
	value      uint64
}

func encodeFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

func (n *Node) listMetrics() []metric {
	counters, status, view := n.GetCounters(), n.replica.GetStatus(), n.getView()
	var onlineCount, offlineCount uint64
	for _, operator := range view.Registry.Operators {
		onlineCount += encodeFlag(operator.IsDrawable() && operator.Availability == record.AvailabilityOnline)
		offlineCount += encodeFlag(operator.IsDrawable() && operator.Availability != record.AvailabilityOnline)
	}
	metrics := []metric{
		{"raft_applied_index", "Index of the last applied Raft entry.", status.AppliedIndex},
		{"raft_term", "Current Raft term.", status.Term},
		{"raft_log_bytes", "Approximate size of the Raft log.", status.LogBytes},
		{"ledger_entries", "Entries of the Merkle log.", view.Size},
		{"ledger_bytes", "Bytes of the ledger's rows, before the store's overhead.", view.Counters.StoredBytes},
		{"ledger_keys_total", "Issued keys.", view.Counters.Keys},
		{"ledger_reshares_total", "Completed reshares.", view.Counters.Reshares},
		{"ledger_unanimous_sessions_total", "Sessions that closed unanimously.", view.Counters.UnanimousSessions},
		{"ledger_disputed_sessions_total", "Sessions that closed after a dispute.", view.Counters.DisputedSessions},
		{"ledger_verdicts_total", "Ejected operators.", uint64(len(view.Registry.Verdicts))},
		{"ledger_online_operators", "Operators that draws choose from.", onlineCount},
		{"ledger_offline_operators", "Active operators that are offline or lost.", offlineCount},
		{"referee_ready", "1 if the replica has rejoined and knows a leader.", encodeFlag(status.WaitingFor == "")},
		{"referee_leader", "1 if the replica leads.", encodeFlag(n.leader != nil)},
		{"referee_disk_low", "1 if free disk space is below the watermark.", encodeFlag(n.isDiskLow)},
		{"referee_sessions_aborted_total", "Sessions that ended without a key.", counters.AbortedSessions},
		{"referee_open_sessions_peak", "Most sessions that were open at once.", counters.PeakOpenSessions},
		{"referee_refused_requests_total", "Requests that were told to retry or were refused.", counters.RefusedRequests},
		{"referee_repairs_total", "Reshares that the referee started and completed by itself.", counters.Repairs},
		{"referee_accusations_total", "Complaints, with or without evidence.", counters.Accusations},
		{"referee_justifications_total", "Verified justifications.", counters.Justifications},
		{"referee_coordinator_stalls_total", "Sessions that were taken from a coordinator.", counters.CoordinatorStalls},
		{"referee_availability_transitions_total", "Changes between online, offline and lost.", counters.AvailabilityTransitions},
		{"referee_possession_checks_total", "Possession checks of keys.", counters.PossessionChecks},
		{"referee_possession_failures_total", "Holders that answered a possession check without a valid proof.", counters.PossessionFailures},
		{"referee_dropped_messages_total", "Messages beyond a peer's budget.", counters.DroppedMessages},
		{"referee_delegated_verifications_total", "Certificates that a follower verified for this replica.", counters.DelegatedVerifications},
		{"referee_relayed_keys_total", "Relayed requests that this follower completed with a new key.", counters.RelayedKeys},
		{"referee_sent_outcomes_total", "Session outcomes that were sent to operators.", counters.SentOutcomes},
	}
	if l := n.leader; l != nil {
		statistics, report := l.arbiter.GetStatistics(), l.repair.report
		if report == nil {
			report = new(ledger.RepairReport)
		}
		metrics = append(metrics,
			metric{"referee_can_issue", "1 if the pool and the disks allow new sessions.", encodeFlag(l.checkAdmission() == nil)},
			metric{"referee_open_sessions", "Open sessions.", uint64(len(l.sessions))},
			metric{"referee_session_limit", "Adaptive limit on open sessions.", uint64(l.limiter.GetLimit())},
			metric{"referee_queued_requests", "Requests that wait for admission.", uint64(l.queue.Count())},
			metric{"referee_open_disputes", "Disputes that are running or queued.", uint64(statistics.ActiveDisputes + statistics.QueuedDisputes)},
			metric{"referee_keys_below_margin", "Keys below the repair margin that can be reshared.", report.RepairableCount},
			metric{"referee_keys_below_threshold", "Keys with fewer holders than the threshold.", report.BelowThresholdCount})
	}
	return metrics
}

// collector exports listMetrics. It describes nothing in advance, because the leader has more series.
type collector struct {
	node *Node
	loop *eventloop.Real
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	var metrics []metric
	c.loop.Do(func() { metrics = c.node.listMetrics() })
	for _, m := range metrics {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(m.name, "_total") {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("keyforge_"+m.name, m.help, nil, nil), valueType, float64(m.value))
	}
}
