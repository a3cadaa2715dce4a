package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CertificateBasis lets a replica check every single share behind a unanimous certificate.
// The key record does not store it. See journal/endorsement-basis.md.
type CertificateBasis struct {
	// Dealings are those of the certificate's headers, in the same order.
	Dealings []Dealing
	// Signatures holds each member's result of SignEndorsementBasis, by member index - 1.
	Signatures []signature.Signature
}

// Transcode implements wire.Value. It omits the dealings' hints.
func (b *CertificateBasis) Transcode(c *wire.Codec) {
	wire.List(c, &b.Dealings, MaxCommitteeSize)
	wire.ListFunc(c, &b.Signatures, MaxCommitteeSize, func(signed *signature.Signature, c *wire.Codec) {
		c.Fixed(signed[:])
	})
}

// TranscodeHinted transcodes the basis with its dealings' hints.
func (b *CertificateBasis) TranscodeHinted(c *wire.Codec) {
	b.Transcode(c)
	for index := range b.Dealings {
		b.Dealings[index].Hints.Transcode(c)
	}
}

// IsEmpty reports whether the basis has neither a dealing nor a signature.
func (b *CertificateBasis) IsEmpty() bool { return len(b.Dealings)+len(b.Signatures) == 0 }

var errCertificateBasis = errors.New("the basis of an endorsement has an invalid signature, or covers an invalid share")

func (s *Session) computeEndorsementBasisDigest(member Index, combination *PadCombination) Digest {
	return s.computeDigest("endorsement-basis", member, combination.seed[:], combination.commitments[member-1])
}

// SignEndorsementBasis signs this member's combination of its pads with the dealers of a transcript that has passed
// EndorseTranscript.
func (r *Receiver) SignEndorsementBasis(transcript *Transcript) signature.Signature {
	s := r.Session
	var headerDigests HeaderDigests
	for index := range transcript.Headers {
		header := &transcript.Headers[index]
		headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
	}
	combination := r.CombinePads(transcript.GetQualified(), &headerDigests)
	return r.keyring.signingKey.Sign(s.computeEndorsementBasisDigest(r.Index, combination))
}

// verifyCertificateBasis checks that the dealing of each header holds a valid share for each member. The certificate
// must have passed ValidateTranscript.
func (s *Session) verifyCertificateBasis(certificate *Certificate, basis *CertificateBasis) error {
	if len(basis.Dealings) != len(certificate.Headers) || len(basis.Signatures) != len(s.Members) {
		return fmt.Errorf("the certificate's basis has %d dealings and %d signatures, expected %d and %d",
			len(basis.Dealings), len(basis.Signatures), len(certificate.Headers), len(s.Members))
	}
	dealings := make([]*ParsedDealing, len(basis.Dealings))
	for index := range dealings {
		dealing, header := &basis.Dealings[index], &certificate.Headers[index]
		if !dealing.Header.HasSameContent(header) {
			return fmt.Errorf("the certificate's basis has another header for dealer %d", header.Dealer)
		}
		var err error
		if dealings[index], err = s.ParseBody(dealing); err != nil {
			return err
		}
	}
	combination := s.CombinePads(dealings, nil)
	var batch signature.Batch
	for member := range s.GetAllIndices().All() {
		batch.Add(s.GetMember(member).SigningKey, s.computeEndorsementBasisDigest(member, combination),
			basis.Signatures[member-1])
	}
	if !batch.Verify() {
		return errCertificateBasis
	}
	return nil
}
