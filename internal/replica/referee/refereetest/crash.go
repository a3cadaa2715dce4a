package refereetest

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// LoadDurableView returns the ledger that the replica at index would have after a power loss.
func (c *Cluster) LoadDurableView(index int) *ledger.View {
	state := c.storages[index].State.(*kvtest.Memory).CloneDurable()
	return protocoltest.Require(ledger.Load(state, c.Genesis)).GetView()
}

// LoadDurablePrefix returns the witnessed prefix that the replica with key would have after a power loss.
func (c *Cluster) LoadDurablePrefix(key signature.PublicKey) witness.Prefix {
	store := c.storages[protocol.FindParty(c.Genesis.Referees, key)].Log.(*kvtest.Memory).CloneDurable()
	return protocoltest.Require(witness.ReadStoredPrefix(store))
}
