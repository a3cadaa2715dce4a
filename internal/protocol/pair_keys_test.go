package protocol

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

func TestPairKeyCacheIsCorrectAndBounded(t *testing.T) {
	g, cache := group.Ed25519Group, new(pairKeyCache)
	secrets := group.NewTranscript(g, "test").ComputeWeights(12)
	points, peers := g.MultiplyBaseEach(secrets), make([]Member, len(secrets))
	for position, point := range points {
		peers[position] = Member{Operator: OperatorID(position), ExchangeKey: point.Append(nil)}
	}
	requirePairKeys := func(peers []Member, expectedCacheSize int) {
		pairKeys, err := cache.listPairKeys(secrets[0], peers)
		if err != nil || len(cache.keys) != expectedCacheSize {
			t.Fatalf("the cache has %d keys, expected %d; error: %v", len(cache.keys), expectedCacheSize, err)
		}
		for position, peer := range peers {
			if pairKeys[position] != derivePairKey(g.NewPoint().Multiply(secrets[peer.Operator], points[0])) {
				t.Fatalf("operator %d derives another pair key", peer.Operator)
			}
		}
	}
	requirePairKeys(peers[3:6], 3)
	requirePairKeys(peers[:10], 10)
	for key := [32]byte{}; len(cache.keys) < maxPairKeyCount; {
		binary.BigEndian.PutUint32(key[:], uint32(len(cache.keys)))
		cache.keys[key] = Secret{}
	}
	requirePairKeys(peers, 2)
	for _, invalid := range [][]byte{nil, g.NewPoint().Append(nil)} {
		peers[7].ExchangeKey = invalid
		if _, err := cache.listPairKeys(secrets[0], peers[2:]); !errors.Is(err, group.ErrInvalidPoint) || !strings.Contains(err.Error(), "operator 7") {
			t.Fatalf("listPairKeys returned %v, expected ErrInvalidPoint for operator 7", err)
		}
	}
}
