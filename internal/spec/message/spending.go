package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ClockReport gives the leader a replica's part of the next record of a pending enrollment.
type ClockReport struct {
	// Advance has one reading.
	Advance record.AdvanceEnrollment
}

// Transcode implements wire.Value.
func (m *ClockReport) Transcode(c *wire.Codec) { m.Advance.Transcode(c) }

// CancellationNotice gives another replica a tenant's cancellation of an enrollment, which the sender's ledger lacks.
type CancellationNotice struct {
	record.CancelEnrollment
}

// EnrollmentNotice tells an operator that some tenant has a spending credential, so that exports need an ExportQuery.
type EnrollmentNotice struct{}

// Transcode implements wire.Value.
func (*EnrollmentNotice) Transcode(*wire.Codec) {}

// MaxDelayCount limits DelayNotice.DelayStarts.
const MaxDelayCount = 4096

// DelayNotice lets an operator count the running enrollment delays on its own clock. It replaces the sender's last one.
type DelayNotice struct {
	// DelayStarts identifies each delay by the value that record.SpendingRequest.DelayStart will have.
	DelayStarts []record.Timestamp
}

// Transcode implements wire.Value.
func (m *DelayNotice) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &m.DelayStarts, MaxDelayCount, func(start *record.Timestamp, c *wire.Codec) { wire.Uint(c, start) })
}

// ExportQuery asks a replica whether the sender may export its share of a key. The read is linearizable.
type ExportQuery struct{ OutcomeQuery }

// ExportResponse responds to an ExportQuery.
type ExportResponse struct {
	QueryID [8]byte
	// IsEnrolled is set if the ledger has the key, and its tenant has a spending credential.
	IsEnrolled bool
	// Request holds the key's latest record.SpendingRequest for an export, if there is one.
	Request *record.CertifiedEntry
}

// Transcode implements wire.Value.
func (m *ExportResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.QueryID[:])
	c.Bool(&m.IsEnrolled)
	wire.Optional(c, &m.Request)
}
