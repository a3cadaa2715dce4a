package protocol

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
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
