package refereetest

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// rollBackQuorum issues a key on three replicas, of which one runs on a new machine. Then that replica's old machine
// and two old disks take their places. The other two replicas have missed the key, and restart if restartsAll is set.
// They stay partitioned for delay after the key.
func rollBackQuorum(c *Cluster, restartsAll bool, delay time.Duration) (publicKey []byte) {
	quorum := []int{slices.Index(c.Replicas, c.Leader), slices.Index(c.Replicas, c.Followers[0]),
		slices.Index(c.Replicas, c.Followers[1])}
	c.Loop.Advance(time.Second)
	var oldDisks []replication.Storage
	for _, index := range quorum {
		oldDisks = append(oldDisks, replication.Storage{Log: c.storages[index].Log.(*kvtest.Memory).Clone(),
			State: c.storages[index].State.(*kvtest.Memory).Clone()})
	}
	c.ReplaceDisk(quorum[2])
	c.Loop.Advance(5 * time.Second)
	c.Intercept = func(m *Message) {
		from, to := protocol.FindParty(c.Genesis.Referees, m.From), protocol.FindParty(c.Genesis.Referees, m.To)
		m.IsDropped = from >= 0 && to >= 0 && slices.Contains(quorum, from) != slices.Contains(quorum, to)
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 10*time.Second))
	c.Loop.Advance(delay)
	publicKey = c.GetKey(c.Leader, "vault").Record.PublicKey

	for offset, index := range quorum {
		c.stopReplica(index)
		c.storages[index] = oldDisks[offset]
	}
	c.Intercept = nil
	if restartsAll {
		c.RestartAllReplicas()
	} else {
		for _, index := range quorum {
			c.startReplicaOn(index, c.storages[index])
		}
	}
	return publicKey
}

// The other two replicas see only an election, and so do not repeat the check after their starts.
func TestImmediateRollbackOfThreeDisksServesNoRead(t *testing.T) {
	c := StartCluster(t, Options{})
	rollBackQuorum(c, false, 200*time.Millisecond)
	passedCount := 0
	for range 1500 {
		for index, n := range c.Replicas {
			n.RequestReadBarrier(func(err error) {
				if err != nil {
					return
				}
				if passedCount++; n.CheckReadLease() == nil {
					t.Fatalf("replica %d serves a read from a ledger with %d keys", index, n.GetView().Counters.Keys)
				}
			})
		}
		c.Loop.Advance(10 * time.Millisecond)
	}
	if passedCount == 0 {
		t.Fatal("no read barrier has passed, so the test does not reach the lease")
	}
}

// A witness that has missed the lost segments would store the new branch, which a restore then cannot rule out.
func TestImmediateRollbackOfThreeDisksSendsNoSegment(t *testing.T) {
	c := StartCluster(t, Options{})
	rollBackQuorum(c, false, 200*time.Millisecond)
	c.Sent = nil
	c.Loop.Advance(time.Second)
	c.WaitForLeader()
	size := c.Leader.GetView().Size
	c.StartCreate(c.Leader, "other")
	c.Loop.Advance(10 * time.Second)
	if c.Leader.GetView().Size == size || len(ListSent[*message.SegmentProposal](c)) == 0 {
		t.Fatal("the leader has proposed no segment of the new branch, so the test does not reach the followers' check")
	}
	c.RequireEqual("the piece count", len(ListSent[*message.SegmentPiece](c)), 0)
}

func TestOldMachineBesideTwoOldDisksServesNothingAndLosesNoKey(t *testing.T) {
	for name, restartsAll := range map[string]bool{"two replicas were down": true, "two were partitioned": false} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, Options{})
			publicKey := rollBackQuorum(c, restartsAll, 10*time.Second)
			c.Loop.Advance(5 * time.Second)
			c.WaitForLeader()
			c.RequireEqual("the key count after the rollback", int(c.Leader.GetView().Counters.Keys), 0)
			for index, n := range c.Replicas {
				if waitForReadBarrier(c, n) == nil {
					t.Errorf("replica %d serves reads from a ledger without the key", index)
				}
			}
			size := c.Leader.GetView().Size
			c.StartCreate(c.Leader, "vault")
			c.Sent = nil
			c.Loop.Advance(10 * time.Second)
			for _, signed := range ListSent[*message.CheckpointSignature](c) {
				if signed.Size > size {
					t.Fatalf("a replica has signed %d entries of the rolled-back ledger", signed.Size)
				}
			}

			disks := c.DestroyReplicas()
			fence := c.SignFence()
			for index := range 2 {
				_, err := c.RestoreFromWitnesses(index, RestoreSource{Disk: &disks[index]}, fence)
				c.RequireSuccess(err)
			}
			c.StartReplicas()
			c.Recover(recovery.Request{})
			c.RequireSharing(c.ExportShares(c.GetKey(c.Leader, "vault").Record.PublicKey), publicKey, 0, 4)
		})
	}
}
