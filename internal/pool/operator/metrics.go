package operator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
)

// statusGauge is a metric that is read from the status at each scrape.
type statusGauge struct {
	description *prometheus.Desc
	read        func(*control.Status) float64
	// needsReferee omits the gauge until the referee has reported the operator's membership.
	needsReferee bool
}

// statusCollector exports the status, so that metrics cost nothing between scrapes.
type statusCollector struct {
	// getStatus returns nil once the daemon is stopping.
	getStatus func() *control.Status
	gauges    []statusGauge
}

func newStatusCollector(getStatus func() *control.Status) *statusCollector {
	c := &statusCollector{getStatus: getStatus}
	addGauge := func(name, help string, labels prometheus.Labels, read func(*control.Status) float64) {
		c.gauges = append(c.gauges, statusGauge{prometheus.NewDesc("keyforge_operator_"+name, help, nil, labels), read,
			name == "shares" || name == "epoch" || name == "missing_epochs"})
	}
	for _, state := range membershipNames {
		addGauge("membership", "1 for the operator's state in the pool.", prometheus.Labels{"state": state},
			func(s *control.Status) float64 { return convertBool(s.Membership == state) })
	}
	for state, count := range map[string]func(*control.Status) uint64{
		"stored":     func(s *control.Status) uint64 { return s.ShareCount },
		"recovering": func(s *control.Status) uint64 { return s.RecoveringShareCount },
		"lost":       func(s *control.Status) uint64 { return s.LostShareCount },
	} {
		addGauge("shares", "Shares of current keys, by state.", prometheus.Labels{"state": state},
			func(s *control.Status) float64 { return float64(count(s)) })
	}
	addGauge("epoch", "The registered epoch.", nil, func(s *control.Status) float64 { return float64(s.CurrentEpoch) })
	addGauge("stored_epochs", "Epoch secrets in the key file.", nil, func(s *control.Status) float64 {
		return float64(len(s.StoredEpochs))
	})
	addGauge("missing_epochs", "Epochs in use that the key file lacks.", nil, func(s *control.Status) float64 {
		return float64(len(s.MissingEpochs))
	})
	addGauge("ledger_index", "Ledger index through which outcomes are processed.", nil, func(s *control.Status) float64 {
		return float64(s.LedgerIndex)
	})
	addGauge("caught_up", "1 if the outcome stream has no backlog.", nil, func(s *control.Status) float64 {
		return convertBool(s.CaughtUp)
	})
	addGauge("open_sessions", "Sessions whose outcome has not arrived.", nil, func(s *control.Status) float64 {
		return float64(s.OpenSessionCount)
	})
	addGauge("pending_evidence", "Culprits whose verdict is not committed yet.", nil, func(s *control.Status) float64 {
		return float64(s.PendingEvidenceCount)
	})
	addGauge("witness_store_bytes", "Size of the witness store.", nil, func(s *control.Status) float64 {
		return float64(s.Witness.SizeBytes)
	})
	addGauge("witness_head_size", "Largest ledger size that the witness has stored in its term.", nil,
		func(s *control.Status) float64 { return float64(s.Witness.HeadSize) })
	addGauge("warnings", `Conditions that "keyforge operator status" explains.`, nil, func(s *control.Status) float64 {
		return float64(len(s.Warnings))
	})
	return c
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// Describe implements prometheus.Collector.
func (c *statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range c.gauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (c *statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.getStatus()
	if status == nil {
		return
	}
	for _, gauge := range c.gauges {
		if !gauge.needsReferee || status.Membership != membershipNames[0] {
			metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, gauge.read(status))
		}
	}
}
