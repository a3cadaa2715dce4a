package refereetest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// forkedCluster has two certified branches, because all replicas and witnesses have returned to earlier disks. The
// operators have followed the first branch, and the replicas run on the second, which is longer.
type forkedCluster struct {
	enrolledCluster
	firstDisk         replication.Storage
	firstWitnessDisks map[string]*kvtest.Memory
	firstBranch       *record.Checkpoint
}

func cloneStorage(storage replication.Storage) replication.Storage {
	return replication.Storage{Log: storage.Log.(*kvtest.Memory).Clone(), State: storage.State.(*kvtest.Memory).Clone()}
}

func startForkedCluster(t *testing.T) *forkedCluster {
	f := &forkedCluster{enrolledCluster: enrollTenant(StartCluster(t, Options{CommitteeSize: 7, Threshold: 5}))}
	commonDisks, commonWitnessDisks := f.storages, maps.Clone(f.WitnessDisks)
	for index, storage := range commonDisks {
		commonDisks[index] = cloneStorage(storage)
	}
	for name, disk := range commonWitnessDisks {
		commonWitnessDisks[name] = disk.Clone()
	}
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "first"), 5*time.Second))
	f.Loop.Advance(10 * time.Second)
	f.firstBranch, f.firstWitnessDisks = f.Leader.GetView().ComputeCheckpoint(), maps.Clone(f.WitnessDisks)
	f.firstDisk = f.DestroyReplicas()[0]
	f.replaceWitnessDisks(commonWitnessDisks, len(f.Operators))
	f.storages = commonDisks
	f.StartReplicas()
	f.WaitForLeader()
	for f.Leader.GetView().Size <= f.firstBranch.Size {
		f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty(
			fmt.Sprint("second-", f.Leader.GetView().Size))}))
	}
	f.WaitUntil("every operator stops at the fork", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(f.Operators, func(n *operator.Node) bool { return len(n.GetStatus().Forks) == 0 })
	})
	return f
}

func (f *forkedCluster) replaceWitnessDisks(disks map[string]*kvtest.Memory, operatorCount int) {
	for id, admitted := range f.Genesis.Operators[:operatorCount] {
		f.WitnessDisks[admitted.Name] = disks[admitted.Name]
		f.RestartOperator(protocol.OperatorID(id))
	}
}

func TestRestoreRefusesTwoConflictingSegmentsUntilOneIsDenied(t *testing.T) {
	f := startForkedCluster(t)
	f.DestroyReplicas()
	f.replaceWitnessDisks(f.firstWitnessDisks, 4)
	marker, err := f.RestoreFromWitnesses(0, RestoreSource{}, f.SignFence())
	if !errors.Is(err, recovery.ErrUnprovable) || !strings.Contains(err.Error(), "two segments of term 0 hold") ||
		marker.Term != 0 || marker.Ledger.Size >= f.firstBranch.Size {
		t.Fatalf("the marker is %+v and the error %v, expected a refusal before the fork", marker, err)
	}
	f.replaceWitnessDisks(f.firstWitnessDisks, 5)
	marker, err = f.RestoreFromWitnesses(0, RestoreSource{}, f.SignFence())
	if err != nil || marker.Ledger != segment.NewBoundary(f.firstBranch) {
		t.Fatalf("the marker is %+v and the error %v, expected the first branch", marker, err)
	}
}

func TestForkProcedureContinuesTheNamedSource(t *testing.T) {
	for _, sourceIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("sourceIndex=", sourceIndex), func(t *testing.T) {
			f := startForkedCluster(t)
			const forkText = "7 operators have stopped at a fork of the ledger or at lost entries: operator-"
			f.Loop.Advance(2 * message.ForkNoticeInterval)
			if !hasProblem(f.Leader, forkText) || f.Leader.GetStatus().IsReady() {
				t.Fatalf("the problems are %+v, expected a blocking one that names the operators", f.Leader.GetStatus().Problems)
			}
			secondDisk := f.DestroyReplicas()[1]
			f.storages[0], f.storages[1] = f.firstDisk, secondDisk
			f.StartReplicas()
			request := recovery.Request{AcceptsLoss: true}
			if _, err := f.ChooseRecovery(request); err == nil || !strings.Contains(err.Error(), "with --source") {
				t.Fatalf("the last resort returned %v, expected a request for --source", err)
			}
			f.ReplaceDisk(1 - sourceIndex)
			chosen := f.Replicas[sourceIndex].GetView().ComputeCheckpoint()
			request.Source = f.Genesis.Referees[sourceIndex].Name
			f.Recover(request)
			f.ResetOperators()
			for _, n := range f.Replicas {
				if prefix, err := n.GetView().ComputePrefixCheckpoint(chosen.Size); err != nil || prefix.Root != chosen.Root {
					t.Fatalf("a replica lacks the %d entries of %s; error: %v", chosen.Size, request.Source, err)
				}
			}
			f.RequireEqual("the key count", int(f.Leader.GetView().Counters.Keys), 2-sourceIndex)
			f.RequireRefusal(f.requestSignature(protocoltest.NewKey("enrolled").GetSigner()), refusal.CreatesSuspended)
			f.AcceptLossAsTenant()
			if hasProblem(f.Leader, "stopped at a fork") {
				t.Fatalf("the problems are %+v, expected no fork after the resets", f.Leader.GetStatus().Problems)
			}
			f.RequireSuccess(f.requestSignature(protocoltest.NewKey("enrolled").GetSigner()))
			f.CreateKeys(f.Leader, 1)
		})
	}
}
