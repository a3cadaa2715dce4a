package machine

import (
	"slices"
	"strings"
)

// Metric is a value that outlives leader terms: a counter if its name ends in _total, and otherwise a peak.
type Metric struct{ name, help string }

var declaredMetrics []*Metric

// AccusationsMetric is recorded by two machines.
var AccusationsMetric = NewMetric("referee_accusations_total", "Complaints, with or without evidence.")

// NewMetric declares a metric that every replica exports. Call it only to initialize a package variable.
func NewMetric(name, help string) *Metric {
	metric := &Metric{name, help}
	declaredMetrics = append(declaredMetrics, metric)
	return metric
}

// IsCounter reports whether the metric or sample with name is a counter, and not a gauge.
func IsCounter(name string) bool { return strings.HasSuffix(name, "_total") }

// MetricValues holds one replica's values of the declared metrics.
type MetricValues map[*Metric]uint64

// RecordValue adds value to a counter, or raises a peak to it.
func (v MetricValues) RecordValue(metric *Metric, value uint64) {
	if IsCounter(metric.name) {
		v[metric] += value
	} else {
		v[metric] = max(v[metric], value)
	}
}

// Sample is one exported value.
type Sample struct {
	Name, Help string
	Value      uint64
	// Labels may be nil.
	Labels map[string]string
}

// MetricsQuery collects the samples of one scrape.
type MetricsQuery struct {
	// Values is a copy of the replica's.
	Values  MetricValues
	samples []Sample
}

// AddSample adds a value that is computed for this scrape.
func (q *MetricsQuery) AddSample(name, help string, value uint64) {
	q.AddLabeledSample(name, help, value, nil)
}

// AddLabeledSample is AddSample for one of several series with the same name.
func (q *MetricsQuery) AddLabeledSample(name, help string, value uint64, labels map[string]string) {
	q.samples = append(q.samples, Sample{name, help, value, labels})
}

// AddFlag adds a gauge that is 1 if isSet, and otherwise 0.
func (q *MetricsQuery) AddFlag(name, help string, isSet bool) {
	var value uint64
	if isSet {
		value = 1
	}
	q.AddSample(name, help, value)
}

// ListSamples returns the added samples and those of all declared metrics.
func (q *MetricsQuery) ListSamples() []Sample {
	samples := slices.Clone(q.samples)
	for _, metric := range declaredMetrics {
		samples = append(samples, Sample{metric.name, metric.help, q.Values[metric], nil})
	}
	return samples
}
