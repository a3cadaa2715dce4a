package state

import (
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Generation locates the two records of one issued sharing of a key.
type Generation struct {
	OpenIndex  uint64
	IssueIndex uint64
}

// Transcode implements wire.Value.
func (g *Generation) Transcode(c *wire.Codec) {
	wire.Uint(c, &g.OpenIndex)
	wire.Uint(c, &g.IssueIndex)
}

// Vault is the state of one vault hash. A vault without sessions has only its Hash set.
type Vault struct {
	Hash protocol.Digest
	// Owner is empty in a replayed ledger.
	Owner log.Owner
	// Curve and Scheme are those of the latest session.
	Curve  group.ID
	Scheme protocol.Scheme
	// Generations is empty until the key is issued. The last one is current.
	Generations []Generation
	// LastOpenIndex is the open index of the latest session, or 0.
	LastOpenIndex  uint64
	HasOpenSession bool
	// AbortCount is the number of aborted sessions since the last issued one.
	AbortCount uint32
	// Pin is that of the current generation. Once set, it never changes. It may reflect entries beyond the view.
	Pin protocol.Digest
	// Closing has its own row, and may reflect entries beyond the view.
	Closing Closing
}

// Transcode implements wire.Value. The hash is the row's key.
func (v *Vault) Transcode(c *wire.Codec) {
	v.Owner.Transcode(c)
	wire.Uint(c, &v.Curve)
	wire.List(c, &v.Generations, math.MaxInt32)
	wire.Uint(c, &v.LastOpenIndex)
	c.Bool(&v.HasOpenSession)
	wire.Uint(c, &v.AbortCount)
	hasScheme := v.Scheme != protocol.SchemeSchnorr
	if c.HasSuffix(v.IsPinned() || hasScheme) {
		c.Fixed(v.Pin[:])
	}
	if c.HasSuffix(hasScheme) {
		wire.Uint(c, &v.Scheme)
	}
}

// GetKeyType returns Curve and Scheme.
func (v *Vault) GetKeyType() protocol.KeyType {
	return protocol.KeyType{Curve: v.Curve, Scheme: v.Scheme}
}

// IsPinned reports whether the key's holders verify its tenant's credential chain.
func (v *Vault) IsPinned() bool { return v.Pin != protocol.Digest{} }

// IsIssued reports whether the vault has a key.
func (v *Vault) IsIssued() bool { return len(v.Generations) > 0 }

// GetCurrentGeneration returns the last generation of an issued vault.
func (v *Vault) GetCurrentGeneration() Generation { return v.Generations[len(v.Generations)-1] }

// PlanOpen returns the record, without its draw proof, that opens the vault's next session:
// for the key if it has none, and otherwise for a reshare.
func (v *Vault) PlanOpen(keyType protocol.KeyType) *record.Open {
	return &record.Open{VaultHash: v.Hash, Generation: uint32(len(v.Generations)), Attempt: v.AbortCount,
		Curve: keyType.Curve, Scheme: keyType.Scheme}
}

// SessionState says whether and how a session closed.
type SessionState uint8

// The session states.
const (
	SessionOpen SessionState = iota
	SessionAborted
	SessionUnanimous
	SessionDisputed
)

func (s SessionState) String() string {
	return wire.FormatEnum(s, "open", "aborted", "unanimous", "disputed")
}

// IsIssued reports whether the session closed with a key.
func (s SessionState) IsIssued() bool { return s >= SessionUnanimous }

// Session is the compact state of one session. View.GetDescriptor expands it.
type Session struct {
	ID         protocol.SessionID
	OpenIndex  uint64
	OpenTime   record.Timestamp
	VaultHash  protocol.Digest
	Generation uint32
	Attempt    uint32
	Curve      group.ID
	Version    protocol.Version
	// Members is the drawn committee, in index order.
	Members []record.EpochID
	// Previous is the generation that a reshare replaces. It is zero otherwise.
	Previous Generation
	State    SessionState
	// CloseIndex is the ledger index of the Issue or Abort, or 0.
	CloseIndex uint64
	// Pin, Scheme and Branch are those of the descriptor.
	Pin    protocol.Digest
	Scheme protocol.Scheme
	Branch protocol.BranchID
}

// GetKeyType returns Curve and Scheme.
func (s *Session) GetKeyType() protocol.KeyType {
	return protocol.KeyType{Curve: s.Curve, Scheme: s.Scheme}
}

// Transcode implements wire.Value.
func (s *Session) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.OpenIndex)
	wire.Uint(c, &s.OpenTime)
	c.Fixed(s.VaultHash[:])
	wire.Uint(c, &s.Generation)
	wire.Uint(c, &s.Attempt)
	wire.Uint(c, &s.Curve)
	wire.Uint(c, &s.Version)
	wire.List(c, &s.Members, protocol.MaxCommitteeSize)
	s.Previous.Transcode(c)
	wire.Uint(c, &s.State)
	wire.Uint(c, &s.CloseIndex)
	if GetRules(s.Version).PinsKeys {
		protocol.TranscodePin(c, &s.Scheme, &s.Pin)
	}
	if GetRules(s.Version).BindsSessionsToBranch {
		s.Branch.Transcode(c)
	}
	if c.IsDecoding() {
		s.ID = protocol.DeriveSessionID(s.VaultHash, s.Generation, s.Attempt)
	}
}

// ClosedSession summarizes a closed session in about 100 bytes. Outcome streams and repair scans read
// closed sessions in ledger order, which replaces an index row per member.
type ClosedSession struct {
	CloseIndex uint64
	OpenIndex  uint64
	State      SessionState
	// SupersededIndex is the ledger index of the record that replaced this generation or closed its vault, or 0.
	SupersededIndex uint64
	Members         []record.EpochID
	// PreviousMembers are the dealers of a reshare.
	PreviousMembers []record.EpochID
}

// Transcode implements wire.Value.
func (r *ClosedSession) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.CloseIndex)
	wire.Uint(c, &r.OpenIndex)
	wire.Uint(c, &r.State)
	wire.Uint(c, &r.SupersededIndex)
	wire.List(c, &r.Members, protocol.MaxCommitteeSize)
	wire.List(c, &r.PreviousMembers, protocol.MaxCommitteeSize)
}

// IsCurrent reports whether the session issued its key's current generation.
func (r *ClosedSession) IsCurrent() bool { return r.State.IsIssued() && r.SupersededIndex == 0 }

// HasParticipant reports whether operator was a member or a dealer.
func (r *ClosedSession) HasParticipant(operator protocol.OperatorID) bool {
	return FindMember(r.Members, operator) != 0 || FindMember(r.PreviousMembers, operator) != 0
}

// FindMember returns the index of an operator in committee, or 0.
func FindMember(committee []record.EpochID, operator protocol.OperatorID) protocol.Index {
	isOperator := func(member record.EpochID) bool { return member.Operator == operator }
	return protocol.Index(slices.IndexFunc(committee, isOperator) + 1)
}
