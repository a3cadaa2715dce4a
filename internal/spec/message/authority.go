package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// maxAuthorityChangeCount follows from the size of the smallest signed change.
const maxAuthorityChangeCount = protocol.MaxAuthorityChainSize / 128

// AuthorityChanges holds every authority change as an encoded record.SignedAction. The receiver verifies them.
type AuthorityChanges struct {
	Changes [][]byte
}

// Transcode implements wire.Value.
func (a *AuthorityChanges) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &a.Changes, maxAuthorityChangeCount, func(change *[]byte, c *wire.Codec) {
		c.Bytes(change, protocol.MaxAuthorityChainSize)
	})
}
