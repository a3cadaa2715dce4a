package protocol

import (
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// maxPairKeyCount covers a pool of 16,000 operators during a rotation, in about 4 MB.
const maxPairKeyCount = 1 << 15

// pairKeyCache remembers pair keys by the peer's exchange key. When it is full, a new key replaces an arbitrary one:
// committees are uniformly random, so an eviction list would gain nothing.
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
	pairKey := derivePairKey(point.Multiply(secret, point))
	c.addPairKey([32]byte(peer.ExchangeKey), pairKey)
	return pairKey, nil
}

// addPairKey requires c.mutex.
func (c *pairKeyCache) addPairKey(exchangeKey [32]byte, pairKey Secret) {
	if c.keys == nil {
		c.keys = make(map[[32]byte]Secret)
	}
	if len(c.keys) >= maxPairKeyCount {
		for evicted := range c.keys { // The iteration starts at a random entry.
			delete(c.keys, evicted)
			break
		}
	}
	c.keys[exchangeKey] = pairKey
}
