package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const maxPossessionProofSize = 128

// PossessionChallenge asks a member of a key's current committee to prove that it holds its share.
// A member that has not stored that share yet fetches it with an OutcomeQuery before it responds.
type PossessionChallenge struct {
	// Nonce is fresh for every check.
	Nonce protocol.Digest
	// SessionID is that of the session that produced the share.
	SessionID protocol.SessionID
	// PublicKey has the RFC 9591 encoding.
	PublicKey []byte
}

// Transcode implements wire.Value.
func (m *PossessionChallenge) Transcode(c *wire.Codec) {
	c.Fixed(m.Nonce[:])
	c.Fixed(m.SessionID[:])
	c.Bytes(&m.PublicKey, maxPublicKeySize)
}

// DeriveCheckNonce returns the Nonce of a challenge. The salt keeps it fresh for the referee, and clientNonce, which
// may be empty, for the client that has requested the check.
func DeriveCheckNonce(salt, clientNonce []byte) protocol.Digest {
	return protocol.ComputeDigest("possession-nonce", salt, clientNonce)
}

// PossessionProof responds to a PossessionChallenge. A member that cannot obtain its share sets only Nonce.
type PossessionProof struct {
	Nonce protocol.Digest
	// PublicShare is the wire encoding of the share times the base point.
	PublicShare []byte
	Proof       []byte
}

// Transcode implements wire.Value.
func (m *PossessionProof) Transcode(c *wire.Codec) {
	c.Fixed(m.Nonce[:])
	c.Bytes(&m.PublicShare, maxPublicKeySize)
	c.Bytes(&m.Proof, maxPossessionProofSize)
}

// RelayedChallenge is the leader's request that a follower challenge Members of a vault's current generation.
type RelayedChallenge struct {
	Nonce, VaultHash protocol.Digest
	Members          protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *RelayedChallenge) Transcode(c *wire.Codec) {
	c.Fixed(m.Nonce[:])
	c.Fixed(m.VaultHash[:])
	wire.Uint(c, &m.Members)
}

// RelayedProof carries a member's unverified response to a RelayedChallenge from the follower to the leader.
type RelayedProof struct {
	Member protocol.Index
	Proof  PossessionProof
}

// Transcode implements wire.Value.
func (m *RelayedProof) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Member)
	m.Proof.Transcode(c)
}

func (m *PossessionChallenge) computeLabel(member protocol.Index) []byte {
	label := protocol.ComputeDigest("share-possession", m.Nonce[:], m.SessionID[:], m.PublicKey, []byte{byte(member)})
	return label[:]
}

// CreateProof proves possession of the share of member.
func (m *PossessionChallenge) CreateProof(g group.Group, member protocol.Index, share group.Scalar) *PossessionProof {
	publicShare := g.NewPoint().MultiplyBase(share).Append(nil)
	return &PossessionProof{Nonce: m.Nonce, PublicShare: publicShare, Proof: vss.ProvePossession(g, m.computeLabel(member),
		share, publicShare)}
}

// VerifyProof reports whether proof shows possession of the share of member under the key's commitments.
func (m *PossessionChallenge) VerifyProof(
	g group.Group, commitments vss.Commitments, member protocol.Index, proof *PossessionProof,
) bool {
	publicShare, err := g.DecodePoint(proof.PublicShare)
	return err == nil && publicShare.Equal(commitments.Evaluate(g, int(member))) &&
		vss.VerifyPossession(g, m.computeLabel(member), proof.PublicShare, proof.Proof)
}
