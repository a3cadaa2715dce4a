package refereetest

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// RestoreOperator replaces an operator of the genesis by a process with an empty disk, and with the key file from
// before its first epoch.
func (c *Cluster) RestoreOperator(id protocol.OperatorID) {
	admitted := c.Genesis.Operators[id]
	for _, peer := range slices.Concat(c.Genesis.Referees, c.Genesis.Coordinators) {
		c.Operators[id].HandleDisconnect(peer.Key)
		c.handlers[peer.Key].HandleDisconnect(admitted.SigningKey)
	}
	operatorCount := len(c.Operators)
	c.StartOperator(admitted.Name)
	c.Operators[id], c.Operators = c.Operators[operatorCount], c.Operators[:operatorCount]
}
