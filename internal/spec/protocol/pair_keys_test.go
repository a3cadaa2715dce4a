package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestPairKeyCacheIsCorrectAndBounded(t *testing.T) {
	g, cache := group.Ed25519Group, new(pairKeyCache)
	secrets := group.NewTranscript(g, "test").ComputeWeights(12)
	points, peers := group.MultiplyBaseEach(g, secrets), make([]Member, len(secrets))
	for index, point := range points {
		peers[index] = Member{Operator: OperatorID(index), ExchangeKey: point.Append(nil)}
	}
	requirePairKeys := func(peers []Member, expectedCacheSize int) {
		for _, peer := range peers {
			pairKey, err := cache.getPairKey(secrets[0], &peer)
			if err != nil || pairKey != derivePairKey(g.NewPoint().Multiply(secrets[peer.Operator], points[0])) {
				t.Fatalf("operator %d derives another pair key; error: %v", peer.Operator, err)
			}
		}
		if len(cache.keys) != expectedCacheSize {
			t.Fatalf("the cache has %d keys, expected %d", len(cache.keys), expectedCacheSize)
		}
	}
	requirePairKeys(peers[3:6], 3)
	requirePairKeys(peers[:10], 10)
	for key := [32]byte{}; len(cache.keys) < maxPairKeyCount; {
		binary.BigEndian.PutUint32(key[:], uint32(len(cache.keys)))
		cache.keys[key] = Secret{}
	}
	requirePairKeys(peers, maxPairKeyCount) // Each of the two new keys evicts one.
	for _, invalid := range [][]byte{nil, g.NewPoint().Append(nil)} {
		peers[7].ExchangeKey = invalid
		if _, err := cache.getPairKey(secrets[0], &peers[7]); !errors.Is(err, group.ErrInvalidPoint) ||
			!strings.Contains(err.Error(), "operator 7") {
			t.Fatalf("listPairKeys returned %v, expected ErrInvalidPoint for operator 7", err)
		}
	}
}

// The key counts are those of scenarios/large-pool.json before and during its last phase, at the rate that it requires.
func TestKnownIssueNewLargePoolComputesPairKeysInEachSession(t *testing.T) {
	const poolSize, committeeSize, earlierKeyCount, keyCount, maxCountPerSession = 3000, 31, 3134, 8333, 3
	g, cache, random := group.Ed25519Group, new(pairKeyCache), rand.New(rand.NewPCG(1, 1))
	secrets := group.NewTranscript(g, "test").ComputeWeights(poolSize)
	points := group.MultiplyBaseEach(g, secrets)
	// computeMeanCount runs one operator's share of the sessions, and returns the pair keys that each has computed.
	computeMeanCount := func(keyCount int) int {
		startCount, sessionCount := len(cache.keys), keyCount*committeeSize/poolSize
		for range sessionCount * (committeeSize - 1) {
			peer := &Member{ExchangeKey: points[random.IntN(poolSize)].Append(nil)}
			if _, err := cache.getPairKey(secrets[0], peer); err != nil {
				t.Fatal(err)
			}
		}
		return (len(cache.keys) - startCount) / sessionCount
	}
	knownissue.Bug{Name: "large-pool-overloads-one-machine"}.ExpectFailure(t, func() error {
		computeMeanCount(earlierKeyCount)
		if count := computeMeanCount(keyCount); count > maxCountPerSession {
			return fmt.Errorf("a member computes %d pair keys per session, expected at most %d", count, maxCountPerSession)
		}
		return nil
	})
}
