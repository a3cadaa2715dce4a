package refereetest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// LoadDurableView returns the ledger that the replica at index would have after a power loss.
func (c *Cluster) LoadDurableView(index int) *ledger.View {
	state := c.storages[index].State.(*kvtest.Memory).CloneDurable()
	return protocoltest.Require(ledger.Load(state, c.Genesis)).GetView()
}
