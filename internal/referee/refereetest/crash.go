package refereetest

import (
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

// LoadDurableView returns the ledger that the replica at index would have after a power loss.
func (c *Cluster) LoadDurableView(index int) *ledger.View {
	state := c.storages[index].State.(*kvtest.Memory).CloneDurable()
	return protocoltest.Require(ledger.Load(state, c.Genesis)).GetView()
}
