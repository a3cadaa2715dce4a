package record

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Availability is what the leader last recorded about an operator's heartbeats. It is never a verdict.
type Availability uint8

// The availabilities.
const (
	AvailabilityOnline Availability = iota
	// AvailabilityOffline operators are skipped by draws, within limits.
	AvailabilityOffline
	// AvailabilityLost operators were offline for long or failed the checks of many keys. Their shares are not live.
	AvailabilityLost
)

func (a Availability) String() string { return wire.FormatEnum(a, "online", "offline", "lost") }

// EpochID names one epoch of one operator.
type EpochID struct {
	Operator protocol.OperatorID
	Epoch    uint32
}

// Transcode implements wire.Value.
func (id *EpochID) Transcode(c *wire.Codec) {
	wire.Uint(c, &id.Operator)
	wire.Uint(c, &id.Epoch)
}

// Admit adds an operator to the pool. A signing key or name is never admitted twice.
type Admit struct {
	Admission protocol.Admission
	// TicketProof is set by the leader, exactly from protocol version 3. Record.Transcode encodes it.
	TicketProof *signature.VRFProof
}

// Transcode implements wire.Value.
func (a *Admit) Transcode(c *wire.Codec) { a.Admission.Transcode(c) }

// CompleteRetirement retires an operator that no open session and only exempt keys name.
type CompleteRetirement struct {
	Operator protocol.OperatorID
	// ScanSize is ignored from protocol version 6. Before, it was the ledger size at which the leader had scanned the
	// keys, and a later change of live holders invalidated the record.
	ScanSize uint64
}

// Transcode implements wire.Value.
func (r *CompleteRetirement) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Operator)
	wire.Uint(c, &r.ScanSize)
}

// RegisterEpoch makes Keys the keys with which the operator is drawn from now on.
type RegisterEpoch struct {
	Operator protocol.OperatorID
	Keys     protocol.EpochKeys
	// Rotation is required from protocol version 6 while the operator has not satisfied the latest RotatePool.
	Rotation *RotationClaim
}

// Transcode implements wire.Value. It omits Rotation.
func (r *RegisterEpoch) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Operator)
	r.Keys.Transcode(c)
}

// RetireEpoch allows an operator to erase an epoch secret that no open session and no current generation names.
type RetireEpoch struct {
	EpochID
}

// Transition is one operator's new availability.
type Transition struct {
	Operator     protocol.OperatorID
	Availability Availability
}

// Transcode implements wire.Value.
func (t *Transition) Transcode(c *wire.Codec) {
	wire.Uint(c, &t.Operator)
	wire.Uint(c, &t.Availability)
}

// SetAvailability records transitions, in order. Those that change nothing are ignored.
type SetAvailability struct {
	Transitions []Transition
}

// Transcode implements wire.Value.
func (s *SetAvailability) Transcode(c *wire.Codec) { wire.List(c, &s.Transitions, MaxBatchSize) }
