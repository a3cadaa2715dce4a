// Package status describes what only a replica's memory knows. The API server adds what the ledger knows.
package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// Severity orders problems.
type Severity uint8

// The severities, highest first.
const (
	// Blocking problems make the replica not ready.
	Blocking Severity = iota
	// Degraded problems reduce the redundancy of the service or of keys.
	Degraded
	Notice
)

// Problem is a condition that needs attention.
type Problem struct {
	Severity            Severity
	Description, Remedy string
	// Node names the node that has the problem or, for one of the whole cluster, the replica that observes it.
	Node string
	// StartTime is when the problem started according to the ledger, or else when the replica first observed it.
	StartTime time.Time
	format    string
}

// OperatorCounts are totals of the leader's term.
type OperatorCounts struct {
	ExclusionCount, LateDealingCount uint64
}

// Repair is the progress of the reshares that one cause requires.
type Repair struct {
	// Operator names the operator that has left. It is empty for the keys below the margin.
	Operator                   string
	TotalCount, RemainingCount uint64
	KeysPerSecond              float64
	// ExpectedEndTime is zero if KeysPerSecond is.
	StartTime, ExpectedEndTime time.Time
}

// Replica is the status of one replica. It is also the query by which state machines add their parts.
type Replica struct {
	Name string
	Term uint64
	// Problems is in order of severity.
	Problems []Problem
	// IsConnected covers the replicas and coordinators.
	IsConnected map[signature.PublicKey]bool
	// WorkerCount and ReadyWorkerCount cover the separate workers of all replicas.
	WorkerCount, ReadyWorkerCount int
	// Builds holds the version that each connected node has announced, by its name.
	Builds map[string]string
	// ClosingKeys holds, by tenant, the public keys of the vaults whose closing delay is running, in no order.
	ClosingKeys map[string][]string
	// ClosingStartTimes holds, by tenant, the start of the earliest of those delays.
	ClosingStartTimes map[string]time.Time
	// ArchiveSize is the number of entries that a following archive has reported, or 0.
	ArchiveSize uint64
	Witnessing  Witnessing
	// WitnessShortage is set while too few witnesses store the ledger.
	WitnessShortage *refusal.Error
	// ReportedBackups holds the largest recorded backup that each operator has reported since the replica's start.
	ReportedBackups map[signature.PublicKey]message.BackupNotice
	// UncertifiedCount is the number of local entries beyond the largest checkpoint that three replicas have signed.
	UncertifiedCount uint64
	// The remaining fields are set only on the leader.
	OpenSessionCount, DisputedSessionCount, QueuedRequestCount int
	Operators                                                  map[protocol.OperatorID]OperatorCounts
	// FailedHolders holds, by issue index, the members that failed the latest possession check of a current generation.
	FailedHolders map[uint64]protocol.IndexSet
	Repairs       []Repair
	// IsRecoveryPending is set from the authorization of a recovery until the ledger records it.
	IsRecoveryPending bool
	// HasRaftLog is set if the disk counts toward a rejoin without a recovery.
	HasRaftLog bool
}

// AddProblem adds a problem with a formatted description.
func (r *Replica) AddProblem(severity Severity, remedy, format string, arguments ...any) {
	r.AddNodeProblem(r.Name, severity, remedy, format, arguments...)
}

// AddNodeProblem is AddProblem for a problem of the named node.
func (r *Replica) AddNodeProblem(node string, severity Severity, remedy, format string, arguments ...any) {
	r.insertProblem(Problem{Severity: severity, Remedy: remedy, Node: node, format: format}, arguments)
}

// AddRecordedProblem is AddProblem for a problem whose start the ledger records. startTime may be zero.
func (r *Replica) AddRecordedProblem(startTime time.Time, severity Severity, remedy, format string, arguments ...any) {
	r.insertProblem(Problem{Severity: severity, Remedy: remedy, Node: r.Name, StartTime: startTime, format: format},
		arguments)
}

func (r *Replica) insertProblem(problem Problem, arguments []any) {
	problem.Description = fmt.Sprintf(problem.format, arguments...)
	// Two machines can report one refusal, such as that of the witnesses for reads and for sessions.
	if index := slices.IndexFunc(r.Problems, func(other Problem) bool {
		return other.Description == problem.Description && other.Node == problem.Node && other.Severity == problem.Severity
	}); index >= 0 {
		r.Problems[index].Remedy = cmp.Or(r.Problems[index].Remedy, problem.Remedy)
		return
	}
	r.Problems = append(r.Problems, problem)
	slices.SortStableFunc(r.Problems, func(a, b Problem) int { return cmp.Compare(a.Severity, b.Severity) })
}

// IsReady reports whether no problem is Blocking.
func (r *Replica) IsReady() bool { return len(r.Problems) == 0 || r.Problems[0].Severity != Blocking }

// Request is the leader's view of a request for one generation of a key.
type Request struct {
	KeyType    protocol.KeyType
	Generation uint32
	// LastFailure explains the abort of the request's last session, if any.
	LastFailure string
	// OpenSessionCount and QueuedRequestCount cover all requests.
	OpenSessionCount, QueuedRequestCount int
	// Session is nil while the request waits for admission. The remaining fields describe it.
	Session *state.Session
	Elapsed time.Duration
	// Runner is the name of the replica that was given the session last, if any.
	Runner     string
	IsDisputed bool
	// AnsweredMembers and MissingMembers are empty unless a dispute is running.
	AnsweredMembers, MissingMembers protocol.IndexSet
}
