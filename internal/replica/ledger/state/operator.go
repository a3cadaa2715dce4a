package state

import (
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxLiveEpochCount limits the epochs of one operator that are not retired.
const MaxLiveEpochCount = 256

// Status is an operator's membership in the pool. It only ever increases.
type Status uint8

// The statuses.
const (
	StatusActive Status = iota
	// StatusRetiring operators are not drawn, but still deal in the reshares that replace them.
	StatusRetiring
	// StatusRetired operators were removed by the administrators, without a verdict.
	StatusRetired
	// StatusEjected operators were removed by a verdict.
	StatusEjected
)

func (s Status) String() string {
	return wire.FormatEnum(s, "active", "retiring", "retired", "ejected")
}

// Verdict is the ejection of an operator. View.GetEvidence returns its evidence.
type Verdict struct {
	LedgerIndex uint64
	Time        record.Timestamp
	Operator    protocol.OperatorID
	Offense     protocol.Offense
	SessionID   protocol.SessionID
}

// Transcode implements wire.Value.
func (v *Verdict) Transcode(c *wire.Codec) {
	wire.Uint(c, &v.LedgerIndex)
	wire.Uint(c, &v.Time)
	wire.Uint(c, &v.Operator)
	wire.Uint(c, &v.Offense)
	c.Fixed(v.SessionID[:])
}

// Epoch is a registered epoch that is not retired. All views share its reference counts,
// which can therefore be newer than the view that they are read through.
type Epoch struct {
	Keys protocol.EpochKeys

	keyCount     atomic.Int64
	sessionCount atomic.Int64
}

// GetKeyCount returns the number of current generations whose committee names the epoch.
func (e *Epoch) GetKeyCount() int64 { return e.keyCount.Load() }

// GetSessionCount returns the number of open sessions whose members name the epoch.
func (e *Epoch) GetSessionCount() int64 { return e.sessionCount.Load() }

// IsReferenced reports whether the epoch's secret is still needed.
func (e *Epoch) IsReferenced() bool { return e.GetKeyCount() > 0 || e.GetSessionCount() > 0 }

// Operator is an immutable registry entry.
type Operator struct {
	ID protocol.OperatorID
	protocol.Admission
	Status       Status
	Availability record.Availability
	// AvailabilityIndex and AvailabilityTime are those of the record of the last transition, or 0.
	AvailabilityIndex uint64
	AvailabilityTime  record.Timestamp
	// Verdict is set exactly in StatusEjected.
	Verdict *Verdict
	// Epochs lists the epochs that are not retired, in ascending order. They have their own rows.
	Epochs []*Epoch
	// Ticket determines the operator's rank for each key. It is derived from the admission, or has its own row.
	Ticket protocol.Digest
}

func newOperator(id protocol.OperatorID, admission *protocol.Admission) *Operator {
	return &Operator{ID: id, Admission: *admission, Ticket: deriveTicket(admission)}
}

// Transcode implements wire.Value.
func (o *Operator) Transcode(c *wire.Codec) {
	wire.Uint(c, &o.ID)
	o.Admission.Transcode(c)
	wire.Uint(c, &o.Status)
	wire.Uint(c, &o.Availability)
	wire.Uint(c, &o.AvailabilityIndex)
	wire.Uint(c, &o.AvailabilityTime)
	wire.Optional(c, &o.Verdict)
	if c.IsDecoding() {
		o.Ticket = deriveTicket(&o.Admission)
	}
}

// GetCurrentEpoch returns the epoch with which the operator is drawn, or nil if it has registered none.
func (o *Operator) GetCurrentEpoch() *Epoch {
	if len(o.Epochs) == 0 {
		return nil
	}
	return o.Epochs[len(o.Epochs)-1]
}

// FindEpoch returns an epoch, or nil if it is unknown or retired.
func (o *Operator) FindEpoch(number uint32) *Epoch {
	for index := len(o.Epochs) - 1; index >= 0; index-- {
		if o.Epochs[index].Keys.Epoch == number {
			return o.Epochs[index]
		}
	}
	return nil
}

// IsRemoved reports whether the operator is retired or ejected.
func (o *Operator) IsRemoved() bool { return o.Status >= StatusRetired }

// IsDrawable reports whether the operator is active and has registered an epoch.
func (o *Operator) IsDrawable() bool { return o.Status == StatusActive && len(o.Epochs) > 0 }

// IsLiveHolder reports whether the operator's shares count toward a key's margin.
func (o *Operator) IsLiveHolder() bool {
	return o.Status == StatusActive && o.Availability != record.AvailabilityLost
}

// IsUnavailable reports whether the ledger expects no message from the operator.
func (o *Operator) IsUnavailable() bool {
	return o.IsRemoved() || o.Availability != record.AvailabilityOnline
}
