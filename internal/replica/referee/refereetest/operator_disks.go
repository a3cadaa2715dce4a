package refereetest

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// CutOperatorPower restarts every operator of the genesis with only its synced writes.
func (c *Cluster) CutOperatorPower() {
	for id := range c.Genesis.Operators {
		c.RestartOperator(protocol.OperatorID(id))
	}
}
