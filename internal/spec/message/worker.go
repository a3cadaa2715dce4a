package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Duty is the work for single operators that one of a replica's workers does in its place.
type Duty uint8

// The duties.
const (
	DutyNone Duty = iota
	// DutyFanOut serves a follower's outcome streams. It includes DutySegments unless another worker has that.
	DutyFanOut
	// DutyPads relays the signed pads of all dealers. Only the leader gives it.
	DutyPads
	// DutySegments sends a follower's segments to the witnesses, so that they do not queue behind outcomes.
	DutySegments
)

// ListedWorker is an entry of a WorkerList.
type ListedWorker struct {
	protocol.Delegation
	// IsReady is set if the worker can take work, and IsSlow if it gets none because its replica has much faster ones.
	// Operators learn neither.
	IsReady, IsSlow bool
	Duty            Duty
}

// Transcode implements wire.Value.
func (w *ListedWorker) Transcode(c *wire.Codec) {
	w.Delegation.Transcode(c)
	c.Bool(&w.IsReady)
	c.Bool(&w.IsSlow)
	wire.Uint(c, &w.Duty)
}

// WorkerList (from a replica) replaces that replica's separate workers. Its link authenticates it. Only a worker takes
// the lists of other replicas too, from its own.
type WorkerList struct {
	// Replica is an index in the genesis.
	Replica uint8
	Workers []ListedWorker
}

// Transcode implements wire.Value.
func (m *WorkerList) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Replica)
	wire.List(c, &m.Workers, protocol.MaxWorkerCount)
}

// ReplicaLink describes the link of one replica to another.
type ReplicaLink struct {
	IsConnected, IsImpaired bool
	RoundTrip               time.Duration
}

// ReplicaState (from a replica) is what its separate workers know of the cluster and the ledger.
type ReplicaState struct {
	// IsWorkerReady is ListedWorker.IsReady of the receiver.
	IsWorkerReady, IsBusy bool
	// Duty is ListedWorker.Duty of the receiver.
	Duty     Duty
	Distance time.Duration
	// SendDelay is how long the worker's drafts may wait to share a packet. It is 0 unless the rate is high.
	SendDelay time.Duration
	// Leader is the leader's index in the genesis plus 1, or 0 if it is unknown.
	Leader     uint8
	Links      [protocol.RefereeCount]ReplicaLink
	LedgerSize uint64
	// ClosedSessionCount counts from the start of the replica.
	ClosedSessionCount uint64
	// OpenIndices holds that of each open session, in ascending order.
	OpenIndices []uint64
}

func transcodeDuration(c *wire.Codec, field *time.Duration) {
	nanoseconds := uint64(*field)
	if wire.Uint(c, &nanoseconds); c.IsDecoding() {
		*field = time.Duration(nanoseconds)
	}
}

// Transcode implements wire.Value.
func (m *ReplicaState) Transcode(c *wire.Codec) {
	c.Bool(&m.IsWorkerReady)
	c.Bool(&m.IsBusy)
	wire.Uint(c, &m.Duty)
	transcodeDuration(c, &m.Distance)
	transcodeDuration(c, &m.SendDelay)
	wire.Uint(c, &m.Leader)
	for index := range m.Links {
		c.Bool(&m.Links[index].IsConnected)
		c.Bool(&m.Links[index].IsImpaired)
		transcodeDuration(c, &m.Links[index].RoundTrip)
	}
	wire.Uint(c, &m.LedgerSize)
	wire.Uint(c, &m.ClosedSessionCount)
	wire.ListFunc(c, &m.OpenIndices, MaxListedSessionCount, func(index *uint64, c *wire.Codec) { wire.Uint(c, index) })
}

// WorkerReportInterval separates the WorkerReports of one worker. It doubles with a ReplicaState.SendDelay.
const WorkerReportInterval = 100 * time.Millisecond

// WorkerReport is a separate worker's heartbeat to its replica.
type WorkerReport struct {
	ProgressReport
	// Statistics covers the time since the previous report.
	Statistics RunnerStatistics
	// These counts and Pads cover the same time.
	SentOutcomeCount, AuditedDealingCount, DroppedDealingCount uint64
	Pads                                                       PadStatistics
	// PadPoolRevision is that of the worker's PadPool, or 0.
	PadPoolRevision uint64
	// OperatorCount is the number of operators with a link to the worker.
	OperatorCount uint32
	// UtilizationPercent is that of LoadReport.
	UtilizationPercent uint8
}

// Transcode implements wire.Value.
func (m *WorkerReport) Transcode(c *wire.Codec) {
	m.ProgressReport.Transcode(c)
	m.Statistics.Transcode(c)
	wire.Uint(c, &m.SentOutcomeCount)
	wire.Uint(c, &m.AuditedDealingCount)
	wire.Uint(c, &m.DroppedDealingCount)
	m.Pads.Transcode(c)
	wire.Uint(c, &m.PadPoolRevision)
	wire.Uint(c, &m.OperatorCount)
	wire.Uint(c, &m.UtilizationPercent)
}
