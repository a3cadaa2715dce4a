//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestKeysSurviveReplacementOfWholePool(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t,
		scenario.Adversary{Behavior: cheat.InvalidShare, Operators: 1},
		scenario.Adversary{Behavior: cheat.AccusationFlood, Operators: 1, Probability: new(0.2)})
	l := newLifecycle(ctx, t, c)
	credential, recoveryKey := protocoltest.NewKey("spending").GetSigner(), protocoltest.NewKey("recovery").GetSigner()
	protocoltest.Require(l.Administrator.EnrollCredentials(ctx,
		client.Enrollment{SpendingKey: client.NewPrivateKey(credential), RecoveryKey: recoveryKey.Public()}))
	keys := []*client.Key{protocoltest.Require(l.createKey(0)), protocoltest.Require(l.createKey(1))}
	protocoltest.Require(l.Administrator.AuthorizeExport(ctx, keys[0].VaultID, recoveryKey))
	_, oldShares := l.requireUsableKey(keys[0], 31)
	l.joinOperators("spare", 2)
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	stopLoad := l.startLoad()

	for leaving := range slices.Chunk(c.ListNodes(cluster.RoleOperator), 7) {
		l.joinOperators("after-"+leaving[0].Name, len(leaving))
		for _, node := range leaving {
			if err := l.runAdmin("retire", node.Name); err != nil && !strings.Contains(err.Error(), "is ejected") {
				t.Fatal(err)
			}
		}
		for _, node := range leaving {
			l.waitForStatus(node, func(status *control.Status) bool {
				return status.Membership == "retired" || status.Membership == "ejected"
			})
		}
		l.stopOperators(leaving)
	}
	// The default margin is 26. The ejection of the one provable cheater does not wait for a repair.
	for _, key := range slices.Concat(keys, stopLoad()) {
		protocoltest.Require(l.Administrator.AuthorizeExport(ctx, key.VaultID, recoveryKey))
		l.requireUsableKey(key, 25)
		l.waitForProvenHolders(key, 25)
		l.requireSignature(key, credential)
	}
	protocoltest.Require(l.Administrator.AuthorizeExport(ctx, keys[0].VaultID, recoveryKey))
	current, mixed := l.requireUsableKey(keys[0], 25)
	for index := 1; index <= 15; index++ {
		mixed[index] = oldShares[index]
	}
	if current.Generation == 0 || mixed.yieldsKey(keys[0]) {
		t.Fatalf("shares of generations 0 and %d combine", current.Generation)
	}
	l.requireEjectedCheaters(1)
}

func TestKillsDuringResharesLeaveKeysUsable(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	keys := []*client.Key{protocoltest.Require(l.createKey(0)), protocoltest.Require(l.createKey(1))}
	operators := c.ListNodes(cluster.RoleOperator)
	for round, victims := range [][]*cluster.Node{operators[:10], c.ListNodes(cluster.RoleCoordinator),
		c.ListNodes(cluster.RoleReferee), operators, c.Nodes} {
		// Each key is reshared back to back, so that the kill meets the two at unrelated steps.
		var reshares errgroup.Group
		isKilled := make(chan struct{})
		for _, key := range keys {
			reshares.Go(func() error {
				for {
					if _, err := c.Administrator.ReshareKey(ctx, key.VaultID); err != nil {
						return fmt.Errorf("round %d: %w", round, err)
					}
					select {
					case <-isKilled:
						return nil
					default:
					}
				}
			})
		}
		time.Sleep(time.Duration(100+17*round) * time.Millisecond)
		err := c.KillNodes(victims)
		close(isKilled)
		requireNoError(t, errors.Join(err, c.RestartNodes(victims), c.WaitUntilReady(ctx, c.Nodes), reshares.Wait()))
		for _, key := range keys {
			if current, _ := l.requireUsableKey(key, 31); int(current.Generation) <= round {
				t.Fatalf("%s is at generation %d after round %d", key.VaultID, current.Generation, round)
			}
		}
	}
	l.requireEjectedCheaters(0)
}

func TestEpochRotationUnderLoadErasesOldSecrets(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	first := protocoltest.Require(l.createKey(0))
	stopLoad := l.startLoad()
	for _, node := range l.operators {
		if status, err := runKeyforge[control.Status](ctx, "operator", "rotate", "--config", node.Config); err != nil ||
			status.CurrentEpoch != 2 {
			t.Fatalf("rotation of %s returned %+v, error %v", node.Name, status, err)
		}
	}
	l.waitForBackupRequest()
	l.runClient("referee", "backup", "--output", filepath.Join(t.TempDir(), "archive"))
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool { return slices.Equal(status.StoredEpochs, []uint32{2}) })
		if epochs := protocoltest.Require(identity.ReadKeyFile(node.KeyFile)).Epochs; len(epochs) != 1 ||
			epochs[0].Epoch != 2 {
			t.Fatalf("the key file of %s holds %v, expected only epoch 2", node.Name, epochs)
		}
	}
	for _, key := range append(stopLoad(), first) {
		l.requireUsableKey(key, 31)
	}
	l.requireEjectedCheaters(0)
}

func TestRollingKillUnderLoadFailsNoRequest(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	stopLoad := l.startLoad()
	for _, node := range slices.Concat(c.ListNodes(cluster.RoleReferee), c.ListNodes(cluster.RoleCoordinator)) {
		l.restartNodes(node)
	}
	for nodes := range slices.Chunk(c.ListNodes(cluster.RoleOperator), 8) {
		l.restartNodes(nodes...)
	}
	for _, key := range stopLoad() {
		l.requireUsableKey(key, 31)
	}
	l.requireEjectedCheaters(0)
}
