package daemon

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const maxAddressFileSize = 1 << 20

// addressReplacement states that a peer has answered at its configured address, after a recovery that follows
// its recorded one. That is then the address of a lost machine, which can still run with the same key.
type addressReplacement struct {
	Recorded   string `json:"recorded"`
	Configured string `json:"configured"`
}

// addressState selects the addresses at which peers are dialed. See journal/addresses-after-a-recovery.md.
type addressState struct {
	localName string
	// path is that of NAME.addresses, which stores replacements.
	path string
	// replacements and lastDialed are keyed by name. lastDialed holds the address of the latest dialed link.
	replacements map[string]addressReplacement
	lastDialed   map[string]string
	// mutex guards lastDialed, and the writes and the reads outside the loop of recorded, which is keyed by node ID.
	mutex    sync.Mutex
	recorded map[signature.PublicKey]message.Endpoint
}

func (s *Process) loadAddresses(node *config.Node) {
	a := &s.addresses
	a.localName, a.path = node.Name, filepath.Join(filepath.Dir(node.KeyFile), node.Name+".addresses")
	a.lastDialed, a.recorded = make(map[string]string), make(map[signature.PublicKey]message.Endpoint)
	content, err := fileio.ReadFile(a.path, maxAddressFileSize)
	if err == nil {
		err = json.Unmarshal(content, &a.replacements)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("ignoring the stored addresses of lost machines", "path", a.path, "error", err)
	}
	if a.replacements == nil {
		a.replacements = make(map[string]addressReplacement)
	}
}

func (s *Process) storeReplacement(name string, replacement addressReplacement) {
	s.addresses.replacements[name] = replacement
	content, err := json.Marshal(s.addresses.replacements)
	if err == nil {
		err = fileio.ReplaceFile(s.addresses.path, content, 0o644)
	}
	if err != nil {
		s.Logger.Error("after a restart, this node may dial a lost machine; repeat `keyforge admin set-address`",
			"peer", name, "error", err)
	}
}

// ApplyDirectory moves the links to the peers whose address the ledger has changed. It must be
// called inside the loop, and may precede Run.
func (s *Process) ApplyDirectory(directory *message.Directory) {
	for _, endpoint := range directory.Endpoints {
		s.addresses.mutex.Lock()
		s.addresses.recorded[endpoint.Key] = endpoint
		s.addresses.mutex.Unlock()
		s.dialPeer(endpoint.Key)
	}
}

// dialPeer prefers the recorded address, unless that precedes a recovery. The other one is the fallback.
func (s *Process) dialPeer(id signature.PublicKey) {
	peer, found := s.peers[id]
	if !found {
		return
	}
	s.addresses.mutex.Lock()
	recorded, lastDialed := s.addresses.recorded[id], s.addresses.lastDialed[peer.Name]
	s.addresses.mutex.Unlock()
	switch replacement := (addressReplacement{recorded.Address, peer.Address}); {
	case recorded.Address == "" || recorded.Address == peer.Address:
	case !recorded.PrecedesRecovery:
		peer.Address, peer.FallbackAddress = recorded.Address, peer.Address
	case s.addresses.replacements[peer.Name] == replacement:
	case lastDialed == peer.Address:
		s.storeReplacement(peer.Name, replacement)
	default:
		peer.FallbackAddress = recorded.Address
	}
	peer.Key = s.getNodeKeys().getKey(id)
	s.Endpoint.Dial(peer)
}

// handleDialedLink implements transport.Options.OnDialed.
func (s *Process) handleDialedLink(name, address string) {
	s.addresses.mutex.Lock()
	defer s.addresses.mutex.Unlock()
	s.addresses.lastDialed[name] = address
	for id, recorded := range s.addresses.recorded {
		if recorded.PrecedesRecovery && s.peers[id].Name == name {
			go s.Loop.Do(func() { s.dialPeer(id) })
		}
	}
}

// UsesConfiguredAddress reports whether the replica at index in the genesis is at its configured address, although the
// ledger has another. It is safe outside the loop.
func (s *Process) UsesConfiguredAddress(index int) bool {
	party := s.Genesis.Referees[index]
	s.addresses.mutex.Lock()
	recorded := s.addresses.recorded[party.Key]
	s.addresses.mutex.Unlock()
	configured := s.peers[party.Key].Address
	if configured == "" || configured == recorded.Address {
		return false
	}
	return party.Name == s.addresses.localName && recorded.PrecedesRecovery ||
		s.Endpoint.GetDialedAddress(s.getNodeKeys().getKey(party.Key)) == configured
}

// UpdateWorkerLink implements delegation.Change: it keeps a link to worker while that is listed.
func (s *Process) UpdateWorkerLink(replica int, worker protocol.Delegation, isListed bool) {
	if !isListed {
		s.Endpoint.Disconnect(worker.Key)
		return
	}
	s.Endpoint.Dial(transport.Peer{Name: "a worker of " + s.Genesis.Referees[replica].Name, Key: worker.Key,
		Role: transport.RoleWorker, Address: worker.Address})
}
