package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// KeyRecord is what the ledger keeps of a successful session.
type KeyRecord struct {
	// PublicKey has the RFC 9591 encoding.
	PublicKey []byte
	// Certificate's joint constant term includes the offset.
	Certificate
	// OffsetProof is the referee's VRF proof that determines the offset. It is zero for a reshare, which has no offset.
	OffsetProof signature.VRFProof
	// Dispute is nil for a unanimous session.
	Dispute *DisputeRecord
	// PadDifferences concatenates, for each member of Dispute.GetPadRecipients, the weighted sum of its pad differences.
	PadDifferences []byte
}

// The values that select the last fields of an encoded KeyRecord.
const (
	keyRecordUnanimous uint8 = iota
	keyRecordDisputed
	keyRecordWithPads
)

// Transcode implements wire.Value.
func (r *KeyRecord) Transcode(c *wire.Codec) {
	c.Bytes(&r.PublicKey, maxPointSize)
	r.Certificate.Transcode(c)
	c.Fixed(r.OffsetProof[:])
	form := keyRecordUnanimous
	if r.Dispute != nil && len(r.PadDifferences) > 0 {
		form = keyRecordWithPads
	} else if r.Dispute != nil {
		form = keyRecordDisputed
	}
	wire.Uint(c, &form)
	if c.IsDecoding() {
		r.Dispute, r.PadDifferences = nil, nil
	}
	if form != keyRecordUnanimous {
		wire.Pointee(c, &r.Dispute)
	}
	if form >= keyRecordWithPads {
		c.Bytes(&r.PadDifferences, MaxCommitteeSize*group.ScalarSize)
		if form > keyRecordWithPads || len(r.PadDifferences) == 0 {
			c.Fail("the key record has form %d and %d bytes of pad differences", form, len(r.PadDifferences))
		}
	}
}

const keyRecordTag = "key-record"

// ComputeDigest returns the hash of the whole record.
func (r *KeyRecord) ComputeDigest() Digest {
	return computeValueDigest(keyRecordTag, r)
}

// ListKnownHeaders returns every header that the referee held when it closed the session.
func (r *KeyRecord) ListKnownHeaders() []Header {
	if r.Dispute == nil {
		return r.Headers
	}
	return append(r.Headers[:len(r.Headers):len(r.Headers)], r.Dispute.ExcludedHeaders...)
}

// DecodeCommitments returns the joint commitments. Their AppendPublic encodings are the published ones.
func (s *Session) DecodeCommitments(transcript *Transcript) (vss.Commitments, error) {
	return vss.DecodeHintedCommitments(s.Group, transcript.Commitments, transcript.Hints, int(s.Threshold))
}

// ListPublicCommitments returns the RFC 9591 encodings of a verified record's commitments.
func (s *Session) ListPublicCommitments(record *KeyRecord) ([]wire.Hex, error) {
	encoded := slices.Clone(record.Commitments)
	// The two encodings of secp256k1 are equal, and a verified key's commitments decode.
	if s.Curve != group.Secp256k1 || !s.Version.HasVerifiedKeys() {
		commitments, err := s.DecodeCommitments(&record.Transcript)
		if err != nil {
			return nil, err
		}
		encoded = group.AppendPublicPoints(nil, commitments)
	}
	return slices.Collect(slices.Chunk(wire.Hex(encoded), s.Group.GetPointSize())), nil
}

func (s *Session) computeOffsetInput(headers []Header) []byte {
	digest := ComputeDigest("offset", s.Context[:], s.concatenateHeaderDigests(headers))
	return digest[:]
}

// DeriveOffset returns the scalar that the record adds to the joint constant term and to every share.
func (s *Session) DeriveOffset(record *KeyRecord) (group.Scalar, error) {
	if s.IsReshare() {
		return s.Group.NewScalar(), nil
	}
	return DeriveOffset(s.Group, s.Context, record.OffsetProof)
}

// shiftConstant adds offset to the constant term of transcript, in new slices, and returns the new constant term.
func (s *Session) shiftConstant(transcript *Transcript, offset group.Point) (group.Point, error) {
	constant, err := s.decodeConstant(transcript)
	if err != nil {
		return nil, err
	}
	encoded, hint := group.AppendHintedPoints(nil, []group.Point{constant.Add(constant, offset)})
	transcript.Commitments = slices.Concat(encoded, transcript.Commitments[len(encoded):])
	transcript.Hints = slices.Clone(transcript.Hints)
	copy(transcript.Hints, hint)
	return constant, nil
}

// NewKeyRecord adds the offset to a verified certificate. The record must stay inside the referee until it is
// committed.
func (s *Session) NewKeyRecord(
	certificate *Certificate, dispute *DisputeRecord, vrfKey *signature.PrivateKey,
) (*KeyRecord, error) {
	record := &KeyRecord{Certificate: *certificate, Dispute: dispute}
	if !s.IsReshare() {
		record.OffsetProof = vrfKey.ProveVRF(s.computeOffsetInput(record.Headers))
	}
	offset, err := s.DeriveOffset(record)
	if err != nil {
		return nil, err
	}
	publicKey, err := s.shiftConstant(&record.Transcript, s.Group.NewPoint().MultiplyBase(offset))
	if err != nil {
		return nil, err
	}
	record.PublicKey = publicKey.AppendPublic(nil)
	return record, nil
}

// VerifyKeyRecord checks all signatures and proofs of a record, and that they yield its public key.
// For a reshare, that is also the previous generation's public key.
func (s *Session) VerifyKeyRecord(record *KeyRecord, vrfKey signature.PublicKey) error {
	if err := s.verifyKeyRecord(record, vrfKey); err != nil {
		return fmt.Errorf("key record of session %s: %w", s.SessionID, err)
	}
	return nil
}

func (s *Session) verifyKeyRecord(record *KeyRecord, vrfKey signature.PublicKey) error {
	if err := s.ValidateTranscript(&record.Transcript); err != nil {
		return err
	}
	if s.Version.HasVerifiedKeys() {
		if _, err := s.DecodeCommitments(&record.Transcript); err != nil {
			return fmt.Errorf("joint commitments: %w", err)
		}
	}
	err := s.checkPublicKey(record)
	if err != nil {
		return err
	}
	if s.IsReshare() && record.OffsetProof != (signature.VRFProof{}) ||
		!s.IsReshare() && !signature.VerifyVRF(vrfKey, s.computeOffsetInput(record.Headers), record.OffsetProof) {
		return errors.New("the offset proof is invalid")
	}
	certificate := record.Certificate
	if certificate.Transcript, err = s.RemoveOffset(record); err != nil {
		return err
	}
	if _, err := s.decodePadDifferences(record); err != nil {
		return err
	}
	if record.Dispute == nil {
		return s.VerifyUnanimousCertificate(&certificate)
	}
	return s.verifyDisputedCertificate(&certificate, record.Dispute)
}

// VerifyKeyOrigin checks that the record's public key arose in this session: only its dealers can prove possession of
// its summands under the session's context. Unlike VerifyKeyRecord, it trusts no key of the referee.
func (s *Session) VerifyKeyOrigin(record *KeyRecord) (err error) {
	if err := s.checkPublicKey(record); err != nil {
		return err
	}
	certificate := record.Certificate
	if certificate.Transcript, err = s.RemoveOffset(record); err != nil {
		return err
	}
	return s.verifyDealers(&certificate)
}

func (s *Session) checkPublicKey(record *KeyRecord) error {
	publicKey, err := s.decodeConstant(&record.Transcript)
	if err == nil && !bytes.Equal(publicKey.AppendPublic(nil), record.PublicKey) {
		return errors.New("the public key is not the joint constant term")
	}
	return err
}

// Outcome is how a session ended, as its operators learn it from the referee.
type Outcome struct {
	// LedgerIndex is that of the record that closed the session.
	LedgerIndex uint64
	Descriptor  Descriptor
	// Record is nil if the session was aborted.
	Record *KeyRecord
	// RecoveryData is set if the record has one that has not been released.
	RecoveryData *RecoveryData
	// AbortedHeaders lists the headers that the referee held when it aborted the session.
	AbortedHeaders []Header
	// ExchangeProofs is set if the record is disputed.
	ExchangeProofs ExchangeProofs
}

// Transcode implements wire.Value.
func (o *Outcome) Transcode(c *wire.Codec) {
	wire.Uint(c, &o.LedgerIndex)
	o.Descriptor.Transcode(c)
	wire.Optional(c, &o.Record)
	wire.Optional(c, &o.RecoveryData)
	wire.List(c, &o.AbortedHeaders, MaxCommitteeSize)
	o.ExchangeProofs.Transcode(c)
}

// ListKnownHeaders returns every header that the referee held when it closed the session.
func (o *Outcome) ListKnownHeaders() []Header {
	if o.Record != nil {
		return o.Record.ListKnownHeaders()
	}
	return o.AbortedHeaders
}
