package refereetest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// An export and a backup need only the read barrier.
func TestKnownIssueUnreachedLostMachinesServeExports(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	for _, admitted := range c.Genesis.Operators {
		c.SendMessage(c.Leader.GetIdentityKey(), admitted.SigningKey, &message.FenceRequest{Fence: *c.SignFence()})
	}
	isolateOperators(c, 7)
	c.Loop.Advance(time.Minute)
	if c.Operators[0].GetStatus().Witness.Term == 0 || c.Leader.CheckReadLease() == nil {
		t.Fatal("the witnesses lack the fence, or the leader has a lease")
	}
	knownissue.Bug{Name: "lost-machines-serve-exports"}.ExpectFailure(t, func() error {
		if waitForReadBarrier(c, c.Leader) == nil {
			return errors.New("a fenced replica passes the read barrier")
		}
		return nil
	})
}

// The absent witnesses, the emptied one and two liars may be the quorum that holds an entry which the replicas lack.
func TestKnownIssueOneEmptiedStoreBesideAbsentWitnessesStopsRestartedReplicas(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(5 * time.Second)
	startOnDisks(c, cloneReplicaDisks(c), func() {
		isolateOperators(c, 2)
		c.EmptyWitnessStore(2)
	})
	c.WaitForLeader()
	knownissue.Bug{Name: "one-emptied-store-stops-restarted-referee"}.ExpectFailure(t, func() error {
		return waitForReadBarrier(c, c.Leader)
	})
	c.Intercept = nil
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(waitForReadBarrier(c, c.Leader))
}

// No node that responds has any trace of the upgrade.
func TestKnownIssueOperatorsWithoutBothDirectoriesConfirmDisksFromBeforeWitnessing(t *testing.T) {
	c := StartCluster(t, Options{ProtocolVersion: protocol.Version5, CommitteeSize: 7, Threshold: 5})
	disks := cloneReplicaDisks(c)
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	c.Loop.Advance(5 * time.Second)
	c.CreateKeys(c.Leader, 1)
	startOnDisks(c, disks, func() { emptyWitnessStores(c, 0, 5, true) })
	c.WaitForLeader()
	c.RequireEqual("the key count after the rollback", int(c.Leader.GetView().Counters.Keys), 0)
	knownissue.Bug{Name: "empty-operators-confirm-unwitnessed-disks"}.ExpectFailure(t, func() error {
		if waitForReadBarrier(c, c.Leader) == nil && c.Leader.CheckReadLease() == nil {
			return errors.New("the leader serves reads from a ledger without the key")
		}
		return nil
	})
}

// The stores end as if a leader had equivocated: three hold the certified branch, and four a branch without a quorum.
// Two of those four have acknowledged the first branch too, and deny that.
func TestKnownIssueEquivocationWithLyingWitnessesBlocksTheRestore(t *testing.T) {
	c := StartCluster(t, sevenWitnesses)
	disks, commonStores := cloneReplicaDisks(c), maps.Clone(c.WitnessDisks)
	for name, store := range commonStores {
		commonStores[name] = store.Clone()
	}
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	firstStores := maps.Clone(c.WitnessDisks)
	startOnDisks(c, disks, func() {
		c.WitnessDisks = commonStores
		for id := range c.Operators {
			c.RestartOperator(protocol.OperatorID(id))
		}
		c.Intercept = func(m *Message) {
			m.IsDropped = HasType[*message.SegmentPiece](m) && slices.ContainsFunc(c.Genesis.Operators[:3],
				func(admitted protocol.Admission) bool { return admitted.SigningKey == m.To })
		}
	})
	c.WaitForLeader()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("second")}))
	c.Loop.Advance(time.Second)
	c.DestroyReplicas()
	for id, admitted := range c.Genesis.Operators[:3] {
		c.WitnessDisks[admitted.Name] = firstStores[admitted.Name]
		c.RestartOperator(protocol.OperatorID(id))
	}
	_, err := c.RestoreFromWitnesses(0, RestoreSource{}, c.SignFence())
	if err != nil && !strings.Contains(fmt.Sprint(err), "two segments of term 0 hold") {
		t.Fatalf("the restore returns %v, expected success or a conflict", err)
	}
	knownissue.Bug{Name: "equivocation-blocks-the-restore"}.ExpectFailure(t, func() error { return err })
}
