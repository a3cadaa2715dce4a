package signing

import (
	"bytes"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// penaltyDuration is how long a delay, a fault or a reset affects the choice of signers.
	penaltyDuration = 10 * time.Minute
	// maxPenaltyCount limits the entries of one table, to about 3 MB.
	maxPenaltyCount = 16 << 10
	// A weight is the number of missing setups that is as bad, and counts twice: for the key and for the operator. So a
	// failure outweighs a replacement that has no setup, but a slow answer, which any load causes, does not.
	slowAnswerWeight = 1
	failureWeight    = 20
	// lateAnswerWeight replaces failureWeight if the answer follows the timeout.
	lateAnswerWeight = 5
)

// penaltyTable sums the weights of each subject's recent failures. A penalty orders holders, and never excludes one.
type penaltyTable[Subject comparable] struct {
	loop    eventloop.Loop
	entries *simplelru.LRU[Subject, penalty]
}

type penalty struct {
	count   int
	endTime time.Duration
}

// The subjects, besides a signing key.
type (
	// keyHolder is a holder of one generation of a key.
	keyHolder struct {
		sessionID  [16]byte
		signingKey signature.PublicKey
	}
	// signerPair holds two signing keys in ascending order.
	signerPair [2]signature.PublicKey
)

func newSignerPair(first, second signature.PublicKey) signerPair {
	if bytes.Compare(first[:], second[:]) > 0 {
		return signerPair{second, first}
	}
	return signerPair{first, second}
}

func newPenaltyTable[Subject comparable](loop eventloop.Loop) penaltyTable[Subject] {
	entries, _ := simplelru.NewLRU[Subject, penalty](maxPenaltyCount, nil) // NewLRU fails only for a size below 1.
	return penaltyTable[Subject]{loop, entries}
}

func (t penaltyTable[Subject]) getPenalty(subject Subject) int {
	if p, _ := t.entries.Peek(subject); t.loop.Now() < p.endTime {
		return p.count
	}
	return 0
}

func (t penaltyTable[Subject]) addPenalty(subject Subject, weight int) {
	t.entries.Add(subject, penalty{max(t.getPenalty(subject)+weight, 0), t.loop.Now() + penaltyDuration})
}

func (t penaltyTable[Subject]) clearPenalty(subject Subject) { t.entries.Remove(subject) }
