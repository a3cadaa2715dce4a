package state

import (
	"bytes"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// checkedKeyCount covers the open indices of the sessions that end within a second, at 1,000 keys a second.
const checkedKeyCount = 1 << 11

// checkedKeys passes verification digests from CheckCommand to the precomputation of the leader's proposal. It is
// direct-mapped by open index. Views share it until a Reload.
type checkedKeys [checkedKeyCount]atomic.Pointer[checkedKey]

type checkedKey struct {
	openIndex  uint64
	encodedKey []byte
	digest     protocol.Digest
}

func (c *checkedKeys) storeDigest(openIndex uint64, encodedKey []byte, digest protocol.Digest) {
	c[openIndex%checkedKeyCount].Store(&checkedKey{openIndex, encodedKey, digest})
}

// takeDigest removes and returns the digest that was stored with the same arguments.
func (c *checkedKeys) takeDigest(openIndex uint64, encodedKey []byte) (_ protocol.Digest, isKnown bool) {
	checked := c[openIndex%checkedKeyCount].Swap(nil)
	if checked == nil || checked.openIndex != openIndex || !bytes.Equal(checked.encodedKey, encodedKey) {
		return protocol.Digest{}, false
	}
	return checked.digest, true
}
