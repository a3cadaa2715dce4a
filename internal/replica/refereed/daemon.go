// Package refereed is the daemon around a referee.Node: its disk, links, API server and metrics.
package refereed

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/network/tunnel"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/cpuload"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/heap"
	"github.com/fuller-keyforge/keyforge/internal/node/host"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const diskCheckInterval = time.Second

// Initialize writes the first disk of one replica of a new cluster. To a starting replica, an empty directory means
// wiped.
func Initialize(dataDirectory string, genesis *protocol.Genesis) error {
	storage, err := replication.OpenStorage(dataDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return errors.Join(referee.Bootstrap(storage, genesis), storage.Close())
}

// Run serves as a referee replica until ctx ends or the disk fails.
func Run(ctx context.Context, settings *config.Referee, t *telemetry.Telemetry) error {
	heap.UseHugePages() // See journal/record-copies.md.
	return RunWithMiddleware(ctx, settings, t, nil)
}

// RunWithMiddleware is Run with middleware between the node and the network.
func RunWithMiddleware(
	ctx context.Context, settings *config.Referee, t *telemetry.Telemetry, middleware daemon.Middleware,
) (err error) {
	storage, err := replication.OpenStorage(settings.DataDirectory, t.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	marker, err := recovery.ReadMarker(storage)
	if err != nil {
		return err
	}
	var current atomic.Pointer[referee.Node]
	apiTunnels := tunnel.NewListener()
	var process *daemon.Process
	process, err = daemon.Open(daemon.Options{Node: &settings.Node, Telemetry: t, Referees: settings.Referees,
		Listen: settings.Listen, Middleware: middleware, ConnectAPI: apiTunnels.Connect,
		DataDirectory: settings.DataDirectory,
		HandleProbe: func(id signature.PublicKey) protocol.Version {
			process.Loop.Do(func() { current.Load().RecordProbe(id) })
			return current.Load().GetView().GetProtocolVersion()
		},
		Authorize: func(key signature.PublicKey) (transport.Role, error) { return authorizePeer(current.Load(), key) }})
	if err != nil {
		return err
	}
	defer process.Close()
	if err := OpenRefereeSecret(process.Keys, settings); err != nil {
		return err
	}

	failures, pendingRecoveries := make(chan error, 1), make(chan *record.SignedAction, 1)
	api := &backend{loop: process.Loop, recorder: process.Recorder}
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "keyforge_referee_session_duration_seconds",
		Help: "Time from the opening of a session to its closing record.", Buckets: prometheus.ExponentialBuckets(0.005, 2,
			13)}, []string{"outcome"})
	meter := cpuload.NewMeter(process.Loop)
	node, err := referee.NewNode(referee.Options{Genesis: process.Genesis, Keys: process.Keys, Storage: storage,
		Name: settings.Name, Authority: process.Authority, Loop: process.Loop, Sender: process.Sender,
		Random: rand.Reader, WallClock: time.Now, Logger: t.Logger, Settings: convertSettings(settings),
		ReplicationLimits: replication.Limits{MaxLogBytes: uint64(settings.MaxRaftLogMB) << 20},
		OnFailure:         func(err error) { failures <- err }, OnDirectory: process.ApplyDirectory,
		OnLeadershipChange: api.setLeadership, MeasureLoad: meter.MeasureLoad, GetStealPercent: meter.GetStealPercent,
		IsSaturatedByOwnWork: meter.IsSaturatedByOwnWork, IsReceiving: process.IsReceiving,
		AuthorityStore: process.AuthorityStore,
		GetRoundTrip:   process.Endpoint.GetRoundTrip,
		GetQueueSize:   process.Endpoint.GetQueueSize,
		RunsPreviousRelease: func(peer signature.PublicKey) bool {
			return errors.Is(process.CheckLink(peer), transport.ErrPreviousRelease)
		},
		OnWorker: func(_ int, worker protocol.Delegation, isListed bool) {
			if _, hasOtherRole := current.Load().FindPeer(worker.Key); !isListed && !hasOtherRole {
				process.Endpoint.Disconnect(worker.Key)
			}
		},
		OnPendingRecovery: func(authorization *record.SignedAction) {
			select {
			case <-pendingRecoveries: // It is superseded. The loop is the only sender, and so never blocks.
			default:
			}
			pendingRecoveries <- authorization
		},
		OnSessionClosed: func(state state.SessionState, duration time.Duration) {
			durations.WithLabelValues(state.String()).Observe(duration.Seconds())
		}})
	if err != nil {
		return err
	}
	api.node = node
	current.Store(node)
	listener, err := net.Listen("tcp", settings.APIListen)
	if err != nil {
		return fmt.Errorf("api_listen: %w", err)
	}
	t.Registry.MustRegister(durations, collector{node, process.Loop})
	t.SetReadinessCheck(func() (err error) {
		err = errStopping
		process.Loop.Do(func() { err = node.CheckReadiness() })
		return err
	})
	process.Loop.Do(func() { err = node.Start() })
	if err != nil {
		return errors.Join(err, listener.Close())
	}

	workers := &workerWatcher{directory: settings.WorkerDirectory, process: process, node: node}
	workers.loadWorkers()

	tasks, ctx := errgroup.WithContext(ctx)
	linkContext, closeLinks := context.WithCancel(context.WithoutCancel(ctx))
	tasks.Go(func() error {
		process.Run(linkContext, node)
		return nil
	})
	tasks.Go(func() error { // A running node would take its own closing links for failures of its peers.
		<-ctx.Done()
		process.Loop.Do(node.Stop)
		closeLinks()
		return nil
	})
	addresses := query.NewAddressIndex(storage.State, addressIndexPrefix)
	tasks.Go(func() error {
		addressIndexer{addresses, api.GetView, newSpareTimeCheck(process), t.Logger}.runIndexer(ctx)
		return nil
	})
	tasks.Go(func() error {
		compactPrunedRows(ctx, api.GetView, storage.StateCompactor, t.Logger)
		return nil
	})
	tasks.Go(func() error {
		return apiserver.Serve(ctx, listener, apiserver.Options{Backend: api, Genesis: process.Genesis, Keys: process.Keys,
			Authority: process.Authority, Settings: settings, Logger: t.Logger, Metrics: t.Registry,
			GetConnectionLimit: func() int { return process.Host.PlanDescriptors().APIConnectionCount },
			HostMemory:         process.Host.MemoryLimit,
			IsImpaired:         node.GetReplica().GetMonitor().IsImpaired, Tunnels: apiTunnels, DialTunnel: process.DialAPI,
			UsesConfiguredAddress: process.UsesConfiguredAddress, PendingRecoveries: pendingRecoveries,
			RecoveryMarker: marker, Addresses: addresses})
	})
	tasks.Go(func() error {
		for ticks := time.Tick(diskCheckInterval); ; {
			space, err := host.ReadDiskSpace(settings.DataDirectory)
			if err != nil {
				return err
			}
			process.Loop.Do(func() { node.SetFreeDiskSpace(space.GetUsableBytes()) })
			workers.loadWorkers()
			process.SetOperatorCount(len(api.GetView().Registry.Operators))
			select {
			case err := <-failures:
				return err
			case <-ctx.Done():
				return nil
			case <-ticks:
			}
		}
	})
	return tasks.Wait()
}

func convertSettings(settings *config.Referee) machine.Settings {
	return machine.Settings{MinFreeDiskBytes: uint64(settings.MinFreeDiskMB) << 20,
		MinLiveHolders: int(settings.Repair.MinLiveHolders), RepairRate: int(settings.Repair.Rate),
		LostAfter: time.Duration(settings.Repair.LostAfter), SampleInterval: time.Duration(settings.Repair.SampleInterval),
		KeepsHistory:     settings.KeepHistory,
		ClosingDelay:     time.Duration(settings.ClosingDelay),
		EnrollmentDelay:  time.Duration(settings.EnrollmentDelay),
		MinGenerationAge: time.Duration(settings.Repair.MinGenerationAge)}
}

// authorizePeer is safe outside the loop. Removed operators may still connect, to learn their status.
func authorizePeer(node *referee.Node, key signature.PublicKey) (transport.Role, error) {
	switch peer, _ := node.FindPeer(key); peer.Role {
	case machine.RoleReplica:
		return transport.RoleReferee, nil
	case machine.RoleCoordinator:
		return transport.RoleCoordinator, nil
	case machine.RoleOperator:
		return transport.RoleOperator, nil
	case machine.RoleWorker:
		return transport.RoleWorker, nil
	}
	return 0, fmt.Errorf("identity key %s is not that of a referee, a coordinator or an admitted operator, and no "+
		"replica lists it as a worker", key)
}
