// Package daemon is the I/O runtime that the referee, the coordinator and the operator share: the
// genesis, the key file, the event loop and the links.
package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/network/tunnel"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/heap"
	"github.com/fuller-keyforge/keyforge/internal/node/host"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Environment is what a node and its Middleware run in.
type Environment struct {
	Genesis *protocol.Genesis
	// Authority is stored in NAME.authority, beside the key file.
	Authority *protocol.AuthorityTracker
	// Keys is the content of the key file at the start.
	Keys   *identity.KeyFile
	Loop   *eventloop.Real
	Logger *slog.Logger
}

// Middleware wraps both directions of a node's messages. Its methods are called once, in this
// order, and their results are used only inside the loop.
type Middleware interface {
	// WrapSender returns the sender that the node uses instead of network.
	WrapSender(environment *Environment, network message.Sender) message.Sender
	// WrapHandler returns the handler that the network calls instead of node.
	WrapHandler(node message.Handler) message.Handler
}

// Authorizer is transport.Options.Authorize for node IDs.
type Authorizer func(signature.PublicKey) (transport.Role, error)

// Options configures a Process.
type Options struct {
	Node      *config.Node
	Telemetry *telemetry.Telemetry
	// DataDirectory is empty for a coordinator.
	DataDirectory string
	// Referees and Coordinators are the peers to dial.
	Referees, Coordinators []config.Peer
	// Listen and Authorize are those of transport.Options.
	Listen    string
	Authorize Authorizer
	// HandleProbe is that of transport.Options, for node IDs.
	HandleProbe func(id signature.PublicKey) protocol.Version
	// ConnectAPI is set at a replica, and connects another replica's tunnel to the local API.
	ConnectAPI func(context.Context) (net.Conn, error)
	// UsesRelays lets a coordinator reach a replica through another one.
	UsesRelays bool
	// Middleware may be nil.
	Middleware Middleware
}

// Process connects one state machine to the network.
type Process struct {
	Environment
	// Sender is the one that the state machine must use.
	Sender   message.Sender
	Endpoint *transport.Endpoint
	Host     *host.Monitor
	// Recorder is nil unless the node has a trace directory.
	Recorder *tracing.Recorder
	// replicaName is empty unless the node is a replica.
	replicaName string
	// AuthorityStore writes NAME.authority, and repeats a failed write until cancelRetries is called.
	AuthorityStore *authorityfile.Store
	cancelRetries  context.CancelFunc
	middleware     Middleware
	// peers holds the configured addresses by node ID.
	peers     map[signature.PublicKey]transport.Peer
	addresses addressState
	nodeKeys  atomic.Pointer[nodeKeys]

	tunnels       *tunnel.Multiplexer
	connectAPI    func(context.Context) (net.Conn, error)
	relayListener *tunnel.Listener
	// relayMutex guards relayIndices, which holds the index of the last relay by the name of its target, and relayed,
	// which holds a replica's last onward connection by coordinator and target.
	relayMutex   sync.Mutex
	relayIndices map[string]int
	relayed      map[[2]signature.PublicKey]net.Conn
}

// Open reads the genesis and the key file, and binds options.Listen. The caller must call Close.
func Open(options Options) (*Process, error) {
	s := &Process{middleware: options.Middleware, peers: make(map[signature.PublicKey]transport.Peer)}
	s.Loop, s.Logger = eventloop.NewReal(), options.Telemetry.Logger
	s.tunnels, s.connectAPI = tunnel.NewMultiplexer(translatingSender{s}, s.acceptTunnel), options.ConnectAPI
	s.relayListener, s.relayIndices = tunnel.NewListener(), make(map[string]int)
	s.relayed = make(map[[2]signature.PublicKey]net.Conn)
	var dialRelay func(context.Context, transport.Peer) (net.Conn, error)
	if options.UsesRelays {
		dialRelay = s.dialRelay
	}
	var err error
	if s.Genesis, err = config.LoadGenesis(options.Node.Genesis); err != nil {
		return nil, err
	}
	if s.Keys, err = options.Node.GetKeyWrapper().OpenKeyFile(options.Node.KeyFile); err != nil {
		return nil, err
	}
	if err := s.openHostMonitor(options); err != nil {
		return nil, err
	}
	authorityPath := filepath.Join(filepath.Dir(options.Node.KeyFile), options.Node.Name+".authority")
	retries, cancelRetries := context.WithCancel(context.Background())
	s.Authority, s.cancelRetries = protocol.NewAuthorityTracker(s.Genesis), cancelRetries
	if s.AuthorityStore, err = authorityfile.OpenStore(s.Authority, authorityPath, retries.Done(), func(err error) {
		s.Logger.Error("until a repeated write succeeds, a restart makes this node accept replaced keys", "error", err)
	}); err != nil {
		return nil, err
	}
	s.loadAddresses(options.Node)
	if err := s.addPeers(options.Referees, s.Genesis.Referees, transport.RoleReferee); err != nil {
		return nil, err
	}
	if err := s.addPeers(options.Coordinators, s.Genesis.Coordinators, transport.RoleCoordinator); err != nil {
		return nil, err
	}
	tlsIdentity, err := identity.NewWithRenewalInterval(s.Keys.SigningKey,
		time.Duration(options.Node.CertificateRenewalInterval))
	if err != nil {
		return nil, err
	}
	tlsIdentity.SetAuthority(s.Authority)
	s.Endpoint, err = transport.New(transport.Options{
		Identity: tlsIdentity, ClusterID: s.Genesis.ClusterID, Listen: options.Listen, SourceHost: options.Node.SourceHost,
		Authorize: s.translateAuthorization(options.Authorize), Logger: s.Logger, Metrics: options.Telemetry.Registry,
		KeepaliveInterval: time.Second, IsOperator: options.Listen == "", DialRelay: dialRelay,
		PoolSize:          len(s.Genesis.Operators),
		MaxHandshakeCount: s.Host.PlanDescriptors().HandshakeCount,
		RelayListener:     s.relayListener, OnDialed: s.handleDialedLink, IsReplica: options.ConnectAPI != nil,
		IsCoordinator: options.Listen != "" && options.ConnectAPI == nil,
		HandleProbe:   s.translateProbes(options.HandleProbe),
	})
	if err != nil {
		return nil, err
	}
	if options.Listen != "" {
		group.PrepareBaseTables() // Otherwise a replica's or a coordinator's first session waits for them.
		heap.UseHugePagesUnderLoad()
	}
	s.Sender = (translatingSender{s})
	if err := s.openRecorder(options); err != nil {
		return nil, err
	}
	if s.middleware != nil {
		s.Sender = s.middleware.WrapSender(&s.Environment, s.Sender)
	}
	return s, nil
}

func (s *Process) addPeers(configured []config.Peer, parties []protocol.Party, role transport.Role) error {
	for _, entry := range configured {
		index := slices.IndexFunc(parties, func(party protocol.Party) bool { return party.Name == entry.Name })
		if index < 0 {
			return fmt.Errorf("the configuration names %s %q, which the genesis does not list", role, entry.Name)
		}
		key := parties[index].Key
		s.peers[key] = transport.Peer{Name: entry.Name, Key: key, Role: role, Address: entry.Address}
	}
	return nil
}

// Run dials the peers and delivers link events to node, inside the loop, until ctx ends.
func (s *Process) Run(ctx context.Context, node message.Handler) {
	if s.middleware != nil {
		s.Loop.Do(func() { node = s.middleware.WrapHandler(node) })
	}
	handler := &translatingHandler{s, tunnelHandler{s, node}, s.getNodeKeys(), make(map[signature.PublicKey]bool)}
	s.Authority.AddSubscriber(func(authority *protocol.Authority) {
		s.Logger.Info("learned an authority change", "number", authority.Number)
		go s.Loop.Do(func() { handler.applyAuthority() }) // The caller may be inside the loop.
	})
	var watcher sync.WaitGroup
	defer watcher.Wait()
	firstNotice := s.checkHost(new(message.HostNotice)) // No node is ready before its status has the result.
	watcher.Go(func() { s.watchHost(ctx, node, firstNotice) })
	watcher.Go(func() { s.runRecorder(ctx) })
	s.Loop.Do(func() {
		for id := range s.peers {
			s.dialPeer(id)
		}
	})
	s.Endpoint.Run(ctx, transport.Serialize(s.Loop.Do, handler))
}

// Close closes the links and the loop, and waits for offloaded work. It may be called more than once.
func (s *Process) Close() {
	s.cancelRetries()
	s.tunnels.Close()
	s.Endpoint.Close()
	s.Loop.Close()
}
