package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Transcript is the sum of the qualified dealings. In a reshare, each has its Lagrange weight.
type Transcript struct {
	// Headers are those of the qualified dealers, in ascending index order.
	Headers []Header
	// Commitments concatenates the t joint commitments.
	Commitments []byte
	// Ciphertexts concatenates the n joint encrypted shares.
	Ciphertexts []byte
	// Hints are not part of the encoding. A message may carry them beside it.
	Hints DecodingHints
}

// Transcode implements wire.Value.
func (t *Transcript) Transcode(c *wire.Codec) {
	wire.List(c, &t.Headers, MaxCommitteeSize)
	c.Bytes(&t.Commitments, MaxCommitteeSize*maxPointSize)
	c.Bytes(&t.Ciphertexts, MaxCommitteeSize*group.ScalarSize)
}

// GetQualified returns the indices of the qualified dealers.
func (t *Transcript) GetQualified() IndexSet { return collectDealers(t.Headers) }

func collectDealers(headers []Header) (dealers IndexSet) {
	for index := range headers {
		dealers.Add(headers[index].Dealer)
	}
	return dealers
}

// validateHeaderOrder checks that headers have valid, strictly ascending indices.
func (s *Session) validateHeaderOrder(headers []Header) error {
	var previous Index
	for index := range headers {
		dealer := headers[index].Dealer
		if dealer <= previous || int(dealer) > len(s.Members) {
			return fmt.Errorf("dealer index %d is out of range or not in ascending order", dealer)
		}
		previous = dealer
	}
	return nil
}

// ValidateTranscript checks the indices and sizes of a transcript.
func (s *Session) ValidateTranscript(transcript *Transcript) error {
	switch {
	case len(transcript.Headers) < int(s.Threshold):
		return fmt.Errorf("%d qualified dealers, expected at least %d", len(transcript.Headers), s.Threshold)
	case len(transcript.Commitments) != int(s.Threshold)*s.Group.GetPointSize():
		return fmt.Errorf("the joint commitments have %d bytes, expected %d points", len(transcript.Commitments), s.Threshold)
	case len(transcript.Ciphertexts) != len(s.Members)*group.ScalarSize:
		return fmt.Errorf("the joint ciphertexts have %d bytes, expected %d scalars", len(transcript.Ciphertexts),
			len(s.Members))
	}
	return s.validateHeaderOrder(transcript.Headers)
}

// dealerWeights holds the weights of the qualified dealers in index order. Nil means that every weight is 1.
type dealerWeights []group.Scalar

func (s *Session) computeWeights(qualified IndexSet) dealerWeights {
	if !s.IsReshare() {
		return nil
	}
	return vss.ComputeLagrangeWeights(s.Group, qualified.ListIndices())
}

func (w dealerWeights) combinePoints(g group.Group, points []group.Point) group.Point {
	if w != nil {
		return g.MultiplyMany(w, points)
	}
	sum := g.NewPoint()
	for _, point := range points {
		sum.Add(sum, point)
	}
	return sum
}

func (w dealerWeights) combineScalars(g group.Group, scalars []group.Scalar) group.Scalar {
	sum, product := g.NewScalar(), g.NewScalar()
	for index, scalar := range scalars {
		if w != nil {
			scalar = product.Multiply(scalar, w[index])
		}
		sum.Add(sum, scalar)
	}
	return sum
}

func listCommitments(dealings []*ParsedDealing) [][]group.Point {
	rows := make([][]group.Point, len(dealings))
	for index, dealing := range dealings {
		rows[index] = dealing.Commitments
	}
	return rows
}

// combineCommitments returns the sum of the commitments of the dealings of qualified, under the weights of
// computeWeights.
func (s *Session) combineCommitments(qualified IndexSet, dealings []*ParsedDealing) vss.Commitments {
	if s.IsReshare() {
		return vss.InterpolateRows(s.Group, qualified.ListIndices(), listCommitments(dealings))
	}
	return group.CombineRows(s.Group, slices.Repeat([]uint64{1}, len(dealings)), listCommitments(dealings))
}

// combineCiphertexts returns the weighted sum of the dealings' encrypted shares, by member index - 1.
func (w dealerWeights) combineCiphertexts(s *Session, dealings []*ParsedDealing) []group.Scalar {
	sums, product := group.NewScalars(s.Group, len(s.Members)), s.Group.NewScalar()
	for index, dealing := range dealings {
		for member, ciphertext := range dealing.Ciphertexts {
			if w != nil {
				ciphertext = product.Multiply(ciphertext, w[index])
			}
			sums[member].Add(sums[member], ciphertext)
		}
	}
	return sums
}

// CombineDealings sums one or more dealings, which must have valid indices in ascending order.
func (s *Session) CombineDealings(dealings []*ParsedDealing) Transcript {
	transcript := Transcript{Headers: make([]Header, len(dealings))}
	for index, dealing := range dealings {
		transcript.Headers[index] = dealing.Header
	}
	qualified := transcript.GetQualified()
	transcript.Commitments, transcript.Hints = group.AppendHintedPoints(nil, s.combineCommitments(qualified, dealings))
	transcript.Ciphertexts = make([]byte, 0, len(s.Members)*group.ScalarSize)
	for _, sum := range s.computeWeights(qualified).combineCiphertexts(s, dealings) {
		transcript.Ciphertexts = sum.Append(transcript.Ciphertexts)
	}
	return transcript
}

// AggregatePossession merges the dealings' proofs of possession into one proof of half their size.
func (s *Session) AggregatePossession(dealings []*ParsedDealing) ([]byte, error) {
	var labels, constants, proofs [][]byte
	for _, dealing := range dealings {
		labels = append(labels, s.ComputePossessionLabel(dealing.Header.Dealer))
		constants = append(constants, dealing.Header.Constant)
		proofs = append(proofs, dealing.Possession)
	}
	return vss.AggregatePossession(s.Group, labels, constants, proofs)
}

// concatenateHeaderDigests returns the digests of headers as one digest field.
func (s *Session) concatenateHeaderDigests(headers []Header) []byte {
	digests := make([]byte, 0, len(headers)*len(Digest{}))
	for index := range headers {
		digest := s.ComputeHeaderDigest(&headers[index])
		digests = append(digests, digest[:]...)
	}
	return digests
}

func (s *Session) computeJointDigest(transcript *Transcript) Digest {
	return ComputeDigest("joint", s.Context[:], s.concatenateHeaderDigests(transcript.Headers), transcript.Commitments,
		transcript.Ciphertexts)
}

// ListEndorsementDigests returns what each member signs in a unanimous session, by member index - 1. The transcript
// must have passed ValidateTranscript.
func (s *Session) ListEndorsementDigests(transcript *Transcript) []Digest {
	digests := make([]Digest, 0, len(s.Members))
	if s.Version.endorsesJointDigest() {
		jointDigest := s.computeJointDigest(transcript)
		for member := range s.GetAllIndices().All() {
			digests = append(digests, s.computeDigest("endorsement", member, jointDigest[:]))
		}
		return digests
	}
	var headerDigests HeaderDigests
	for index := range transcript.Headers {
		header := &transcript.Headers[index]
		headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
	}
	for member := range s.GetAllIndices().All() {
		digests = append(digests, s.ComputeAcknowledgementDigest(member, transcript.GetQualified(), &headerDigests))
	}
	return digests
}

// Certificate is a transcript with the proofs that qualify its dealers.
type Certificate struct {
	Transcript
	// Possession is the aggregate of the qualified dealers' proofs of possession.
	Possession []byte
	// Endorsements holds the signatures of ListEndorsementDigests. It is empty after a dispute.
	Endorsements []signature.Signature
}

// Transcode implements wire.Value.
func (r *Certificate) Transcode(c *wire.Codec) {
	r.Transcript.Transcode(c)
	c.Bytes(&r.Possession, MaxCommitteeSize*maxPointSize+group.ScalarSize)
	wire.ListFunc(c, &r.Endorsements, MaxCommitteeSize, func(endorsement *signature.Signature, c *wire.Codec) {
		c.Fixed(endorsement[:])
	})
}

// VerifyUnanimousCertificate checks the certificate of a record without a dispute.
func (s *Session) VerifyUnanimousCertificate(certificate *Certificate) error {
	if err := s.verifyDealers(certificate); err != nil {
		return err
	}
	if len(certificate.Endorsements) != len(s.Members) || !s.IsReshare() && len(certificate.Headers) != len(s.Members) {
		return fmt.Errorf("%d endorsements and %d dealers, expected all %d members", len(certificate.Endorsements),
			len(certificate.Headers), len(s.Members))
	}
	var batch signature.Batch
	for index := range certificate.Headers {
		header := &certificate.Headers[index]
		batch.Add(s.GetDealer(header.Dealer).SigningKey, s.ComputeHeaderDigest(header), header.Signature)
	}
	for index, digest := range s.ListEndorsementDigests(&certificate.Transcript) {
		batch.Add(s.Members[index].SigningKey, digest, certificate.Endorsements[index])
	}
	if !batch.Verify() {
		return errors.New("a header or an endorsement has an invalid signature")
	}
	return nil
}

// verifyDealers checks the proofs of possession and the joint constant term, but not the headers' signatures.
func (s *Session) verifyDealers(certificate *Certificate) error {
	if err := s.ValidateTranscript(&certificate.Transcript); err != nil {
		return err
	}
	var labels, encodedConstants [][]byte
	for index := range certificate.Headers {
		header := &certificate.Headers[index]
		labels = append(labels, s.ComputePossessionLabel(header.Dealer))
		encodedConstants = append(encodedConstants, header.Constant)
	}
	constants, isValid := vss.VerifyHintedPossession(s.Group, labels, encodedConstants, certificate.Possession, nil)
	if !isValid {
		return errors.New("the aggregate proof of possession is invalid")
	}
	jointConstant, err := s.decodeConstant(&certificate.Transcript)
	if err != nil {
		return err
	}
	if err := s.checkResharedConstants(certificate.GetQualified().ListIndices(), constants); err != nil {
		return err
	}
	if !jointConstant.Equal(s.computeWeights(certificate.GetQualified()).combinePoints(s.Group, constants)) {
		return errors.New("the joint constant term is not the sum of the dealers' constant terms")
	}
	return nil
}

func (s *Session) decodeConstant(transcript *Transcript) (group.Point, error) {
	encoded, hint := transcript.Commitments, group.GetHint(transcript.Hints, 0)
	constant, err := group.DecodeHintedPoint(s.Group, encoded[:min(len(encoded), s.Group.GetPointSize())], hint[:])
	if err != nil {
		return nil, fmt.Errorf("joint constant term: %w", err)
	}
	return constant, nil
}
