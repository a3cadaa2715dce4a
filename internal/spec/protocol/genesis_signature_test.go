package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestGenesisNeedsSignaturesFromVersion3(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	for genesis.ProtocolVersion = 1; genesis.ProtocolVersion <= protocol.LatestVersion; genesis.ProtocolVersion++ {
		_, err := protocol.ParseGenesis(protocoltest.Require(json.Marshal(genesis)))
		if (err == nil) != (genesis.ProtocolVersion < protocol.Version3) {
			t.Errorf("an unsigned genesis of protocol version %d has the error %v", genesis.ProtocolVersion, err)
		}
		protocoltest.Require(protocol.ParseGenesis(protocoltest.EncodeGenesis(genesis)))
	}
}
