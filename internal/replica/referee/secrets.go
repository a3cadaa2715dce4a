package referee

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// getVRFKey returns the VRF key of the session that opened at openIndex or, for the ledger's size, of the next one.
// A replica that lacks the key gets its signing key, whose proofs every verifier refuses.
func (n *Node) getVRFKey(openIndex uint64) *signature.PrivateKey {
	return cmp.Or(n.vrfKeys.FindKey(n.GetView().GetAuthorityAt(openIndex)), n.options.Keys.SigningKey)
}

// computeVaultHash returns the name of owner's vault in the ledger.
func (n *Node) computeVaultHash(owner log.Owner) protocol.Digest {
	hash, _ := n.GetView().ComputeVaultHash(owner) // The caller's read of that vault fails in the same way.
	return hash
}
