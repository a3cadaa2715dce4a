package protocol

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ExchangeProofSize is the size of an Ed25519 proof of possession: one point and one scalar.
const ExchangeProofSize = 32 + group.ScalarSize

// ExchangeProofs concatenates, in index order, each dealer's registered proof of possession of its exchange key.
//
// A complaint reveals the Diffie-Hellman secret of the accuser's and the dealer's exchange keys. Without the proof,
// one replica could sign a descriptor that pairs its own signing key with an honest operator's exchange key, deal
// an invalid share, and learn the pair key of two honest operators. Members verify a proof only before they complain.
type ExchangeProofs []byte

// Transcode implements wire.Value.
func (p *ExchangeProofs) Transcode(c *wire.Codec) {
	c.Bytes((*[]byte)(p), MaxCommitteeSize*ExchangeProofSize)
}

// AppendProof appends the proof of the next dealer, whose verified keys are given.
func (p ExchangeProofs) AppendProof(keys *EpochKeys) ExchangeProofs {
	return append(p, keys.Proofs[purposeExchange]...)
}

// verifyExchangeProof reports whether the holder of dealer's signing key has proved that it knows dealer's exchange
// secret.
func (s *Session) verifyExchangeProof(dealer Index, proofs ExchangeProofs) bool {
	if len(proofs) != len(s.Members)*ExchangeProofSize {
		return false
	}
	member := s.GetDealer(dealer)
	keys := EpochKeys{Epoch: member.Epoch}
	label := keys.computeProofLabel(s.ClusterID, member.SigningKey, purposeExchange)
	return vss.VerifyPossession(group.Ed25519Group, label, member.ExchangeKey, getElement(proofs, int(dealer)-1,
		ExchangeProofSize))
}
