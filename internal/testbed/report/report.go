// Package report defines the JSON file that a testbed run writes.
package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// maxViolationCount limits Report.Violations, because one bug can break a promise for every key.
const maxViolationCount = 200

// SignatureFigures describes the signatures of one scheme.
type SignatureFigures struct {
	SignatureCount       int         `json:"signatures"`
	FailedSignatureCount int         `json:"signatures_failed"`
	SignaturesPerSecond  float64     `json:"signatures_per_s"`
	SignatureLatency     Percentiles `json:"signature_latency_ms"`
}

// SigningBenchmarkName is the name of a run whose summary describes signatures instead of keys.
const SigningBenchmarkName = "bench-sign"

// Report is the result of a run. docs/testing.md defines each field.
type Report struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Violations has one message per broken promise.
	Violations []string `json:"violations"`

	KeysIssued    int     `json:"keys_issued"`
	KeysNotIssued int     `json:"keys_not_issued"`
	KeysPerHour   float64 `json:"keys_per_hour"`
	// Errors counts the last error of each request that received no key.
	Errors          map[string]int         `json:"errors,omitempty"`
	Latency         Percentiles            `json:"latency_ms"`
	ReadLatency     Percentiles            `json:"read_latency_ms"`
	TenantLatencies map[string]Percentiles `json:"tenant_latency_ms"`
	ReadCount       int                    `json:"reads"`
	FailedReadCount int                    `json:"reads_failed"`
	Phases          []Phase                `json:"phases"`
	// Repair is nil without departures.
	Repair *Repair `json:"repair,omitempty"`

	// SignatureFigures describes the Schnorr signatures.
	SignatureFigures
	ECDSA SignatureFigures `json:"ecdsa"`
	// CPUPerSignature, like CPUPerKey, divides all CPU time of the measurement.
	CPUPerSignature ByRole `json:"cpu_ms_per_signature"`

	StartupSeconds float64   `json:"startup_s"`
	AuditSeconds   float64   `json:"audit_s"`
	CPUPerKey      ByRole    `json:"cpu_ms_per_key"`
	Replicas       []Replica `json:"replicas,omitempty"`
	// LeaderCPURatio is the leader's CPU time relative to the mean of the followers.
	LeaderCPURatio float64 `json:"leader_cpu_ratio,omitempty"`
	// TestbedCPUPerKey covers the testbed's own process, which includes the SDK and the proxies.
	TestbedCPUPerKey float64 `json:"testbed_cpu_ms_per_key"`
	// PeakRSS sums the peaks of the nodes, and PeakNodeRSS is the highest of them.
	PeakRSS     ByRole `json:"peak_rss_mb"`
	PeakNodeRSS ByRole `json:"peak_node_rss_mb"`
	// PrivateNodeRSS is the highest resident set at the end, without the shared pages of the executable.
	PrivateNodeRSS    ByRole   `json:"private_node_rss_mb"`
	LedgerBytesPerKey float64  `json:"ledger_bytes_per_key"`
	RaftEntriesPerKey float64  `json:"raft_entries_per_key"`
	Sessions          Sessions `json:"sessions"`

	// Injected counts, by behavior and by fault action, how often it fired.
	Injected       map[string]int `json:"injected"`
	Faults         []Fault        `json:"faults"`
	Accusations    int            `json:"accusations"`
	Justifications int            `json:"justifications"`
	// EncryptedFraction is the share of the recorded justifications that lacked a signed pad.
	EncryptedFraction float64 `json:"encrypted_justification_fraction"`

	EjectedHonest           int         `json:"ejected_honest"`
	EjectedCheaters         int         `json:"ejected_cheaters"`
	CheatersNotEjected      int         `json:"cheaters_not_ejected"`
	EjectionLatency         Percentiles `json:"ejection_latency_ms"`
	HonestExclusionFraction float64     `json:"honest_exclusion_fraction"`
	// HonestSeats is the denominator of HonestExclusionFraction.
	HonestSeats      int `json:"honest_seats"`
	MinHonestHolders int `json:"min_honest_holders"`
	SharesVerified   int `json:"shares_verified"`
	// QualifiedPoisonerKeys counts the keys with a qualified dealer that poisoned an absent member's share.
	QualifiedPoisonerKeys int `json:"keys_with_qualified_poisoner"`

	Requests []Request `json:"requests"`
}

// Percentiles summarizes durations in milliseconds.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// ByRole is a quantity for the whole cluster and for the nodes of each role.
type ByRole struct {
	Total       float64 `json:"total"`
	Referee     float64 `json:"referee"`
	Coordinator float64 `json:"coordinator"`
	Operator    float64 `json:"operator"`
	Worker      float64 `json:"worker,omitempty"`
}

// Phase describes one phase of the load.
type Phase struct {
	// KeysPerHour counts the keys that were received during the phase.
	KeysPerHour float64 `json:"keys_per_hour"`
	// SaturationFraction is KeysPerHour relative to the last closed-loop phase, if there is one.
	SaturationFraction float64 `json:"saturation_fraction,omitempty"`
	// The other fields cover the requests that were scheduled during the phase.
	Latency                 Percentiles            `json:"latency_ms"`
	TenantLatencies         map[string]Percentiles `json:"tenant_latency_ms"`
	HonestExclusionFraction float64                `json:"honest_exclusion_fraction"`
}

// Repair describes the departures of a run.
type Repair struct {
	DepartureCount    int     `json:"departures"`
	ReshareCount      uint64  `json:"reshares"`
	ResharesPerSecond float64 `json:"reshares_per_s"`
	// SaturationFraction is that rate relative to the last closed loop of reshares, if there is one.
	SaturationFraction float64 `json:"saturation_fraction,omitempty"`
	// FirstReshareSeconds and FullRedundancySeconds are the longest of any departure, from its submission.
	FirstReshareSeconds   float64 `json:"first_reshare_s"`
	FullRedundancySeconds float64 `json:"full_redundancy_s"`
	// Latency covers the CreateCount open-loop creates during the departures, and BaselineLatency those before.
	CreateCount     int         `json:"creates"`
	Latency         Percentiles `json:"latency_ms"`
	BaselineLatency Percentiles `json:"baseline_latency_ms"`
}

// Sessions counts the sessions in the ledger.
type Sessions struct {
	Unanimous      int `json:"unanimous"`
	Disputed       int `json:"disputed"`
	Aborted        int `json:"aborted"`
	PeakConcurrent int `json:"peak_concurrent"`
}

// Fault is one fault as it happened.
type Fault struct {
	Action       scenario.Action `json:"action"`
	Target       scenario.Target `json:"target"`
	Disk         scenario.Disk   `json:"disk,omitempty"`
	Nodes        []string        `json:"nodes"`
	StartSeconds float64         `json:"start_s"`
	EndSeconds   float64         `json:"end_s"`
	// RecoverySeconds is the time from the end until every node was ready.
	RecoverySeconds float64 `json:"recovery_s"`
}

// Request is one create.
type Request struct {
	Tenant           string  `json:"tenant"`
	ScheduledSeconds float64 `json:"scheduled_s"`
	// Latency is nil if no key was received.
	Latency *float64 `json:"latency_ms"`
}

// ToMilliseconds converts duration, with microsecond precision.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// ComputePercentiles returns nearest-rank percentiles, or zeros if there are no durations.
func ComputePercentiles(durations []time.Duration) Percentiles {
	if len(durations) == 0 {
		return Percentiles{}
	}
	sorted := slices.Sorted(slices.Values(durations))
	getPercentile := func(percent int) float64 { return ToMilliseconds(sorted[(len(sorted)*percent+99)/100-1]) }
	return Percentiles{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

// ComputeRatio returns 0 if denominator is 0, because JSON has no infinity.
func ComputeRatio[N, D int | int64 | uint64 | float64](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

// AddViolations appends messages up to the limit, and then one line that says so.
func (r *Report) AddViolations(messages ...string) {
	r.Violations = append(r.Violations, messages...)
	if len(r.Violations) > maxViolationCount {
		r.Violations = append(r.Violations[:maxViolationCount], "further violations are omitted")
	}
}

// CheckExpectations adds a violation for each field that is missing or outside its range.
func (r *Report) CheckExpectations(ranges map[string]scenario.Range) error {
	var tree any
	encoded, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(encoded, &tree)
	}
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	for _, path := range slices.Sorted(maps.Keys(ranges)) {
		value, isNumber := findField(tree, path).(float64)
		switch permitted := ranges[path]; {
		case !isNumber:
			r.AddViolations(fmt.Sprintf("expect names %s, which is not a number in the report", path))
		case permitted.Min != nil && value < *permitted.Min:
			r.AddViolations(fmt.Sprintf("%s is %v, expected at least %v", path, value, *permitted.Min))
		case permitted.Max != nil && value > *permitted.Max:
			r.AddViolations(fmt.Sprintf("%s is %v, expected at most %v", path, value, *permitted.Max))
		}
	}
	return nil
}

// findField follows a dotted path of object keys and array indices, and returns nil if it does not exist.
func findField(node any, path string) any {
	for name := range strings.SplitSeq(path, ".") {
		switch container := node.(type) {
		case map[string]any:
			node = container[name]
		case []any:
			index, err := strconv.Atoi(name)
			if err != nil || index < 0 || index >= len(container) {
				return nil
			}
			node = container[index]
		default:
			return nil
		}
	}
	return node
}

// FormatSummary returns the last line of the testbed's output.
func (r *Report) FormatSummary() string {
	if repair := r.Repair; repair != nil {
		return fmt.Sprintf("reshares_per_s=%.1f saturation_fraction=%.2f full_redundancy_s=%.1f p99_ms=%.0f "+
			"baseline_p99_ms=%.0f", repair.ResharesPerSecond, repair.SaturationFraction, repair.FullRedundancySeconds,
			math.Ceil(repair.Latency.P99), math.Ceil(repair.BaselineLatency.P99))
	}
	if r.Name == SigningBenchmarkName {
		figures := r.SignatureFigures
		if r.ECDSA.SignatureCount > 0 {
			figures = r.ECDSA
		}
		return fmt.Sprintf("signatures_per_s=%.1f p99_ms=%.0f cpu_ms_per_signature=%.2f", figures.SignaturesPerSecond,
			math.Ceil(figures.SignatureLatency.P99), r.CPUPerSignature.Total)
	}
	return fmt.Sprintf("keys_per_hour=%.0f p99_ms=%.0f cpu_ms_per_key=%.2f", r.KeysPerHour, math.Ceil(r.Latency.P99),
		r.CPUPerKey.Total)
}

// WriteFile writes the report as JSON. Empty lists are arrays, never null.
func (r *Report) WriteFile(path string) error {
	output := *r
	output.Violations = append([]string{}, r.Violations...)
	output.Faults = append([]Fault{}, r.Faults...)
	output.Requests = append([]Request{}, r.Requests...)
	encoded, err := json.MarshalIndent(&output, "", " ")
	if err == nil {
		err = os.WriteFile(path, append(encoded, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}
