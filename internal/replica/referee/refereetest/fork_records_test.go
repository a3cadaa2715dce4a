package refereetest

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func startForkWithRetention(t *testing.T) *forkedCluster {
	c := StartCluster(t, Options{OperatorCount: 8})
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(5 * time.Second)
	return forkCluster(enrolledCluster{Cluster: c})
}

func TestForkProcedureReinstatesAnAbandonedRecordBelowTheChosenSize(t *testing.T) {
	f := startForkWithRetention(t)
	abandoned := []*referee.Node{f.second, f.Replicas[f.abandoned[0]], f.Replicas[f.abandoned[1]]}
	revocation := ledgertest.SignCurrentAction(f.Genesis.GetAuthority(),
		&record.RevokeTenant{Name: f.Genesis.Tenants[0].Name})
	for _, n := range abandoned {
		n.SubmitAdminAction(revocation, func(uint64, error) {})
	}
	f.Loop.Advance(5 * time.Second)
	isRevoked := func(n *referee.Node) bool {
		return n.GetView().Registry.FindTenantByKey(f.Genesis.Tenants[0].Key).IsRevoked
	}
	if isRevoked(f.Leader) || !isRevoked(f.second) {
		t.Fatal("the revocation is not exclusive to the abandoned branch")
	}
	f.RequireSuccess(abandoned[1].CheckRetention(f.second.GetView().GetRetentionEndIndex()))
	for f.Leader.GetView().Size <= f.second.GetView().Size {
		f.TakeBackup()
	}
	f.continueChosenBranch(newEmptyStorage())
	if !isRevoked(f.Leader) {
		t.Fatal("the revocation of the abandoned branch was not reinstated")
	}
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
	f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
}

// Both branches add an auditor at the same ledger index, and operators copy each index from two replicas only.
func TestForkProcedureReinstatesAConfirmedRecordAtAnIndexOfBothBranches(t *testing.T) {
	f := startForkWithRetention(t)
	f.RequireSuccess(f.Replicas[f.abandoned[0]].CheckRetention(f.second.GetView().GetRetentionEndIndex()))
	f.continueChosenBranch(newEmptyStorage())
	knownissue.Bug{Name: "known-9-records-not-reinstated"}.ExpectFailure(t, func() error {
		return f.SubmitAction(&record.RevokeAuditor{Name: "abandoned"})
	})
}

func TestForkAfterARecoveryKeepsAConfirmedReplacement(t *testing.T) {
	c := StartCluster(t, Options{OperatorCount: 8})
	tenant, successor := c.Genesis.Tenants[0].Name, protocoltest.NewKey("successor").GetSigner()
	c.Leader.SubmitTenantRecord(ledgertest.NewEnroll(c.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(),
		protocoltest.NewKey("leaked").GetSigner(), nil), func(_ uint64, err error) { c.RequireSuccess(err) })
	c.Loop.Advance(time.Second)
	c.RestoreBackup(c.TakeBackup())
	c.AcceptLoss()
	c.CreateKeys(c.Leader, 1)
	for c.Leader.GetView().Size < 15 { // In the link's proof, one subtree then holds both the recovery and the fork.
		c.TakeBackup()
	}
	c.Loop.Advance(5 * time.Second)
	f := forkCluster(enrolledCluster{Cluster: c})
	link := ledgertest.NewLink(f.second.GetView(), tenant, successor)
	for _, n := range []*referee.Node{f.second, f.Replicas[f.abandoned[0]], f.Replicas[f.abandoned[1]]} {
		n.SubmitTenantRecord(link, func(uint64, error) {})
	}
	f.Loop.Advance(5 * time.Second)
	requireSuccessor := func(description string, n *referee.Node) {
		t.Helper()
		active := protocoltest.Require(n.GetView().GetEnrollment(tenant)).Active.Key
		if expected := ledgertest.EncodeKey(successor); !bytes.Equal(active, expected) {
			t.Fatalf("the spending key %s is %x, expected %x", description, active, expected)
		}
	}
	requireSuccessor("of the abandoned branch", f.second)
	f.RequireSuccess(f.Replicas[f.abandoned[0]].CheckRetention(f.second.GetView().GetRetentionEndIndex()))
	for f.Leader.GetView().Size <= f.second.GetView().Size { // Operators then store this branch's proof of the recovery.
		f.TakeBackup()
	}
	f.Loop.Advance(5 * time.Second)
	f.second.Stop()
	backup := f.TakeBackup()
	f.Intercept = nil
	f.RestoreBackup(backup)
	f.AcceptLoss()
	requireSuccessor("after the fork", f.Leader)
}
