package protocoltest

import (
	"encoding/json"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// EncodeGenesis returns the genesis file, with the signatures of all administrators.
func EncodeGenesis(genesis *protocol.Genesis) []byte {
	var keys []*signature.PrivateKey
	for _, party := range genesis.Administrators {
		keys = append(keys, NewKey(party.Name))
	}
	signed := *genesis
	signed.Sign(keys...)
	return Require(json.Marshal(&signed))
}
