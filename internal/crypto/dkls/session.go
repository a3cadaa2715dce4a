package dkls

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxCommitteeSize limits a committee, and so the signers of an attempt.
const MaxCommitteeSize = 64

// Context is what all attempts of one run have in common. Every message of a member binds it.
type Context struct {
	ClusterID [16]byte
	// SessionID is that of the session that issued the key's generation, and Commitments equals its record's.
	SessionID           [16]byte
	Commitments         []byte
	AuthorizationDigest Digest
	// MessageDigest is signed by the key plus Tweak times the generator.
	MessageDigest Digest
	Tweak         [scalarSize]byte
	// Committee has the signing key of each member, from index 1.
	Committee   []signature.PublicKey
	Coordinator signature.PublicKey
	RunID       [16]byte
}

// Transcode implements wire.Value.
func (x *Context) Transcode(c *wire.Codec) {
	c.Fixed(x.ClusterID[:])
	c.Fixed(x.SessionID[:])
	c.Bytes(&x.Commitments, MaxCommitteeSize*pointSize)
	c.Fixed(x.AuthorizationDigest[:])
	c.Fixed(x.MessageDigest[:])
	c.Fixed(x.Tweak[:])
	wire.ListFunc(c, &x.Committee, MaxCommitteeSize, func(key *signature.PublicKey, c *wire.Codec) { c.Fixed(key[:]) })
	c.Fixed(x.Coordinator[:])
	c.Fixed(x.RunID[:])
}

// Session is a decoded Context. It is immutable and safe for concurrent use.
type Session struct {
	*Context
	// Threshold is the number of signers of an attempt.
	Threshold     int
	contextDigest Digest
	commitments   vss.Commitments
	tweakedKey    group.Point
	// listPublicShares returns F(i) at offset i-1.
	listPublicShares func() []group.Point
}

// NewSession decodes context, which the caller must not modify afterwards.
func NewSession(context *Context) (s *Session, err error) {
	s = &Session{Context: context, Threshold: len(context.Commitments) / pointSize,
		contextDigest: computeDigest("context", wire.Encode(context))}
	if size := len(context.Committee); s.Threshold < 2 || s.Threshold > size || size > MaxCommitteeSize {
		return nil, fmt.Errorf("the context has %d commitments and %d members, expected 2 ≤ commitments ≤ members ≤ %d",
			s.Threshold, size, MaxCommitteeSize)
	}
	for offset, key := range context.Committee {
		if slices.Contains(context.Committee[:offset], key) {
			return nil, fmt.Errorf("the committee lists signing key %s twice", key)
		}
	}
	if s.commitments, err = vss.DecodeCommitments(curve, context.Commitments, s.Threshold); err != nil {
		return nil, err
	}
	if s.tweakedKey, err = applyTweak(s.commitments[0], context.Tweak); err != nil {
		return nil, err
	}
	s.listPublicShares = sync.OnceValue(func() []group.Point {
		return s.commitments.ListPublicShares(curve, len(context.Committee))
	})
	return s, nil
}

// computeCommitment returns the commitment of the member with index to an opening: a salt and its nonce point.
func (s *Session) computeCommitment(index uint8, opening []byte) Digest {
	return computeDigest("commitment", s.contextDigest[:], []byte{index}, opening)
}

// Join is a member's commitment to a nonce. It serves one attempt.
type Join struct {
	Index      uint8
	Commitment Digest
}

// Transcode implements wire.Value.
func (j *Join) Transcode(c *wire.Codec) {
	wire.Uint(c, &j.Index)
	c.Fixed(j.Commitment[:])
}

// Attempt lists the joins of exactly a threshold of members, by ascending index. A signer's position in that list is
// its offset.
type Attempt struct {
	Joins []Join
}

// Transcode implements wire.Value.
func (a *Attempt) Transcode(c *wire.Codec) { wire.List(c, &a.Joins, MaxCommitteeSize) }

// FindOffset returns the offset of the signer with index, or -1.
func (a *Attempt) FindOffset(index uint8) int {
	return slices.IndexFunc(a.Joins, func(join Join) bool { return join.Index == index })
}

// BoundAttempt is a valid Attempt of a Session. It is immutable and safe for concurrent use.
type BoundAttempt struct {
	*Session
	*Attempt
	id Digest
}

// BindAttempt validates attempt, which the caller must not modify afterwards.
func (s *Session) BindAttempt(attempt *Attempt) (*BoundAttempt, error) {
	if len(attempt.Joins) != s.Threshold {
		return nil, fmt.Errorf("the attempt has %d signers, expected %d", len(attempt.Joins), s.Threshold)
	}
	var previous uint8
	for _, join := range attempt.Joins {
		if join.Index <= previous || int(join.Index) > len(s.Committee) {
			return nil, fmt.Errorf("signer %d follows %d, expected ascending indices from 1 to %d", join.Index, previous,
				len(s.Committee))
		}
		previous = join.Index
	}
	return &BoundAttempt{s, attempt, computeDigest("attempt", s.contextDigest[:], wire.Encode(attempt))}, nil
}

// GetSigningKey returns that of the signer at offset.
func (a *BoundAttempt) GetSigningKey(offset int) signature.PublicKey {
	return a.Committee[a.Joins[offset].Index-1]
}

func (a *BoundAttempt) getPublicShare(offset int) group.Point {
	return a.listPublicShares()[a.Joins[offset].Index-1]
}

// computeLagrangeWeights returns λ by offset.
func (a *BoundAttempt) computeLagrangeWeights() []group.Scalar {
	indices := make([]int, len(a.Joins))
	for offset, join := range a.Joins {
		indices[offset] = int(join.Index)
	}
	return vss.ComputeLagrangeWeights(curve, indices)
}
