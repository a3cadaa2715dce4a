package ledger

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// FormatVersion is the first byte of every record, command and checkpoint, and of the stored head.
const FormatVersion = 1

// Limits that decoding enforces.
const (
	// MaxBatchSize limits the elements of a SetAvailability or ReleaseRecovery record.
	MaxBatchSize = 4096
	// MaxAbortReasonSize limits Abort.Reason, in bytes.
	MaxAbortReasonSize = 512
	// MaxRecordSize bounds the encoding of every record that decodes.
	MaxRecordSize = 256 << 10
)

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp uint64

// NewTimestamp truncates t to milliseconds.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(max(t.UnixMilli(), 0)) }

// ToTime returns the timestamp in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// String returns the RFC 3339 form.
func (t Timestamp) String() string { return t.ToTime().Format("2006-01-02T15:04:05.000Z07:00") }

// Body is the content of a record: a pointer to one of the types in bodyVariants.
type Body interface {
	wire.Value
	// prepareMutation checks the body against view without changing anything, and returns its effect.
	prepareMutation(view *View, command *Command) (mutation, error)
}

// bodyVariants lists the record kinds. A kind's number is its index plus 1.
var bodyVariants = []variant[Body]{
	newVariant[Body, Genesis](),
	newVariant[Body, Admit](),
	newVariant[Body, SignedAction](),
	newVariant[Body, CompleteRetirement](),
	newVariant[Body, RegisterEpoch](),
	newVariant[Body, RetireEpoch](),
	newVariant[Body, SetAvailability](),
	newVariant[Body, Open](),
	newVariant[Body, Issue](),
	newVariant[Body, Abort](),
	newVariant[Body, LateHeader](),
	newVariant[Body, Convict](),
	newVariant[Body, ReleaseRecovery](),
}

// Record is one entry of the Merkle log. It is public: it holds no tenant's vault ID.
type Record struct {
	// Time is the clock of the leader that proposed the record. It need not be monotonic.
	Time Timestamp
	Body Body
}

// Transcode implements wire.Value.
func (r *Record) Transcode(c *wire.Codec) {
	c.Version(FormatVersion)
	wire.Uint(c, &r.Time)
	transcodeVariant(c, bodyVariants, &r.Body)
}

// Owner names a vault in private state. It never enters the Merkle log.
type Owner struct {
	Tenant  string
	VaultID string
}

// Transcode implements wire.Value.
func (o *Owner) Transcode(c *wire.Codec) {
	c.String(&o.Tenant, protocol.MaxNameSize)
	c.String(&o.VaultID, protocol.MaxVaultIDSize)
}

// Command is what replicas agree on: a record and the data that is stored beside the log.
type Command struct {
	Record
	// Owner accompanies an Open of generation 0.
	Owner *Owner
	// Recovery accompanies an Issue whose record has a recovery digest.
	Recovery *protocol.Recovery

	// isReplay waives Owner and Recovery, which a ledger export does not contain.
	isReplay bool
}

// NewCommand returns a command for body, with the proposer's current time.
func NewCommand(now time.Time, body Body) *Command {
	return &Command{Record: Record{Time: NewTimestamp(now), Body: body}}
}

// Transcode implements wire.Value.
func (m *Command) Transcode(c *wire.Codec) {
	m.Record.Transcode(c)
	wire.Optional(c, &m.Owner)
	wire.Optional(c, &m.Recovery)
}

// Genesis is the record at index 0. It binds the log to the genesis file, and cannot be proposed.
type Genesis struct {
	Digest protocol.Digest
}

// Transcode implements wire.Value.
func (g *Genesis) Transcode(c *wire.Codec) { c.Fixed(g.Digest[:]) }

// Admit adds an operator to the pool. A signing key or name is never admitted twice.
type Admit struct {
	Admission protocol.Admission
}

// Transcode implements wire.Value.
func (a *Admit) Transcode(c *wire.Codec) { a.Admission.Transcode(c) }

// CompleteRetirement retires an operator that a RepairScan reported as drained.
type CompleteRetirement struct {
	Operator protocol.OperatorID
	// ScanSize is the ledger size at which the scan started. A later change of live holders invalidates it.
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
}

// Transcode implements wire.Value.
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

// Open starts a session and draws its committee. Vault.PlanOpen supplies Generation and Attempt.
type Open struct {
	VaultHash protocol.Digest
	// Generation is 0 for a new key. Otherwise the session reshares generation Generation-1.
	Generation uint32
	// Attempt is the number of aborted sessions of this generation.
	Attempt uint32
	Curve   group.ID
	// DrawProof is set by ProveDraw.
	DrawProof signature.VRFProof
}

// Transcode implements wire.Value.
func (o *Open) Transcode(c *wire.Codec) {
	c.Fixed(o.VaultHash[:])
	wire.Uint(c, &o.Generation)
	wire.Uint(c, &o.Attempt)
	wire.Uint(c, &o.Curve)
	c.Fixed(o.DrawProof[:])
}

// DeriveSessionID returns the ID of the session that the record opens.
func (o *Open) DeriveSessionID() protocol.SessionID {
	return protocol.DeriveSessionID(o.VaultHash, o.Generation, o.Attempt)
}

// Issue closes a session with a key. The proposer must have verified the record's cryptography.
type Issue struct {
	SessionID protocol.SessionID
	Key       protocol.KeyRecord
}

// Transcode implements wire.Value.
func (i *Issue) Transcode(c *wire.Codec) {
	c.Fixed(i.SessionID[:])
	i.Key.Transcode(c)
}

// Abort closes a session without a key.
type Abort struct {
	SessionID protocol.SessionID
	// Reason is the leader's explanation for clients. It must not contain a vault ID.
	Reason string
	// Headers are the authentic headers that the leader held, in ascending index order.
	Headers []protocol.Header
}

// Transcode implements wire.Value.
func (a *Abort) Transcode(c *wire.Codec) {
	c.Fixed(a.SessionID[:])
	c.String(&a.Reason, MaxAbortReasonSize)
	wire.List(c, &a.Headers, protocol.MaxCommitteeSize)
}

// LateHeader stores the first header of a dealer that the closing record of its session does not list,
// so that a second one proves equivocation.
type LateHeader struct {
	SessionID protocol.SessionID
	Header    protocol.Header
}

// Transcode implements wire.Value.
func (l *LateHeader) Transcode(c *wire.Codec) {
	c.Fixed(l.SessionID[:])
	l.Header.Transcode(c)
}

// Convict ejects the operator that the evidence convicts. Every replica judges the evidence.
type Convict struct {
	Evidence protocol.Evidence
}

// Transcode implements wire.Value.
func (v *Convict) Transcode(c *wire.Codec) { v.Evidence.Transcode(c) }

// ReleaseRecovery drops the recovery data of disputed keys whose recipients all confirmed their ordinary shares.
type ReleaseRecovery struct {
	// IssueIndices are the ledger indices of the Issue records, in ascending order.
	IssueIndices []uint64
}

// Transcode implements wire.Value.
func (r *ReleaseRecovery) Transcode(c *wire.Codec) {
	transcodeIndices(c, &r.IssueIndices, MaxBatchSize)
}

func transcodeIndices(c *wire.Codec, indices *[]uint64, limit int) {
	wire.ListFunc(c, indices, limit, func(index *uint64, c *wire.Codec) { wire.Uint(c, index) })
}

// variant is one concrete type of the tagged union U.
type variant[U wire.Value] struct {
	newValue func() U
	isTypeOf func(U) bool
}

func newVariant[U wire.Value, T any]() variant[U] {
	return variant[U]{
		newValue: func() U { return any(new(T)).(U) },
		isTypeOf: func(value U) bool { _, matches := any(value).(*T); return matches },
	}
}

// transcodeVariant transcodes a tag, which is the type's index in variants plus 1, and the value.
func transcodeVariant[U wire.Value](c *wire.Codec, variants []variant[U], value *U) {
	var tag uint8
	if c.IsDecoding() {
		if wire.Uint(c, &tag); tag == 0 || int(tag) > len(variants) {
			c.Fail("kind is %d, expected 1 to %d", tag, len(variants))
			return
		}
		*value = variants[tag-1].newValue()
		(*value).Transcode(c)
		return
	}
	for index := range variants {
		if variants[index].isTypeOf(*value) {
			tag = uint8(index + 1)
			wire.Uint(c, &tag)
			(*value).Transcode(c)
			return
		}
	}
	panic(fmt.Sprintf("ledger: %T is not a registered variant", *value))
}
