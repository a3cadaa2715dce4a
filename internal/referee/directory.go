package referee

import (
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

func newDirectory(genesis *protocol.Genesis, registry *ledger.Registry, includeOperators bool) *message.Directory {
	directory := new(message.Directory)
	for _, moved := range registry.Addresses {
		for _, parties := range [...][]protocol.Party{genesis.Referees, genesis.Coordinators} {
			for _, party := range parties {
				if party.Name == moved.Node {
					directory.Endpoints = append(directory.Endpoints, message.Endpoint{Key: party.Key, Address: moved.Address})
				}
			}
		}
	}
	if includeOperators {
		for _, operator := range registry.Operators {
			if !operator.IsRemoved() {
				directory.Operators = append(directory.Operators, operator.SigningKey)
			}
		}
	}
	digest := protocol.ComputeDigest("directory", wire.Encode(directory))
	directory.Revision = binary.BigEndian.Uint64(digest[:]) | 1
	return directory
}
