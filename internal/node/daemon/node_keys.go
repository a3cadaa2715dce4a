package daemon

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A state machine addresses a replica or a coordinator by its key in the genesis, its node ID, whereas links are
// authenticated by current keys. This file translates between the two.

// nodeKeys is the translation for one authority. It is immutable, and lists only nodes whose key was replaced.
type nodeKeys struct {
	authority  *protocol.Authority
	keyByID    map[signature.PublicKey]signature.PublicKey
	idByKey    map[signature.PublicKey]signature.PublicKey
	isReplaced map[signature.PublicKey]bool
}

func listNodes(authority *protocol.Authority) []protocol.Party {
	return slices.Concat(authority.Referees, authority.Coordinators)
}

func newNodeKeys(authority *protocol.Authority) *nodeKeys {
	k := &nodeKeys{authority, map[signature.PublicKey]signature.PublicKey{},
		map[signature.PublicKey]signature.PublicKey{}, map[signature.PublicKey]bool{}}
	current, initial := listNodes(authority), listNodes(authority.Genesis.GetAuthority())
	for earlier := authority.Previous; earlier != nil; earlier = earlier.Previous {
		for index, node := range listNodes(earlier) {
			if id, key := initial[index].Key, current[index].Key; node.Key != key {
				k.keyByID[id], k.idByKey[key], k.isReplaced[node.Key] = key, id, true
			}
		}
	}
	return k
}

func (k *nodeKeys) getKey(id signature.PublicKey) signature.PublicKey {
	return cmp.Or(k.keyByID[id], id)
}

func (k *nodeKeys) getID(key signature.PublicKey) (id signature.PublicKey, isCurrent bool) {
	return cmp.Or(k.idByKey[key], key), !k.isReplaced[key]
}

// getNodeKeys returns the translation for the latest authority. It is safe outside the loop.
func (s *Process) getNodeKeys() *nodeKeys {
	keys, authority := s.nodeKeys.Load(), s.Authority.GetAuthority()
	if keys == nil || keys.authority != authority {
		keys = newNodeKeys(authority)
		s.nodeKeys.Store(keys)
	}
	return keys
}

// CheckLink is transport.Endpoint.CheckLink for a node ID.
func (s *Process) CheckLink(id signature.PublicKey) error {
	return s.Endpoint.CheckLink(s.getNodeKeys().getKey(id))
}

// IsReceiving is transport.Endpoint.IsReceiving for a node ID.
func (s *Process) IsReceiving(id signature.PublicKey) bool {
	return s.Endpoint.IsReceiving(s.getNodeKeys().getKey(id))
}

// translateAuthorization refuses replaced keys, and passes the node ID of any other to authorize.
func (s *Process) translateAuthorization(authorize Authorizer) Authorizer {
	return func(key signature.PublicKey) (transport.Role, error) {
		id, isCurrent := s.getNodeKeys().getID(key)
		if !isCurrent {
			return 0, errors.New("the administrators have replaced it; restart the node with its new key_file")
		}
		return authorize(id)
	}
}

// translateProbes passes the node ID of a probing peer to handleProbe. It returns nil if handleProbe is nil.
func (s *Process) translateProbes(
	handleProbe func(signature.PublicKey) protocol.Version,
) func(signature.PublicKey) protocol.Version {
	if handleProbe == nil {
		return nil
	}
	return func(key signature.PublicKey) protocol.Version {
		id, _ := s.getNodeKeys().getID(key)
		return handleProbe(id)
	}
}

// translatingSender implements message.Sender for node IDs.
type translatingSender struct{ *Process }

func (s translatingSender) Send(to signature.PublicKey, m message.Message) {
	s.Endpoint.Send(s.getNodeKeys().getKey(to), m)
}

// GetQueueSize is transport.Endpoint.GetQueueSize for a node ID.
func (s translatingSender) GetQueueSize(id signature.PublicKey) int {
	return s.Endpoint.GetQueueSize(s.getNodeKeys().getKey(id))
}

// translatingHandler passes the events of current keys to node, under node IDs. It is used inside the loop.
type translatingHandler struct {
	*Process
	node message.Handler
	// applied is the translation that the links follow.
	applied     *nodeKeys
	isConnected map[signature.PublicKey]bool
}

// applyAuthority closes the links of newly replaced keys, and dials their successors.
func (h *translatingHandler) applyAuthority() *nodeKeys {
	previous, keys := h.applied, h.getNodeKeys()
	if keys.authority == previous.authority {
		return keys
	}
	h.applied = keys
	for _, node := range listNodes(h.Genesis.GetAuthority()) { // Dropping a change can restore a key of the genesis.
		id := node.Key
		if replaced := previous.getKey(id); replaced != keys.getKey(id) {
			h.Endpoint.Disconnect(replaced)
			h.disconnectNode(id)
			h.dialPeer(id)
		}
	}
	return keys
}

func (h *translatingHandler) disconnectNode(id signature.PublicKey) {
	if h.isConnected[id] {
		delete(h.isConnected, id)
		h.node.HandleDisconnect(id)
	}
}

func (h *translatingHandler) HandleMessage(from signature.PublicKey, m message.Message) {
	if id, isCurrent := h.applyAuthority().getID(from); isCurrent {
		h.Recorder.RecordMessage(tracing.EventReceived, id, m)
		h.node.HandleMessage(id, m)
	}
}

func (h *translatingHandler) HandleConnect(peer signature.PublicKey) {
	if id, isCurrent := h.applyAuthority().getID(peer); isCurrent {
		h.isConnected[id] = true
		h.node.HandleConnect(id)
		h.announceBuild(id)
	} else {
		h.Endpoint.Disconnect(peer)
	}
}

func (h *translatingHandler) HandleDisconnect(peer signature.PublicKey) {
	if id, isCurrent := h.applyAuthority().getID(peer); isCurrent {
		h.disconnectNode(id)
	}
}
