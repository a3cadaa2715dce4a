package daemon

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

type senderRecorder struct {
	message.Handler
	senders []signature.PublicKey
}

func (r *senderRecorder) HandleMessage(from signature.PublicKey, _ message.Message) {
	r.senders = append(r.senders, from)
}

func TestOnlyTheCurrentKeyActsAsANode(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	s, node := new(Process), genesis.Coordinators[0]
	s.Authority = protocol.NewAuthorityTracker(genesis)
	keys := []signature.PublicKey{node.Key, protocoltest.NewKey("second").GetPublicKey(),
		protocoltest.NewKey("third").GetPublicKey()}
	for _, key := range keys[1:] {
		change := &record.NewChangeAuthority(s.Authority.GetAuthority()).AuthorityChange
		change.Nodes = []protocol.Party{{Name: node.Name, Key: key}}
		s.Authority.AdvanceTo(protocoltest.Require(s.Authority.GetAuthority().ApplyChange(change, nil)))
	}
	var authorized []signature.PublicKey
	authorize := s.translateAuthorization(func(id signature.PublicKey) (transport.Role, error) {
		authorized = append(authorized, id)
		return transport.RoleCoordinator, nil
	})
	recorder := new(senderRecorder)
	handler := &translatingHandler{Process: s, node: recorder, applied: s.getNodeKeys()}
	for index, key := range keys {
		handler.HandleMessage(key, new(message.Heartbeat))
		if _, err := authorize(key); (err == nil) != (index == 2) {
			t.Errorf("the error for key %d is %v", index, err)
		}
	}
	if !slices.Equal(authorized, keys[:1]) || !slices.Equal(recorder.senders, keys[:1]) {
		t.Errorf("authorized %v and delivered from %v, expected %v once", authorized, recorder.senders, node.Key)
	}
}
