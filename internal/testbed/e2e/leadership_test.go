package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestTransferLeaderFailsNoRequest(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	var load errgroup.Group
	var isFinished atomic.Bool
	for worker := range 3 {
		load.Go(func() (err error) {
			for index := 0; err == nil && !isFinished.Load(); index++ {
				_, err = c.Administrator.CreateKey(ctx, fmt.Sprintf("vault-%d-%d", worker, index), client.CreateOptions{})
			}
			return err
		})
	}
	for _, arguments := range [][]string{nil, {"referee-2"}, {"referee-2"}, {"referee-5"}, nil} {
		previous := protocoltest.Require(c.Administrator.GetStatus(ctx)).GetLeader()
		waitForOutput(t, ctx, c, "is the leader", append([]string{"referee", "transfer-leader"}, arguments...)...)
		leader := protocoltest.Require(c.Administrator.GetStatus(ctx)).GetLeader()
		if arguments == nil && leader == previous || arguments != nil && !slices.Contains(arguments, leader) {
			t.Errorf("transfer-leader %v moved leadership from %s to %s", arguments, previous, leader)
		}
	}
	isFinished.Store(true)
	requireNoError(t, load.Wait())
	waitForOutput(t, ctx, c, "not a referee", "referee", "transfer-leader", "referee-6")
}

func TestTwoReplicasRestartBesideADeadOne(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees[:1]))
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	time.Sleep(2 * time.Second) // Three replicas that stop at once leave no proof.
	requireNoError(t, c.KillNodes(referees[1:3]))
	requireNoError(t, c.RestartNodes(referees[1:3]))
	requireServiceResumes(t, ctx, c, key)
}
