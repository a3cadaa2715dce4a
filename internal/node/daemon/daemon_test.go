package daemon

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestAddPeersResolvesNamesInTheGenesis(t *testing.T) {
	s, key := &Process{peers: make(map[signature.PublicKey]transport.Peer)}, signature.PublicKey{2}
	parties := []protocol.Party{{Name: "a", Key: signature.PublicKey{1}}, {Name: "b", Key: key}}
	err := s.addPeers([]config.Peer{{Name: "b", Address: "127.0.0.1:1"}}, parties, transport.RoleReferee)
	if expected := (transport.Peer{Name: "b", Key: key, Role: transport.RoleReferee,
		Address: "127.0.0.1:1"}); err != nil || s.peers[key] != expected {
		t.Fatalf("the peer is %v, expected %v; error: %v", s.peers[key], expected, err)
	}
	if err := s.addPeers([]config.Peer{{Name: "c"}}, parties, transport.RoleReferee); err == nil ||
		!strings.Contains(err.Error(), `referee "c"`) {
		t.Fatalf("an unknown name returned %v", err)
	}
}
