package refereetest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// sevenWitnesses has f = 2 and W = X = 5.
var sevenWitnesses = Options{CommitteeSize: 7, Threshold: 5}

func cloneReplicaDisks(c *Cluster) (disks []replication.Storage) {
	for _, storage := range c.storages {
		disks = append(disks, replication.Storage{Log: storage.Log.(*kvtest.Memory).Clone(),
			State: storage.State.(*kvtest.Memory).Clone()})
	}
	return disks
}

// emptyWitnessStores empties those of the operators from startID to endID, and their data directories if emptiesData.
func emptyWitnessStores(c *Cluster, startID, endID protocol.OperatorID, emptiesData bool) {
	for id := startID; id < endID; id++ {
		if emptiesData {
			c.EmptyDataDirectory(id)
		}
		c.EmptyWitnessStore(id)
	}
}

// isolateOperators drops every message from and to the first count operators.
func isolateOperators(c *Cluster, count int) {
	c.Intercept = func(m *Message) {
		m.IsDropped = slices.ContainsFunc(c.Genesis.Operators[:count], func(admitted protocol.Admission) bool {
			return admitted.SigningKey == m.From || admitted.SigningKey == m.To
		})
	}
}

// startOnDisks stops all replicas, calls injectFault, and starts them on disks.
func startOnDisks(c *Cluster, disks []replication.Storage, injectFault func()) {
	c.DestroyReplicas()
	c.Intercept = nil
	injectFault()
	copy(c.storages[:], disks)
	c.Sent = nil
	c.StartReplicas()
	c.Loop.Advance(5 * time.Second)
}

// requireNoOutput requires that the replicas, whose ledgers lack a key, serve no read and send no piece or anchor.
func requireNoOutput(c *Cluster, expectedProblem string) {
	c.Helper()
	c.WaitForLeader()
	c.RequireEqual("the key count after the rollback", int(c.Leader.GetView().Counters.Keys), 0)
	c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(15 * time.Second)
	for index, n := range c.Replicas {
		if waitForReadBarrier(c, n) == nil && n.CheckReadLease() == nil {
			c.Fatalf("replica %d serves reads from a ledger without the key", index)
		}
	}
	c.RequireEqual("the piece count", len(ListSent[*message.SegmentPiece](c)), 0)
	c.RequireEqual("the anchor count", len(ListSent[*message.LedgerSizeResponse](c)), 0)
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !strings.Contains(problems, expectedProblem) {
		c.Fatalf("the problems are %s, expected %q", problems, expectedProblem)
	}
}

// requireAnchoredService requires a new key, reads on every replica, and a first position in every store.
func requireAnchoredService(c *Cluster) {
	c.Helper()
	c.Loop.Advance(5 * time.Second)
	c.WaitForLeader()
	c.CreateKeys(c.Leader, 1)
	for _, n := range c.Replicas {
		c.RequireSuccess(waitForReadBarrier(c, n))
		c.RequireSuccess(n.CheckReadLease())
	}
	for id, n := range c.Operators {
		if n.GetStatus().Witness.FirstPosition == nil {
			c.Fatalf("the store of operator %d has no first position", id)
		}
	}
}

func TestEmptiedStoresConfirmNoRolledBackLedger(t *testing.T) {
	for name, emptiedCount := range map[string]protocol.OperatorID{"beside absent ones": 3, "all others": 5} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, sevenWitnesses)
			isolateOperators(c, 2)
			disks := cloneReplicaDisks(c)
			c.CreateKeyOnce("vault", 20*time.Second)
			c.Loop.Advance(time.Second)
			startOnDisks(c, disks, func() { emptyWitnessStores(c, 2, 2+emptiedCount, true) })
			requireNoOutput(c, fmt.Sprintf("%d of the 7 witnesses have lost their stores", emptiedCount))
		})
	}
}

func TestRestoreRefusesAfterRolledBackReplicasHaveRunBesideEmptiedStores(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	disks := cloneReplicaDisks(c)
	c.CreateKeys(c.Leader, 1)
	startOnDisks(c, disks, func() { emptyWitnessStores(c, 0, 7, true) })
	disks = c.DestroyReplicas()
	marker, err := c.RestoreFromWitnesses(0, RestoreSource{Disk: &disks[0]}, c.SignFence())
	if marker.Term != 0 || !strings.Contains(fmt.Sprint(err), "0 of 7 witnesses can show") {
		t.Fatalf("the restore returns %+v and %v, expected a refusal", marker, err)
	}
	c.StartReplicas()
	c.Recover(recovery.Request{AcceptsLoss: true})
	c.RequireSuccess(waitForReadBarrier(c, c.Leader))
	c.RequireSuccess(c.Leader.CheckReadLease())
	c.RestartAllReplicas()
	c.WaitForLeader()
	c.Loop.Advance(time.Second)
	c.RequireSuccess(waitForReadBarrier(c, c.Leader))
}

// Two replicas keep running and pass the read barrier, but they have signed nothing of the lost key.
func TestTwoRunningReplicasDoNotReplaceEmptiedStores(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	rollBackQuorum(c, false, 200*time.Millisecond)
	emptyWitnessStores(c, 0, 7, true)
	c.Sent = nil
	c.Loop.Advance(2 * time.Second)
	requireNoOutput(c, "have lost their stores")
}

func TestStoresWithOnlyAFirstPositionConfirmNoShorterLedger(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	disks := cloneReplicaDisks(c)
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(5 * time.Second)
	emptyWitnessStores(c, 0, 7, false)
	c.Loop.Advance(2 * time.Second)
	for id, n := range c.Operators {
		if store := n.GetStatus().Witness; store.FirstPosition == nil || store.HeadSize > 0 {
			t.Fatalf("the store of operator %d is %+v, expected a first position and no segment", id, store)
		}
	}
	startOnDisks(c, disks, func() {})
	requireNoOutput(c, "rolled back")
}

func TestEmptiedStoresRejoinWhileThreeReplicasHaveRun(t *testing.T) {
	for name, injectFault := range map[string]func(*Cluster){
		"no restart": func(*Cluster) {},
		"an election": func(c *Cluster) {
			c.RestartReplica(c.Leader)
			c.RestartReplica(c.Followers[0])
		},
		"a rolling restart": func(c *Cluster) {
			for _, n := range slices.Clone(c.Replicas) {
				c.RestartReplica(n)
				c.Loop.Advance(3 * time.Second)
			}
		},
		"no leader": func(c *Cluster) {
			c.Intercept = func(m *Message) { m.IsDropped = true }
			c.Loop.Advance(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, sevenWitnesses)
			c.CreateKeys(c.Leader, 1)
			isolateOperators(c, 7)
			c.RequireSuccess(c.SubmitAction(new(record.RotatePool))) // It stays unwitnessed.
			injectFault(c)
			c.Loop.Advance(15 * time.Second)
			emptyWitnessStores(c, 0, 7, false)
			c.Intercept = nil
			c.Loop.Advance(10 * time.Second)
			requireAnchoredService(c)
			c.RestartAllReplicas()
			requireAnchoredService(c)
		})
	}
}

func TestRestartedReplicasNeedExactlyXAnchoredStores(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	c.Loop.Advance(time.Second)
	kept := c.WitnessDisks[c.Genesis.Operators[0].Name].Clone()
	startOnDisks(c, cloneReplicaDisks(c), func() { emptyWitnessStores(c, 0, 3, false) })
	requireNoOutput(c, "3 of the 7 witnesses have lost their stores, and 4 others confirm")
	c.WitnessDisks[c.Genesis.Operators[0].Name] = kept
	c.RestartOperator(0)
	requireAnchoredService(c)
}

func TestDisksFromBeforeAnUpgradeServeNothing(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		for _, emptiedCount := range []protocol.OperatorID{0, 7} {
			t.Run(fmt.Sprintf("version %d, %d emptied stores", version, emptiedCount), func(t *testing.T) {
				c := StartCluster(t, Options{ProtocolVersion: version, CommitteeSize: 7, Threshold: 5})
				c.RegisterFirstEpochs()
				c.Loop.Advance(5 * time.Second)
				c.RequireSuccess(waitForReadBarrier(c, c.Leader))
				c.RequireSuccess(c.Leader.CheckReadLease())
				disks := cloneReplicaDisks(c)
				c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
				c.Loop.Advance(5 * time.Second)
				c.CreateKeys(c.Leader, 1)
				c.Loop.Advance(10 * time.Second) // The operators sync their pinned checkpoints.
				startOnDisks(c, disks, func() { emptyWitnessStores(c, 0, emptiedCount, false) })
				requireNoOutput(c, "rolled back")
				c.RequireEqual("the count of signed checkpoints", len(ListSent[*message.CheckpointSignature](c)), 0)
			})
		}
	}
}

func TestEmptiedStoresDoNotReviveAFencedTerm(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	for _, admitted := range c.Genesis.Operators[:5] {
		c.SendMessage(c.Leader.GetIdentityKey(), admitted.SigningKey, &message.FenceRequest{Fence: *c.SignFence()})
	}
	c.Loop.Advance(6 * time.Second)
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !strings.Contains(problems, "have fenced") {
		t.Fatalf("the problems are %s, expected the fence", problems)
	}
	c.Sent = nil
	emptyWitnessStores(c, 0, 5, false)
	c.Loop.Advance(time.Second)
	requireNoOutput(c, "have lost their stores")
}
