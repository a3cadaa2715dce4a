package refereetest

import (
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// CutOperatorPower restarts every operator of the genesis with only its synced writes.
func (c *Cluster) CutOperatorPower() {
	for id := range c.Genesis.Operators {
		c.RestartOperator(protocol.OperatorID(id))
	}
}

// CountPendingShares counts those on the disks of the operators of the genesis.
func (c *Cluster) CountPendingShares() (shareCount int) {
	for _, admitted := range c.Genesis.Operators {
		store := protocoltest.Require(sharestore.Open(c.operatorDisks[admitted.Name].Clone(),
			sharestore.Owner{ClusterID: c.Genesis.ClusterID, SigningKey: admitted.SigningKey}))
		c.RequireSuccess(store.ScanPending(func(*sharestore.Pending) error {
			shareCount++
			return nil
		}))
	}
	return shareCount
}
