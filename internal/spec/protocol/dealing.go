package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Header is the signed part of a dealing, and the only message that must be unique per session and index.
type Header struct {
	Dealer Index
	// Constant is the commitment to the polynomial's constant term.
	Constant   []byte
	BodyDigest Digest
	Signature  signature.Signature
}

// Transcode implements wire.Value.
func (h *Header) Transcode(c *wire.Codec) {
	wire.Uint(c, &h.Dealer)
	c.Bytes(&h.Constant, maxPointSize)
	c.Fixed(h.BodyDigest[:])
	c.Fixed(h.Signature[:])
}

// HasSameContent reports whether two headers are equal apart from their signatures.
func (h *Header) HasSameContent(other *Header) bool {
	return h.Dealer == other.Dealer && h.BodyDigest == other.BodyDigest && string(h.Constant) == string(other.Constant)
}

// ComputeHeaderDigest returns what the dealer signs.
func (s *Session) ComputeHeaderDigest(header *Header) Digest {
	return s.computeDigest("header", header.Dealer, header.Constant, header.BodyDigest[:])
}

// VerifyHeader checks the dealer's index and signature.
func (s *Session) VerifyHeader(header *Header) error {
	if !s.GetAllIndices().Contains(header.Dealer) {
		return fmt.Errorf("dealer index is %d, expected 1 to %d", header.Dealer, len(s.Members))
	}
	if !signature.Verify(s.GetDealer(header.Dealer).SigningKey, s.ComputeHeaderDigest(header), header.Signature) {
		return fmt.Errorf("the header of dealer %d has an invalid signature", header.Dealer)
	}
	return nil
}

// DecodingHints hold the coordinates that the encodings of commitments omit. They only make
// decoding faster, so they are optional, unsigned and never stored (journal/point-encoding.md).
type DecodingHints []byte

// Transcode implements wire.Value.
func (h *DecodingHints) Transcode(c *wire.Codec) {
	c.Bytes((*[]byte)(h), MaxCommitteeSize*group.HintSize)
}

// Dealing is one dealer's Feldman sharing.
type Dealing struct {
	Header Header
	// Body concatenates the other t-1 commitments, a proof of possession of the constant term, and n encrypted shares.
	// It stays opaque until ParseDealing, so that a malformed body can serve as evidence.
	Body []byte
	// The hints are not part of the encoding. A message may carry them beside it. They are those of the commitments, of
	// the proof of possession and of the header's signature.
	Hints                         DecodingHints
	PossessionHint, SignatureHint group.Hint
}

// Transcode implements wire.Value.
func (d *Dealing) Transcode(c *wire.Codec) {
	d.Header.Transcode(c)
	c.Bytes(&d.Body, MaxBodySize)
}

// ComputeBodyDigest returns the value of Header.BodyDigest for body.
func ComputeBodyDigest(body []byte) Digest { return ComputeDigest("body", body) }

// AuthenticateDealing checks that the dealer signed exactly this dealing. A failure is nobody's provable fault.
func (s *Session) AuthenticateDealing(dealing *Dealing) error {
	if err := dealing.checkBodyDigest(); err != nil {
		return err
	}
	return s.VerifyHeader(&dealing.Header)
}

func (d *Dealing) checkBodyDigest() error {
	if ComputeBodyDigest(d.Body) != d.Header.BodyDigest {
		return fmt.Errorf("the body of dealer %d does not match its header", d.Header.Dealer)
	}
	return nil
}

// ParsedDealing is a dealing with decoded points and scalars.
type ParsedDealing struct {
	*Dealing
	Commitments vss.Commitments
	Possession  []byte
	// Ciphertexts holds each member's encrypted share, by member index - 1.
	Ciphertexts []group.Scalar
	// validatedIn is the session in which the constant term and its proof have passed ValidateDealings, or nil.
	validatedIn *Session
}

// RestoreHints computes the hints of the dealing, which its source may have omitted or altered.
func (d *ParsedDealing) RestoreHints() { _, d.Hints = group.AppendHintedPoints(nil, d.Commitments) }

// ParseBody is ParseDealing for a body that must match its header.
func (s *Session) ParseBody(dealing *Dealing) (*ParsedDealing, error) {
	if err := dealing.checkBodyDigest(); err != nil {
		return nil, err
	}
	return s.ParseDealing(dealing)
}

// ParseDealing decodes a dealing. It checks no signature or proof.
func (s *Session) ParseDealing(dealing *Dealing) (*ParsedDealing, error) {
	pointSize := s.Group.GetPointSize()
	commitmentsEnd := (int(s.Threshold) - 1) * pointSize
	possessionEnd := commitmentsEnd + pointSize + group.ScalarSize
	if size := possessionEnd + len(s.Members)*group.ScalarSize; len(dealing.Body) != size ||
		len(dealing.Header.Constant) != pointSize {
		return nil, fmt.Errorf("the body has %d bytes and the constant term %d, expected %d and %d",
			len(dealing.Body), len(dealing.Header.Constant), size, pointSize)
	}
	encoded := append(append(make([]byte, 0, pointSize+commitmentsEnd), dealing.Header.Constant...),
		dealing.Body[:commitmentsEnd]...)
	commitments, err := vss.DecodeHintedCommitments(s.Group, encoded, dealing.Hints, int(s.Threshold))
	if err != nil {
		return nil, err
	}
	ciphertexts, err := group.DecodeScalars(s.Group, dealing.Body[possessionEnd:])
	if err != nil {
		return nil, fmt.Errorf("encrypted share %d: %w", len(ciphertexts)+1, err)
	}
	return &ParsedDealing{Dealing: dealing, Commitments: commitments, Ciphertexts: ciphertexts,
		Possession: dealing.Body[commitmentsEnd:possessionEnd]}, nil
}

// ValidateDealing parses an authenticated dealing and checks its constant term. An error proves a malformed dealing.
func (s *Session) ValidateDealing(dealing *Dealing) (*ParsedDealing, error) {
	parsed, err := s.ParseDealing(dealing)
	if err != nil {
		return nil, err
	}
	if err := s.verifyConstant(parsed); err != nil {
		return nil, err
	}
	return parsed, nil
}

// verifyConstant checks the proof of possession and, in a reshare, that the constant term is the dealer's public share.
func (s *Session) verifyConstant(dealing *ParsedDealing) error {
	header := &dealing.Header
	if !vss.VerifyPossession(s.Group, s.ComputePossessionLabel(header.Dealer), header.Constant, dealing.Possession) {
		return errors.New("the proof of possession of the constant term is invalid")
	}
	return s.checkResharedConstant(header.Dealer, dealing.Commitments[0])
}

// ComputePossessionLabel returns the label of a dealer's proof of possession.
func (s *Session) ComputePossessionLabel(dealer Index) []byte {
	label := s.computeDigest("possession", dealer)
	return label[:]
}

func (s *Session) checkResharedConstant(dealer Index, constant group.Point) error {
	return s.checkResharedConstants([]int{int(dealer)}, []group.Point{constant})
}

func (s *Session) checkResharedConstants(dealers []int, constants []group.Point) error {
	if !s.IsReshare() {
		return nil
	}
	for index, publicShare := range s.previousCommitments.EvaluateEach(s.Group, dealers) {
		if !constants[index].Equal(publicShare) {
			return fmt.Errorf("the constant term of dealer %d is not its public share of generation %d", dealers[index],
				s.Generation-1)
		}
	}
	return nil
}

// Dealer is an operator in its dealing role. It is immutable.
type Dealer struct {
	participant
	polynomial vss.Polynomial
	pads       []group.Scalar
}

// NewDealer derives the operator's polynomial from its dealing key and the session context.
// For a reshare, previousShare must be its share of the previous generation; otherwise it is ignored.
func (k *Keyring) NewDealer(session *Session, previousShare group.Scalar) (*Dealer, error) {
	self, err := k.newParticipant(session, session.GetDealers(), session.listDealerEncryptionCurves()...)
	if err != nil {
		return nil, err
	}
	dealer := &Dealer{participant: self, polynomial: group.NewScalars(session.Group, int(session.Threshold))}
	for degree, coefficient := range dealer.polynomial {
		deriveScalar(coefficient, "coefficient", &k.dealingKey, &session.Context, byte(self.Index), byte(degree))
	}
	if session.IsReshare() {
		if previousShare == nil {
			return nil, fmt.Errorf("session %s needs the share of generation %d", session.SessionID, session.Generation-1)
		}
		if err := session.checkResharedConstant(self.Index,
			session.Group.NewPoint().MultiplyBase(previousShare)); err != nil {
			return nil, err
		}
		dealer.polynomial[0] = previousShare
	}
	dealer.pads, err = self.derivePads(session.Members, true)
	return dealer, err
}

// CreateDealing returns the dealing, which is the same byte for byte on every call, after any restart.
func (d *Dealer) CreateDealing() *Dealing {
	s := d.Session
	pointSize := s.Group.GetPointSize()
	encoded, hints := group.AppendHintedPoints(make([]byte, 0, (len(d.polynomial)+1)*pointSize+
		(len(d.pads)+1)*group.ScalarSize), d.polynomial.Commit(s.Group))
	constant := encoded[:pointSize:pointSize]
	possession, possessionHint := vss.ProveHintedPossession(s.Group, s.ComputePossessionLabel(d.Index), d.polynomial[0],
		constant)
	body := append(encoded[pointSize:], possession...)
	for index, share := range d.polynomial.ListShares(s.Group, len(d.pads)) {
		body = share.Add(share, d.pads[index]).Append(body)
	}
	header := Header{Dealer: d.Index, Constant: constant, BodyDigest: ComputeBodyDigest(body)}
	dealing := &Dealing{Header: header, Body: body, Hints: hints, PossessionHint: possessionHint}
	dealing.Header.Signature, dealing.SignatureHint = d.keyring.signingKey.SignHinted(s.ComputeHeaderDigest(&header))
	return dealing
}
