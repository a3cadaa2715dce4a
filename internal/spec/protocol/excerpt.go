package protocol

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Excerpt is the part of a transcript that determines one member's share and the key's offset.
type Excerpt struct {
	Qualified IndexSet
	// HeaderDigests is that of the OffsetInput.
	HeaderDigests []byte
	// Commitments concatenates the joint commitments, and Ciphertext is the member's joint encrypted share.
	Commitments, Ciphertext []byte
}

// Transcode implements wire.Value.
func (e *Excerpt) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.Qualified)
	c.Bytes(&e.HeaderDigests, MaxCommitteeSize*len(Digest{}))
	c.Bytes(&e.Commitments, MaxCommitteeSize*maxPointSize)
	c.Bytes(&e.Ciphertext, group.ScalarSize)
}

// ListExcerpts returns the excerpt of each member, in index order. It requires a validated transcript.
func (s *Session) ListExcerpts(transcript *Transcript) []Excerpt {
	common := Excerpt{Qualified: transcript.GetQualified(), HeaderDigests: s.concatenateHeaderDigests(transcript.Headers),
		Commitments: transcript.Commitments}
	excerpts := slices.Repeat([]Excerpt{common}, len(s.Members))
	for index := range excerpts {
		excerpts[index].Ciphertext = getElement(transcript.Ciphertexts, index, group.ScalarSize)
	}
	return excerpts
}

// DeriveJointShare returns the member's checked share of excerpt and the joint constant term, without the offset.
func (r *Receiver) DeriveJointShare(excerpt *Excerpt) (share group.Scalar, constant []byte, err error) {
	s, dealers := r.Session, excerpt.Qualified
	if dealers&^s.GetAllIndices() != 0 || dealers.Count() < int(s.Threshold) ||
		len(excerpt.Commitments) != int(s.Threshold)*s.Group.GetPointSize() {
		return nil, nil, fmt.Errorf("an excerpt has dealers %v and %d bytes of commitments, which is invalid for %d of %d",
			dealers.ListIndices(), len(excerpt.Commitments), s.Threshold, len(s.Members))
	}
	if share, err = s.Group.DecodeScalar(excerpt.Ciphertext); err != nil {
		return nil, nil, err
	}
	share.Subtract(share, r.combinePads(dealers, s.computeWeights(dealers)))
	if err := r.checkShare(&Transcript{Commitments: excerpt.Commitments}, share); err != nil {
		return nil, nil, err
	}
	return share, excerpt.Commitments[:s.Group.GetPointSize()], nil
}
