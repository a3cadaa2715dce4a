// Package scenario parses and validates the files that describe a testbed run.
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const maxFileSize = 1 << 20

// Seconds is a time or a duration in a scenario file.
type Seconds float64

// ToDuration converts s.
func (s Seconds) ToDuration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Milliseconds is a network delay in a scenario file.
type Milliseconds float64

// ToDuration converts m.
func (m Milliseconds) ToDuration() time.Duration { return Seconds(m / 1000).ToDuration() }

// Scenario is a cluster, its load, its cheaters and its faults.
type Scenario struct {
	Name string `json:"name"`
	// Seed fixes arrivals, fault targets and the cheaters' choices.
	Seed    uint64  `json:"seed"`
	Cluster Cluster `json:"cluster"`
	// Curves maps a curve name, or ECDSAKeys, to its share of the creates.
	Curves       map[string]float64 `json:"curves"`
	Tenants      Tenants            `json:"tenants"`
	Phases       []Phase            `json:"phases"`
	Adversaries  []Adversary        `json:"adversaries"`
	Faults       []Fault            `json:"faults"`
	RandomFaults []RandomFaults     `json:"random_faults,omitempty"`
	// DrainTimeout limits the wait for outstanding requests after the last phase.
	DrainTimeout Seconds `json:"drain_s"`
	// Expect maps the path of a report field, such as "latency_ms.p99", to its permitted range.
	Expect map[string]Range `json:"expect,omitempty"`
}

// Cluster is the size of the cluster and the conditions that hold for the whole run.
type Cluster struct {
	Operators      int `json:"operators"`
	Referees       int `json:"referees"`
	FailureDomains int `json:"failure_domains"`
	// Workers is the number of separate workers of all replicas together.
	Workers int `json:"workers,omitempty"`
	// Coordinators is 0 for the default of `keyforge dev`.
	Coordinators int `json:"coordinators,omitempty"`
	// RoundTrip is added to every link, including those of clients.
	RoundTrip Milliseconds `json:"round_trip_ms,omitempty"`
	// OperatorCPUFraction pins all operators to this fraction of the cores. 0 disables pinning.
	OperatorCPUFraction float64 `json:"operator_cpu_fraction,omitempty"`
}

// Tenants distributes requests over tenants.
type Tenants struct {
	Count int `json:"count"`
	// Zipf is the exponent: the tenant of rank k has weight 1/k^Zipf.
	Zipf float64 `json:"zipf"`
}

// Arrival is the distribution of the intervals between creates.
type Arrival string

// The arrival processes.
const (
	Poisson Arrival = "poisson"
	Uniform Arrival = "uniform"
)

// Phase is a period of constant load. It sets at most one of CreatesPerSecond, Concurrency and
// SaturationFraction.
type Phase struct {
	Duration         Seconds `json:"duration_s"`
	CreatesPerSecond float64 `json:"creates_per_s"`
	// Concurrency makes the phase a closed loop with this many outstanding creates.
	Concurrency int `json:"concurrency,omitempty"`
	// ReshareConcurrency adds a closed loop with this many outstanding reshares of the run's keys.
	ReshareConcurrency int `json:"reshare_concurrency,omitempty"`
	// SaturationFraction sets the create rate relative to the rate of the latest closed-loop phase.
	SaturationFraction float64 `json:"saturation_fraction,omitempty"`
	Arrival            Arrival `json:"arrival"`
	// Burst is the number of extra creates at the start.
	Burst int `json:"burst"`
	// RetryFraction is the fraction of creates that are sent twice at once.
	RetryFraction         float64 `json:"retry_fraction"`
	ReadsPerSecond        float64 `json:"reads_per_s"`
	ReadZipf              float64 `json:"read_zipf"`
	VerdictReadsPerSecond float64 `json:"verdict_reads_per_s"`
	// SignaturesPerSecond and SignatureConcurrency sign with the issued Schnorr keys, in an open and a closed loop.
	SignaturesPerSecond  float64 `json:"signatures_per_s,omitempty"`
	SignatureConcurrency int     `json:"signature_concurrency,omitempty"`
	// ECDSASignaturesPerSecond and ECDSASignatureConcurrency do so with the ECDSA keys.
	ECDSASignaturesPerSecond  float64     `json:"ecdsa_signatures_per_s,omitempty"`
	ECDSASignatureConcurrency int         `json:"ecdsa_signature_concurrency,omitempty"`
	Departures                *Departures `json:"departures,omitempty"`
}

// Departures retires random online operators from the start of a phase.
type Departures struct {
	// Operators is the number of operators that leave together.
	Operators int `json:"operators"`
	// Count limits the departures. Each one starts when the previous one is repaired, if the phase has not ended.
	Count       int  `json:"count,omitempty"`
	IsImmediate bool `json:"immediate,omitempty"`
}

// Adversary is a group of cheaters. It sets exactly one of Operators, PerCommittee, Coordinators and Referees.
type Adversary struct {
	Behavior     cheat.Behavior `json:"behavior"`
	Operators    int            `json:"operators,omitempty"`
	PerCommittee int            `json:"per_committee,omitempty"`
	Coordinators int            `json:"coordinators,omitempty"`
	Referees     int            `json:"referees,omitempty"`
	Start        Seconds        `json:"start_s"`
	// End, if positive, is when the group becomes honest again.
	End Seconds `json:"end_s,omitempty"`
	// Probability is the fraction of sessions in which the group cheats. Nil means 1.
	Probability *float64 `json:"probability,omitempty"`
	// Victims is the number of honest members that each cheat targets. 0 selects it at random.
	Victims int `json:"victims,omitempty"`
}

// GetProbability returns Probability or its default.
func (a *Adversary) GetProbability() float64 {
	if a.Probability == nil {
		return 1
	}
	return *a.Probability
}

// Range is a closed interval. A nil bound is infinite.
type Range struct {
	Min *float64 `json:"min,omitempty"`
	Max *float64 `json:"max,omitempty"`
}

// NewDefault returns the values of the fields that a file omits. It has no phases.
func NewDefault() *Scenario {
	return &Scenario{
		Cluster:      Cluster{Operators: 300, Referees: refereeCount, FailureDomains: 10},
		Tenants:      Tenants{Count: 1},
		DrainTimeout: 60,
	}
}

// ECDSAKeys stands in Scenario.Curves for secp256k1 keys with that scheme.
const ECDSAKeys = "ecdsa"

// NewBenchmark returns a scenario without phases for four unevenly busy tenants. The curve "mixed" is 70% secp256k1.
func NewBenchmark(name, curve string) *Scenario {
	s := NewDefault()
	s.Name, s.Curves, s.Tenants = name, map[string]float64{curve: 1}, Tenants{Count: 4, Zipf: 1.2}
	if curve == "mixed" {
		s.Curves = map[string]float64{"ed25519": 0.3, "secp256k1": 0.7}
	}
	return s
}

// ReadFile parses the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the scenario: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	parsed, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a scenario. Unknown fields are an error.
func Parse(content []byte) (*Scenario, error) {
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileSize)
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	parsed := NewDefault()
	if err := decoder.Decode(parsed); err != nil {
		return nil, describeJSONError(content, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("data follows the JSON object")
	}
	if len(parsed.Curves) == 0 {
		parsed.Curves = map[string]float64{"ed25519": 1}
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return parsed, nil
}

// describeJSONError adds the line number, where the decoder reports an offset.
func describeJSONError(content []byte, err error) error {
	var offset int64
	if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		offset = syntaxError.Offset
	} else if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		offset = typeError.Offset
	} else if errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected a JSON object")
	} else {
		return err
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(content[:min(int(offset), len(content))], []byte("\n")), err)
}

// GetDuration returns the total duration of the phases.
func (s *Scenario) GetDuration() Seconds {
	var total Seconds
	for _, phase := range s.Phases {
		total += phase.Duration
	}
	return total
}

// NeedsEnrollment reports whether any phase signs, or any key must be pinned.
func (s *Scenario) NeedsEnrollment() bool {
	return s.Curves[ECDSAKeys] > 0 || slices.ContainsFunc(s.Phases, func(p Phase) bool {
		return p.SignaturesPerSecond > 0 || p.SignatureConcurrency > 0
	})
}

// NeedsProxies reports whether the scenario delays or partitions links.
func (s *Scenario) NeedsProxies() bool {
	for _, fault := range s.ListFaults() {
		if slices.Contains([]Action{Partition, Slow, LossyLink, ThinLink}, fault.Action) {
			return true
		}
	}
	return s.Cluster.RoundTrip > 0
}
