package apiserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/console"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxStreamCount limits the concurrent requests of one connection.
	maxStreamCount = 16384
	headerTimeout  = 10 * time.Second
	// requestTimeout bounds the reading of a request.
	requestTimeout = 30 * time.Second
	idleTimeout    = 5 * time.Minute
	// renderedKeyCount bounds the cache of keys in their published encoding, about 2.5 KB each.
	renderedKeyCount = 8192
)

// Options configures Serve.
type Options struct {
	Backend Backend
	// Addresses indexes the ledger of Backend.
	Addresses *query.AddressIndex
	Genesis   *protocol.Genesis
	// Authority holds the authority changes that the replica knows. Nil starts from Genesis.
	Authority *protocol.AuthorityTracker
	Keys      *identity.KeyFile
	Settings  *config.Referee
	Logger    *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// GetConnectionLimit, if set, returns the number of connections for which the host has file descriptors.
	GetConnectionLimit func() int
	// HostMemory, if set, is the memory in bytes that the host allows the replica.
	HostMemory int64
	// IsImpaired, if set, reports without blocking whether clients should prefer other replicas.
	IsImpaired func() bool
	// Tunnels, if set, accepts the connections that other replicas open with their DialTunnel.
	Tunnels net.Listener
	// DialTunnel, if set, connects to the API of the replica at index without its API port.
	DialTunnel func(ctx context.Context, index int) (net.Conn, error)
	// UsesConfiguredAddress, if set, reports whether the replica at index is reachable only at its configured address.
	UsesConfiguredAddress func(index int) bool
	// PendingRecoveries, if set, supplies the authorizations of the lossy recoveries that the replica learns of.
	PendingRecoveries <-chan *record.SignedAction
	// RecoveryMarker is that of the storage.
	RecoveryMarker recovery.Marker
}

// server implements keyforgev1.KeyforgeServiceHandler.
type server struct {
	workBounds
	Options
	identity     *identity.Identity
	ownIndex     int
	vaultHashKey identity.Secret
	peers        peerLinks
	recovery     recoveryGuard
	// certifiedView is the last result of certifyPrefix.
	certifiedView    atomic.Pointer[signedView]
	renderedKeys     *lru.Cache[uint64, *keyforgev1.Key] // By ledger index.
	recentLinks      recentLinkIndex
	earlierApprovals earlierApprovalIndex
	retirements      retirementCache
	quotas           requestQuotas
	memory           *memoryBudget
	connections      *connectionTable
	streams          streamTable
	refusals         *refusalLog
	unknownKeys      *rate.Limiter
	// certifiedRevocations holds the tenant keys whose revocation is known to be certified.
	certifiedRevocations sync.Map
	// enrollmentTokens maps the name of a tenant to its *enrollmentToken.
	enrollmentTokens sync.Map
	// idempotentActionMutex lets the second of two concurrent, equal actions see the first.
	idempotentActionMutex sync.Mutex
	// handlers is read-locked by each running handler, and write-locked permanently when Serve returns.
	handlers sync.RWMutex
}

// growStack saves three copies of each request's stack, which the interceptors and Pebble take to 32 KiB.
func growStack(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		eventloop.GrowStack()
		next.ServeHTTP(response, request)
	})
}

// Serve answers requests on listener until ctx ends, and closes it.
func Serve(ctx context.Context, listener net.Listener, options Options) (err error) {
	s := &server{Options: options, vaultHashKey: options.Keys.DeriveVaultHashKey(),
		peers:       peerLinks{linkByIndex: make(map[int]*apilink.Link)},
		ownIndex:    protocol.FindParty(options.Genesis.Referees, options.Keys.SigningKey.GetPublicKey()),
		unknownKeys: rate.NewLimiter(unknownKeyRate, unknownKeyRate)}
	if s.ownIndex < 0 {
		s.ownIndex = protocol.FindPartyByName(options.Genesis.Referees, options.Settings.Name)
	}
	if s.Authority == nil {
		s.Authority = protocol.NewAuthorityTracker(options.Genesis)
	}
	s.renderedKeys, _ = lru.New[uint64, *keyforgev1.Key](renderedKeyCount) // Fails only for a size below 1.
	s.workBounds = newWorkBounds()
	s.Backend = boundedBackend{options.Backend, s.workBounds}
	s.refusals = newRefusalLog(options.Logger, options.Metrics)
	s.connections, s.memory = newConnectionTable(s.refusals), newMemoryBudget(s.refusals, options.HostMemory)
	s.connections.callers = &callerHandshakes{getView: s.Backend.GetView}
	if options.GetConnectionLimit != nil {
		s.connections.getLimit = options.GetConnectionLimit
	}
	s.streams.finishedMemoryLimit = s.memory.sharedLimit / finishedStreamShareDivisor
	defer s.peers.closeLinks()
	if s.identity, err = identity.NewWithRenewalInterval(options.Keys.SigningKey,
		time.Duration(options.Settings.CertificateRenewalInterval), options.Settings.APIHosts...); err != nil {
		return errors.Join(err, listener.Close())
	}
	s.identity.SetAuthority(s.Authority)
	routes := http.NewServeMux()
	path, service := keyforgev1.NewKeyforgeServiceHandler(s,
		connect.WithInterceptors(errorInterceptor{s}, requestChecker{}, memoryInterceptor{s},
			slotInterceptor{s.processorSlots},
			outputGate{s}, refusalConfirmer{s}, reauthenticator{s}),
		connect.WithReadMaxBytes(maxRequestSize),
		connect.WithCodec(requestCodec{apilink.BinaryCodec{}}), connect.WithCodec(requestCodec{jsonCodec{"json"}}),
		connect.WithCodec(requestCodec{jsonCodec{"json; charset=utf-8"}}),
		connect.WithCompression("gzip", nil, nil))
	routes.Handle(path, service)
	routes.Handle(keyforgev1.KeyforgeServiceAttestLinkProcedure, s.sendResponseParts(service))
	local := localClient{s, ctx, service}
	routeFileStream[keyforgev1.ExportLedgerRequest, keyforgev1.ExportLedgerResponse](routes,
		keyforgev1.KeyforgeServiceExportLedgerProcedure, local)
	routeFileStream[keyforgev1.BackUpRefereeRequest, keyforgev1.BackUpRefereeResponse](routes,
		keyforgev1.KeyforgeServiceBackUpRefereeProcedure, local)
	routeFileStream[keyforgev1.StreamKeyFileRequest, keyforgev1.StreamKeyFileResponse](routes,
		keyforgev1.KeyforgeServiceStreamKeyFileProcedure, local)
	routes.HandleFunc(apilink.ProbePath, s.serveProbe)
	routes.Handle(console.Path, s.newConsoleHandler())
	httpServer := &http.Server{Handler: growStack(s.attachAuthorityChanges(s.requireCaller(limitRequestSize(routes)))),
		MaxHeaderBytes: maxHeaderSize,
		TLSConfig:      s.identity.NewServerConfig(), ReadHeaderTimeout: headerTimeout,
		ReadTimeout: requestTimeout, IdleTimeout: idleTimeout,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, WriteByteTimeout: socketWriteTimeout},
		ConnContext: s.connections.addConnection, ConnState: s.connections.handleStateChange,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context {
			return ctx
		}}
	httpServer.DisableGeneralOptionsHandler = true // It would serve "OPTIONS *" without requireCaller.
	httpServer.TLSConfig.GetConfigForClient = s.connections.delayHandshake
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		shutdown, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		if httpServer.Shutdown(shutdown) != nil {
			_ = httpServer.Close() // Only reports the listener, which Shutdown has closed.
		}
	})
	go s.applyPendingRecoveries(ctx)
	if s.Tunnels != nil {
		go func() { _ = httpServer.ServeTLS(s.Tunnels, "", "") }() // Ends when Shutdown closes the listener.
	}
	if err := httpServer.ServeTLS(batchingListener{listener}, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the API: %w", err)
	}
	<-stopped
	// Handlers read the store, so they must end before the caller closes it. Their contexts are canceled.
	s.handlers.Lock()
	return nil
}

func (s *server) getReplicaName(index int) string { return s.Genesis.Referees[index].Name }

// getAPIAddress prefers the ledger's address of a replica to the configured one, as the links do.
func (s *server) getAPIAddress(index int) (string, error) {
	name := s.getReplicaName(index)
	for _, moved := range s.Backend.GetView().Registry.Addresses {
		if moved.Node == name && (s.UsesConfiguredAddress == nil || !s.UsesConfiguredAddress(index)) {
			return moved.APIAddress, nil
		}
	}
	for _, peer := range s.Settings.Referees {
		if peer.Name == name && peer.APIAddress != "" {
			return peer.APIAddress, nil
		}
	}
	return "", fmt.Errorf("%w (the configuration has no api_address of %s)", errNoLeader, name)
}

// requireCaller authenticates and limits every request, and names the leader in every response.
func (s *server) requireCaller(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	refusals := &refusalWriter{errorWriter: errorWriter}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !s.handlers.TryRLock() {
			_ = errorWriter.Write(response, request, s.encodeError(request.URL.Path, context.Canceled)) // Serve has returned.
			return
		}
		defer s.handlers.RUnlock()
		if leader, isKnown := s.Backend.GetLeader(); isKnown {
			response.Header().Set(apilink.LeaderHeader, strconv.Itoa(leader))
		}
		if s.IsImpaired != nil && s.IsImpaired() {
			response.Header().Set(apilink.ImpairedHeader, "true")
		}
		authenticated, err := s.authenticateRequest(request)
		if err == nil && authenticated.isArchivist && !acceptsArchivist(request.URL.Path) {
			err = errArchivistRestricted
		}
		var call *callMemory
		var release func()
		if err == nil {
			call, release, err = s.admitRequest(request, authenticated)
		} else {
			s.refusals.recordRefusal(limitAuthentication, request.RemoteAddr)
		}
		if err != nil {
			refusals.writeRefusal(response, request, s.encodeError(request.URL.Path, err))
			return
		}
		defer release()
		if acceptsReservedSlot(request.URL.Path) {
			call.kind.procedure = request.URL.Path
		}
		startBatching(request)
		ctx := context.WithValue(request.Context(), callMemoryContextKey{}, call)
		writer := &deadlineWriter{ResponseWriter: response, timeout: writeTimeout}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, callerContextKey{}, authenticated)))
		writer.waitUntilSent(request)
	})
}

// serveProbe tells a client whose request waits whether the replica is the cause.
func (s *server) serveProbe(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), barrierTimeout)
	defer cancel()
	if s.Backend.CheckHealth(ctx) != nil {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
}

// errorInterceptor gives handlers' errors their form on the wire.
type errorInterceptor struct{ *server }

func (i errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, i.encodeError(request.Spec().Procedure, err)
		}
		return response, nil
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		err := next(ctx, stream)
		if _, isEncoded := errors.AsType[*connect.Error](err); err == nil || isEncoded {
			return err
		}
		return i.encodeError(stream.Spec().Procedure, err)
	}
}
