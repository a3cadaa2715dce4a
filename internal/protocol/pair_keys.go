package protocol

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// maxPairKeyCount covers every peer in a pool of several thousand operators.
const maxPairKeyCount = 8192

// pairKeyCache remembers pair keys by the peer's exchange key. It is emptied when it is full: an
// eviction list would cost more in cache misses and garbage collection than recomputing does.
type pairKeyCache struct {
	mutex sync.Mutex
	keys  map[[32]byte]Secret
}

func hashPairKey(publicEncoding []byte) Secret {
	return Secret(ComputeDigest("pair-key", publicEncoding))
}

func derivePairKey(sharedSecret group.Point) Secret {
	return hashPairKey(sharedSecret.AppendPublic(nil))
}

func decodeExchangeKey(member *Member) (group.Point, error) {
	point, err := group.Ed25519Group.DecodePoint(member.ExchangeKey)
	if err != nil {
		return nil, newExchangeKeyError(member, err)
	}
	return point, nil
}

func newExchangeKeyError(member *Member, cause error) error {
	return fmt.Errorf("exchange key of operator %d: %w", member.Operator, cause)
}

// listPairKeys returns the key that the holder of secret shares with each peer. It computes the missing ones in one batch.
func (c *pairKeyCache) listPairKeys(secret group.Scalar, peers []Member) ([]Secret, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g, pairKeys := group.Ed25519Group, make([]Secret, len(peers))
	var missing []int
	var encoded []byte
	for position := range peers {
		peer := &peers[position]
		if len(peer.ExchangeKey) != g.GetPointSize() {
			return nil, newExchangeKeyError(peer, fmt.Errorf("%w: length is %d bytes, expected %d", group.ErrInvalidPoint, len(peer.ExchangeKey), g.GetPointSize()))
		}
		var found bool
		if pairKeys[position], found = c.keys[[32]byte(peer.ExchangeKey)]; !found {
			missing, encoded = append(missing, position), append(encoded, peer.ExchangeKey...)
		}
	}
	if len(missing) == 0 {
		return pairKeys, nil
	}
	points, err := g.DecodePoints(encoded)
	if err != nil {
		return nil, newExchangeKeyError(&peers[missing[len(points)]], err)
	}
	encoded = g.AppendPublicPoints(encoded[:0], g.MultiplyEach(slices.Repeat([]group.Scalar{secret}, len(points)), points))
	if c.keys == nil || len(c.keys)+len(missing) > maxPairKeyCount {
		c.keys = make(map[[32]byte]Secret)
	}
	for number, position := range missing {
		pairKeys[position] = hashPairKey(getElement(encoded, number, g.GetPointSize()))
		c.keys[[32]byte(peers[position].ExchangeKey)] = pairKeys[position]
	}
	return pairKeys, nil
}
