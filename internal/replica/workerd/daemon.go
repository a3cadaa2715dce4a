// Package workerd is the daemon around a worker.Node.
package workerd

import (
	"context"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/cpuload"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Run serves as a separate worker until ctx ends.
func Run(ctx context.Context, settings *config.Worker, t *telemetry.Telemetry) error {
	return RunWithMiddleware(ctx, settings, t, nil)
}

// RunWithMiddleware is Run with the node's messages passing through middleware, unless that is nil.
func RunWithMiddleware(
	ctx context.Context, settings *config.Worker, t *telemetry.Telemetry, middleware daemon.Middleware,
) error {
	var node *worker.Node // No link is authorized before process.Run.
	process, err := daemon.Open(daemon.Options{Node: &settings.Node, Telemetry: t, Referees: settings.Referees,
		Listen: settings.Listen, Middleware: middleware,
		Authorize: func(key signature.PublicKey) (transport.Role, error) { return authorizePeer(node, key) }})
	if err != nil {
		return err
	}
	defer process.Close()
	replicaIndex := protocol.FindPartyByName(process.Genesis.Referees, settings.Replica)
	if replicaIndex < 0 {
		return fmt.Errorf("replica is %q, which the genesis does not list", settings.Replica)
	} else if process.Keys.RefereeSecret != nil || len(process.Keys.Epochs) > 0 {
		return errors.New("key_file is that of a replica or an operator: create a worker with `keyforge referee worker add`")
	}
	node = worker.NewNode(worker.NodeOptions{Authority: process.Authority, ReplicaIndex: replicaIndex,
		Loop: process.Loop, Sender: process.Sender, Logger: t.Logger, GetRoundTrip: process.Endpoint.GetRoundTrip,
		GetQueueSize: process.Endpoint.GetQueueSize,
		MeasureLoad:  cpuload.NewMeter(process.Loop).MeasureLoad,
		OnDirectory: func(directory *message.Directory, removed []signature.PublicKey) {
			process.ApplyDirectory(directory)
			process.SetOperatorCount(len(directory.Operators))
			for _, key := range removed {
				process.Endpoint.Disconnect(key)
			}
		},
		OnWorker: func(replica int, other protocol.Delegation, isListed bool) {
			if !node.IsOperator(other.Key) && (!isListed || replica > replicaIndex) { // One of two workers dials.
				process.UpdateWorkerLink(replica, other, isListed)
			}
		}})
	t.SetReadinessCheck(func() error {
		err := errors.New("the worker is stopping")
		process.Loop.Do(func() { err = node.CheckReadiness() })
		return err
	})
	process.Loop.Do(node.Start)
	process.Run(ctx, node)
	return nil
}

func authorizePeer(node *worker.Node, key signature.PublicKey) (transport.Role, error) {
	switch {
	case node.IsOperator(key):
		return transport.RoleOperator, nil
	case node.FindReplica(key) >= 0:
		return transport.RoleWorker, nil
	}
	return 0, fmt.Errorf("identity key %s is not that of an operator in the pool or of a listed worker", key)
}
