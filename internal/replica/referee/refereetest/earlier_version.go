package refereetest

import (
	"crypto/sha256"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RegisterFirstEpochs commits an epoch for every operator of the genesis, as the leader of an earlier release has done.
// The leader of this release registers none before the selection of protocol.LatestVersion.
func (c *Cluster) RegisterFirstEpochs() {
	c.Helper()
	for id, admitted := range c.Genesis.Operators {
		keys, secret := c.KeyFiles[admitted.Name], sha256.Sum256([]byte(admitted.Name))
		keys.Epochs = []identity.EpochSecret{{Epoch: 1, Secret: secret, CreatedAt: c.ReadWallClock().Unix()}}
		c.RestartOperator(protocol.OperatorID(id))
		registration := &record.RegisterEpoch{Operator: protocol.OperatorID(id),
			Keys: protocol.NewKeyring(c.Genesis.ClusterID, keys.SigningKey, 1, secret).GetEpochKeys()}
		c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(state.NewCommand(c.ReadWallClock(), registration)),
			func(any, error) {}))
	}
}
