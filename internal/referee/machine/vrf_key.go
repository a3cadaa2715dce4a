package machine

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// GetVRFKey returns the VRF key of the session that opened at openIndex or, for the ledger's size, of the next one.
// A replica that lacks the key gets its signing key, whose proofs every verifier refuses.
func (c *Context) GetVRFKey(openIndex uint64) *signature.PrivateKey {
	return cmp.Or(c.VRFKeys.FindKey(c.GetView().GetAuthorityAt(openIndex)), c.SigningKey)
}
