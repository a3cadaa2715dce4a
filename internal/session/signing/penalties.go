package signing

import (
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
)

// penaltyTable counts the recent failures of each subject. A penalty orders holders, and never excludes one.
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
	signerPair struct{ sender, receiver signature.PublicKey }
)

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

func (t penaltyTable[Subject]) addPenalty(subject Subject) {
	t.entries.Add(subject, penalty{t.getPenalty(subject) + 1, t.loop.Now() + penaltyDuration})
}

func (t penaltyTable[Subject]) clearPenalty(subject Subject) { t.entries.Remove(subject) }
