package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Member is one operator with the keys that it uses in one session.
type Member struct {
	Operator      OperatorID
	SigningKey    signature.PublicKey
	Epoch         uint32
	ExchangeKey   []byte
	EncryptionKey []byte
}

// Transcode implements wire.Value.
func (m *Member) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Operator)
	c.Fixed(m.SigningKey[:])
	wire.Uint(c, &m.Epoch)
	c.Bytes(&m.ExchangeKey, maxPointSize)
	c.Bytes(&m.EncryptionKey, maxPointSize)
}

// PreviousGeneration is the sharing that a reshare replaces.
type PreviousGeneration struct {
	// RecordDigest is the digest of that generation's KeyRecord.
	RecordDigest Digest
	// Commitments equals that record's commitments.
	Commitments []byte
	// Members equals that generation's Descriptor.Members. They are the dealers of the reshare.
	Members []Member
}

// Transcode implements wire.Value.
func (p *PreviousGeneration) Transcode(c *wire.Codec) {
	c.Fixed(p.RecordDigest[:])
	c.Bytes(&p.Commitments, MaxCommitteeSize*maxPointSize)
	wire.List(c, &p.Members, MaxCommitteeSize)
}

// Descriptor is everything that defines a session.
type Descriptor struct {
	ClusterID ClusterID
	Version   Version
	SessionID SessionID
	// OpenIndex is the ledger index of the record that opened the session.
	OpenIndex uint64
	VaultHash Digest
	// Generation is 0 for a new key, and grows by one with each reshare.
	Generation uint32
	Curve      group.ID
	Threshold  uint8
	// Members receive the shares, in index order.
	Members []Member
	// Previous is set exactly when Generation is above 0.
	Previous *PreviousGeneration
	// Pin is the result of ComputePin. It is zero without Version.HasPin, and if the tenant has no credential chain.
	Pin Digest
	// Scheme is encoded with Pin, and is SchemeSchnorr if that is zero.
	Scheme Scheme
	// Branch keeps a session after a recovery from repeating a lost one's context. See Version.HasBranch.
	Branch BranchID
	// VRFKey proves a new key's offset, also after a later authority change. It is zero unless HasVRFKey.
	VRFKey signature.PublicKey
}

// Transcode implements wire.Value.
func (d *Descriptor) Transcode(c *wire.Codec) {
	c.Fixed(d.ClusterID[:])
	wire.Uint(c, &d.Version)
	c.Fixed(d.SessionID[:])
	wire.Uint(c, &d.OpenIndex)
	c.Fixed(d.VaultHash[:])
	wire.Uint(c, &d.Generation)
	wire.Uint(c, &d.Curve)
	wire.Uint(c, &d.Threshold)
	wire.List(c, &d.Members, MaxCommitteeSize)
	wire.Optional(c, &d.Previous)
	if d.Version.HasPin() {
		TranscodePin(c, &d.Scheme, &d.Pin)
	}
	if d.Version.HasBranch() {
		d.Branch.Transcode(c)
	}
	if d.HasVRFKey() {
		c.Fixed(d.VRFKey[:])
	}
}

// HasVRFKey reports whether the descriptor has the field VRFKey. A reshare has no offset.
func (d *Descriptor) HasVRFKey() bool { return d.Version.HasBranch() && d.Generation == 0 }

// ComputeContext returns the session context, which every signature, proof and pad of the session binds.
func (d *Descriptor) ComputeContext() Digest {
	return computeValueDigest("context", d)
}

// IsReshare reports whether the session moves an existing key to a new committee.
func (d *Descriptor) IsReshare() bool { return d.Previous != nil }

// GetDealers returns the operators that deal, in index order.
func (d *Descriptor) GetDealers() []Member {
	if d.IsReshare() {
		return d.Previous.Members
	}
	return d.Members
}

// FindIndex returns the index of the member with signingKey, or 0 if there is none.
func FindIndex(members []Member, signingKey signature.PublicKey) Index {
	for index := range members {
		if key := &members[index].SigningKey; key[0] == signingKey[0] && *key == signingKey { // One byte spares a call.
			return Index(index + 1)
		}
	}
	return 0
}

// Session is a validated descriptor. It is immutable, apart from a cache, and safe for concurrent use.
type Session struct {
	*Descriptor
	Context Digest
	Group   group.Group
	// previousCommitments is nil unless the session is a reshare.
	previousCommitments vss.Commitments
	// verified spares the key of a dispute the signatures that were verified when they arrived.
	verified signature.VerifiedSet
}

// NewSession validates the structure of descriptor, which the caller must not modify afterwards.
func NewSession(descriptor *Descriptor) (*Session, error) { return NewHintedSession(descriptor, nil) }

// NewHintedSession is NewSession with the untrusted result of ComputePreviousHints, which only makes it faster.
func NewHintedSession(descriptor *Descriptor, previousHints DecodingHints) (*Session, error) {
	session := &Session{Descriptor: descriptor, Context: descriptor.ComputeContext()}
	if err := session.parseDescriptor(previousHints); err != nil {
		return nil, fmt.Errorf("descriptor of session %s: %w", descriptor.SessionID, err)
	}
	return session, nil
}

func (s *Session) parseDescriptor(previousHints DecodingHints) (err error) {
	if s.Group, err = group.Get(s.Curve); err != nil {
		return err
	}
	if err := s.GetKeyType().ValidateType(); err != nil {
		return err
	}
	if s.Scheme == SchemeECDSA && (s.Version < Version6 || s.Pin == Digest{}) {
		return fmt.Errorf("an ECDSA key needs a pin and protocol version 6, and the session has version %d", s.Version)
	}
	if err := validateParameters(s.Version, len(s.Members), int(s.Threshold)); err != nil {
		return err
	}
	if s.IsReshare() != (s.Generation > 0) || len(s.GetDealers()) != len(s.Members) {
		return fmt.Errorf("generation %d does not match the previous committee", s.Generation)
	}
	if hasDuplicateMember(s.Members) || s.IsReshare() && hasDuplicateMember(s.Previous.Members) {
		return errors.New("a committee lists a signing key twice")
	}
	if s.IsReshare() {
		s.previousCommitments, err = vss.DecodeHintedCommitments(s.Group, s.Previous.Commitments, previousHints,
			int(s.Threshold))
	}
	return err
}

// ComputePreviousHints returns the hints of a reshare's previous commitments, and otherwise nothing.
func (s *Session) ComputePreviousHints() DecodingHints {
	_, hints := group.AppendHintedPoints(nil, s.previousCommitments)
	return hints
}

func hasDuplicateMember(members []Member) bool {
	for index := range members {
		if FindIndex(members[:index], members[index].SigningKey) != 0 {
			return true
		}
	}
	return false
}

// GetAllIndices returns the indices of all members, which are also those of all dealers.
func (s *Session) GetAllIndices() IndexSet { return NewIndexRange(len(s.Members)) }

// GetFaultLimit returns n-t: the most members that may be faulty, and the most recipients of a justification.
func (s *Session) GetFaultLimit() int { return len(s.Members) - int(s.Threshold) }

// GetMember returns the member with a valid index.
func (s *Session) GetMember(index Index) *Member { return &s.Members[index-1] }

// GetDealer returns the dealer with a valid index.
func (s *Session) GetDealer(index Index) *Member { return &s.GetDealers()[index-1] }

// computeDigest hashes fields under tag, the session context and the index of their author.
func (s *Session) computeDigest(tag string, author Index, fields ...[]byte) Digest {
	return hashFields(tag, [][]byte{s.Context[:], encodeInteger(author)}, fields)
}

// ReshareQuorum is the number of referee replicas that must sign the descriptor of a reshare.
const ReshareQuorum = 3

// SignedDescriptor authorizes operators to take part in a session.
type SignedDescriptor struct {
	Descriptor Descriptor
	// Approvals are replicas' signatures of ComputeApprovalDigest: one, or ReshareQuorum for a reshare.
	// A replica signs only a descriptor that its own ledger has applied.
	Approvals []Approval
	// Credentials holds those of Descriptor.Members for a reshare. Only a dealer needs them.
	Credentials []EncodedCredential
	// ExchangeProofs is outside the approvals, and may be empty. A member needs it only to complain.
	ExchangeProofs ExchangeProofs
	// PreviousHints is outside the approvals too. See NewHintedSession.
	PreviousHints DecodingHints
}

// Transcode implements wire.Value.
func (d *SignedDescriptor) Transcode(c *wire.Codec) {
	d.Descriptor.Transcode(c)
	wire.List(c, &d.Approvals, RefereeCount)
	wire.List(c, &d.Credentials, MaxCommitteeSize)
	d.ExchangeProofs.Transcode(c)
	d.PreviousHints.Transcode(c)
}

// ComputeApprovalDigest returns what a referee replica signs for the session with this context.
func ComputeApprovalDigest(context Digest) Digest { return ComputeDigest("descriptor", context[:]) }

// VerifyDescriptor checks that the referee opened the session and, for a reshare, that every new member was admitted.
// The session must have been created from signed.Descriptor.
func (v *CredentialVerifier) VerifyDescriptor(session *Session, signed *SignedDescriptor) error {
	if err := v.VerifyOpening(session, signed); err != nil || !session.IsReshare() {
		return err
	}
	if err := v.verifyCredentials(session.Members, signed.Credentials, session.getEncryptionCurve()); err != nil {
		return fmt.Errorf("descriptor of session %s: %w", session.SessionID, err)
	}
	return nil
}

// VerifyOpening is VerifyDescriptor without the admissions, for an operator that does not deal.
func (v *CredentialVerifier) VerifyOpening(session *Session, signed *SignedDescriptor) error {
	if session.ClusterID != v.genesis.ClusterID || session.Threshold != v.genesis.Threshold ||
		len(session.Members) != int(v.genesis.CommitteeSize) {
		return fmt.Errorf("session %s has another cluster ID, threshold or committee size than the genesis",
			session.SessionID)
	}
	quorum := 1
	if session.IsReshare() {
		quorum = ReshareQuorum
	}
	if err := v.authority.GetAuthority().VerifyReplicaApprovals(quorum, ComputeApprovalDigest(session.Context),
		signed.Approvals); err != nil {
		return fmt.Errorf("descriptor of session %s: %w", session.SessionID, err)
	}
	return nil
}
