package referee

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/pool"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// recordedAddresses holds the ledger's addresses, and the value that Options.OnDirectory received last.
type recordedAddresses struct{ loaded, published []message.Endpoint }

func affectsAddresses(result state.Result) bool {
	signed, isAction := result.Command.Body.(*record.SignedAction)
	if !isAction {
		return false
	}
	address, _ := record.GetAddress(signed.Action)
	return address != nil || record.GetRecovery(signed) != nil
}

func (n *Node) loadAddresses() {
	view := n.GetView()
	endpoints := pool.NewDirectory(n.config.Genesis, view.Registry, false).Endpoints
	if recoveryIndex := view.GetLatestRecovery().Index; recoveryIndex > 0 && len(endpoints) > 0 {
		hasMoved, err := findMovedNodes(view, recoveryIndex)
		if err != nil {
			n.config.Logger.Error("cannot read the actions after the latest recovery; preferring the configured addresses",
				"error", err)
		}
		for index := range endpoints {
			endpoints[index].PrecedesRecovery = !hasMoved[endpoints[index].Key]
		}
	}
	isChanged := !slices.Equal(n.addresses.loaded, endpoints)
	n.addresses.loaded = endpoints
	n.publishAddresses()
	if isChanged {
		n.router.DeliverEvent(machine.AddressesChanged{})
	}
}

// findMovedNodes returns the set of the node IDs with an address at startIndex or later.
func findMovedNodes(view *ledger.View, startIndex uint64) (map[signature.PublicKey]bool, error) {
	hasMoved := make(map[signature.PublicKey]bool)
	parties := slices.Concat(view.Genesis.Referees, view.Genesis.Coordinators)
	indices, err := view.ListActionIndices()
	start, _ := slices.BinarySearch(indices, startIndex)
	for _, index := range indices[start:] {
		decoded, err := view.GetRecord(index)
		if err != nil {
			return hasMoved, err
		}
		if signed, isAction := decoded.Body.(*record.SignedAction); isAction {
			if address, _ := record.GetAddress(signed.Action); address != nil {
				hasMoved[parties[protocol.FindPartyByName(parties, address.Node)].Key] = true
			}
		}
	}
	return hasMoved, err
}

// publishAddresses passes on a change of the loaded addresses, or of isAwaitingRecovery.
func (n *Node) publishAddresses() {
	endpoints := slices.Clone(n.addresses.loaded)
	for index := range endpoints {
		endpoints[index].PrecedesRecovery = endpoints[index].PrecedesRecovery || n.isAwaitingRecovery()
	}
	if n.options.OnDirectory != nil && !slices.Equal(n.addresses.published, endpoints) {
		n.addresses.published = endpoints
		n.options.OnDirectory(&message.Directory{Endpoints: endpoints})
	}
}
