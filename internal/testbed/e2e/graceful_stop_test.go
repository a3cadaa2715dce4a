//go:build linux

package e2e

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// stoppingMiddleware ends a replica's context once the replica runs, and counts the disconnections after that.
type stoppingMiddleware struct {
	*referee.Node
	stop      context.CancelFunc
	isStopped bool
	// runningCount is the number of disconnections that reached a running replica.
	disconnectionCount, runningCount int
}

func (m *stoppingMiddleware) WrapSender(_ *daemon.Environment, network message.Sender) message.Sender {
	return network
}

func (m *stoppingMiddleware) WrapHandler(node message.Handler) message.Handler {
	m.Node = node.(*referee.Node)
	return m
}

func (m *stoppingMiddleware) HandleMessage(from signature.PublicKey, received message.Message) {
	m.Node.HandleMessage(from, received)
	if m.GetReplica().GetStatus().Running {
		m.isStopped = true
		m.stop()
	}
}

func (m *stoppingMiddleware) HandleDisconnect(peer signature.PublicKey) {
	if m.isStopped {
		m.disconnectionCount++
		if m.GetReplica().GetStatus().Running {
			m.runningCount++
		}
	}
	m.Node.HandleDisconnect(peer)
}

func TestStoppingReplicaExcludesNoPeer(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	replicas := c.ListNodes(cluster.RoleReferee)[:1]
	requireNoError(t, c.KillNodes(replicas))
	settings, err := config.LoadReferee(replicas[0].Config, config.Flags{})
	requireNoError(t, err)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	middleware := &stoppingMiddleware{stop: stop}
	requireNoError(t, refereed.RunWithMiddleware(ctx, settings, telemetry.New(slog.New(slog.DiscardHandler)), middleware))
	if middleware.disconnectionCount == 0 || middleware.runningCount > 0 {
		t.Fatalf("%d of %d links closed while the replica ran, expected none of at least one", middleware.runningCount,
			middleware.disconnectionCount)
	}
}

// The first run rejoins, and then ends as if its disk had lacked a boot. The test is not parallel: a child that another
// test forks holds this process's listeners until its exec, and the second run could not bind their ports.
func TestReplicaWithAnOutdatedBootRestartsInItsProcess(t *testing.T) {
	ctx, c := startCluster(t)
	replicas := c.ListNodes(cluster.RoleReferee)[:1]
	requireNoError(t, c.KillNodes(replicas))
	rejoinCount := 0
	run := cli.NewRunCommand("referee", config.LoadReferee,
		func(ctx context.Context, settings *config.Referee, observability *telemetry.Telemetry) error {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			middleware := &stoppingMiddleware{stop: stop}
			if err := refereed.RunWithMiddleware(ctx, settings, observability, middleware); err != nil || !middleware.isStopped {
				return err
			}
			rejoinCount++
			if rejoinCount == 1 {
				return replication.ErrOutdatedBoot
			}
			return nil
		})
	run.SetArgs([]string{"--config", replicas[0].Config, "--max-procs", "0"})
	run.SetErr(io.Discard)
	requireNoError(t, run.ExecuteContext(ctx))
	if rejoinCount != 2 {
		t.Fatalf("the process has rejoined %d times, expected 2", rejoinCount)
	}
}
