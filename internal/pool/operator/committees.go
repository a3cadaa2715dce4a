package operator

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxCachedCommitteeCount limits the committees of ECDSA keys in memory, to 1 MB. Another one costs a lookup.
const maxCachedCommitteeCount = 1024

// committeeCache holds the members' signing keys of certified ECDSA keys, by computeGenerationID.
type committeeCache = simplelru.LRU[protocol.Digest, []signature.PublicKey]

func newCommitteeCache() *committeeCache {
	// NewLRU fails only for a size below 1.
	cache, _ := simplelru.NewLRU[protocol.Digest, []signature.PublicKey](maxCachedCommitteeCount, nil)
	return cache
}

// computeGenerationID includes the commitments, because a restored ledger can repeat a session ID.
func computeGenerationID(session protocol.SessionID, commitments []byte) protocol.Digest {
	return protocol.ComputeDigest("generation", session[:], commitments)
}

// rememberCommittee records the committee of a certified outcome, if that has issued an ECDSA key.
func (n *Node) rememberCommittee(outcome *protocol.Outcome) {
	if outcome.Record == nil || outcome.Descriptor.Scheme != protocol.SchemeECDSA {
		return
	}
	committee := make([]signature.PublicKey, len(outcome.Descriptor.Members))
	for offset, member := range outcome.Descriptor.Members {
		committee[offset] = member.SigningKey
	}
	if slices.Contains(committee, n.signingKey) {
		n.committees.Add(computeGenerationID(outcome.Descriptor.SessionID, outcome.Record.Commitments), committee)
		n.signer.AddECDSACommittee(committee)
	}
}

// findCommittee implements signing.SignerConfig.FindCommittee. It asks one replica, and a majority if that one lacks
// the generation.
func (n *Node) findCommittee(session *protocol.SigningSession, done func([]signature.PublicKey)) {
	id := computeGenerationID(session.SessionID, session.Commitments)
	var askReplicas func(requiredCounts ...int)
	askReplicas = func(requiredCounts ...int) {
		if committee, isCached := n.committees.Get(id); isCached || len(requiredCounts) == 0 {
			done(committee)
			return
		}
		l := &lookup{publicKey: session.PublicKey, requiredCount: requiredCounts[0]}
		l.done = func() {
			if l.outcome != nil {
				n.rememberCommittee(l.outcome.GetOutcome())
			}
			askReplicas(requiredCounts[1:]...)
		}
		n.startLookup(l)
	}
	askReplicas(1, record.CertificationQuorum)
}
