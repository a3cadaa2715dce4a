package protocol

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CombinationClaim is the commitment of a member's CombinedPads, without an acknowledgement.
type CombinationClaim struct {
	Commitment []byte
	Hint       group.Hint
}

// Transcode implements wire.Value.
func (c *CombinationClaim) Transcode(codec *wire.Codec) {
	codec.Bytes(&c.Commitment, maxPointSize)
	codec.Fixed(c.Hint[:])
}

// GetClaim returns the commitment.
func (c *CombinedPads) GetClaim() CombinationClaim {
	return CombinationClaim{Commitment: c.commitment, Hint: c.hint}
}

// SelectCorrectClaims returns those of members whose shares of all combined dealings are valid. claims is indexed by
// member index - 1.
func (c *PadCombination) SelectCorrectClaims(members IndexSet, claims []CombinationClaim) (correct IndexSet) {
	var all []*Acknowledgement
	for member := range members.All() {
		claim := &claims[member-1]
		all = append(all, &Acknowledgement{Member: member,
			Basis: AcknowledgementBasis{Combined: c.Dealers, Commitment: claim.Commitment, CommitmentHint: claim.Hint}})
	}
	if c.checkCommitments(all) {
		return members
	}
	for index, acknowledgement := range all {
		if c.checkCommitments(all[index : index+1]) {
			correct.Add(acknowledgement.Member)
		}
	}
	return correct
}
