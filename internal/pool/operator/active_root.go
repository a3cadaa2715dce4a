package operator

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// activeRoot names the chain of the last link that a recovery key has signed for a tenant. Nobody signs link 0, so
// replicas can have a new host sign its replacement in a false chain. That link then ends the signing in the real one.
type activeRoot struct {
	// spendingKey is that of link 0.
	spendingKey protocol.SpendingKey
	// restartTerm is the retention's. After a last resort, a tenant may start another chain with its recovery key.
	restartTerm uint64
}

func (r *activeRoot) Transcode(c *wire.Codec) {
	r.spendingKey.Transcode(c)
	wire.Uint(c, &r.restartTerm)
}

func buildActiveRootKey(root *protocol.ChainRoot) string {
	return fmt.Sprintf("ActiveRoot/%x/%s", root.RecoveryKey, root.Tenant)
}

func (n *Node) storeActiveRoot(root *protocol.ChainRoot) error {
	n.writeRow(buildLinkRootKey(root.ComputeDigest(n.options.Genesis.ClusterID)), root)
	n.writeRow(buildActiveRootKey(root), &activeRoot{root.SpendingKey, n.retention.restartTerm})
	return n.failure
}

func (n *Node) checkActiveRoot(root *protocol.ChainRoot) error {
	var active activeRoot
	exists, err := n.readRow(buildActiveRootKey(root), &active)
	if err != nil {
		n.stopOnError(err)
	}
	if err != nil || !exists || active.restartTerm != n.retention.restartTerm ||
		bytes.Equal(active.spendingKey, root.SpendingKey) {
		return err
	}
	return fmt.Errorf("the recovery key of tenant %q has signed a later link in the chain whose first spending key is "+
		"%x, instead of %x; replace the spending key on a host that has link 0", root.Tenant, active.spendingKey,
		root.SpendingKey)
}
