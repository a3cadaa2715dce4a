package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// startQueryServer answers the requests of witnesses. It sends nothing after an error: they retry.
func startQueryServer(c *Context) {
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, request *message.ConsistencyRequest) {
		view := c.GetView()
		if request.OldSize == 0 || request.OldSize > request.NewSize || request.NewSize > view.GetSize() {
			return
		}
		c.ServeQuery(from.Key, func() (message.Message, error) {
			proof, err := view.ProvePrefixConsistency(request.NewSize, request.OldSize)
			return &message.ConsistencyProof{ConsistencyRequest: *request, Proof: proof}, err
		})
	})
}
