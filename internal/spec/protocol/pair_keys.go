package protocol

import (
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// maxPairKeyCount covers every peer in a pool of several thousand operators.
const maxPairKeyCount = 8192

// pairKeyCache remembers pair keys by the peer's exchange key. It is emptied when it is full: an
// eviction list would cost more in cache misses and garbage collection than recomputing does.
type pairKeyCache struct {
	mutex sync.Mutex
	keys  map[[32]byte]Secret
}

func derivePairKey(sharedSecret group.Point) Secret {
	return Secret(ComputeDigest("pair-key", sharedSecret.AppendPublic(nil)))
}

func decodeExchangeKey(member *Member) (group.Point, error) {
	point, err := group.Ed25519Group.DecodePoint(member.ExchangeKey)
	if err != nil {
		return nil, fmt.Errorf("exchange key of operator %d: %w", member.Operator, err)
	}
	return point, nil
}

// getPairKey returns the key that the holder of secret shares with peer.
func (c *pairKeyCache) getPairKey(secret group.Scalar, peer *Member) (Secret, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(peer.ExchangeKey) == group.Ed25519Group.GetPointSize() {
		if pairKey, found := c.keys[[32]byte(peer.ExchangeKey)]; found {
			return pairKey, nil
		}
	}
	point, err := decodeExchangeKey(peer)
	if err != nil {
		return Secret{}, err
	}
	if c.keys == nil || len(c.keys) >= maxPairKeyCount {
		c.keys = make(map[[32]byte]Secret)
	}
	pairKey := derivePairKey(point.Multiply(secret, point))
	c.keys[[32]byte(peer.ExchangeKey)] = pairKey
	return pairKey, nil
}
