package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestLaggingFollowerListsNothingThatTheLedgerHolds(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	lagging, startTime := f.Followers[0], f.Loop.Now()
	f.Intercept = func(m *refereetest.Message) { // The delay grows slowly, so that the follower keeps its leader.
		if m.To == lagging.GetIdentityKey() && refereetest.HasType[*message.Replication](m) {
			m.Delay += min((f.Loop.Now()-startTime)/10, 500*time.Millisecond)
		}
	}
	f.Loop.Advance(5 * time.Second)
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), time.Second))
	f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
	f.Loop.Advance(150 * time.Millisecond)
	f.RequireEqual("the follower's key count", int(lagging.GetView().Counters.Keys), 0)
	missing := f.ListMissingKeys(lagging)
	if !missing.IsServing || len(missing.Keys)+len(missing.Records) > 0 {
		t.Fatalf("IsServing is %t, with %d keys and %d records, expected true and none", missing.IsServing,
			len(missing.Keys), len(missing.Records))
	}
}

func (f fixture) requireRefusedListing(n *referee.Node) {
	f.Helper()
	isFinished := false
	n.ListMissingKeys(time.Second, func(missing *status.MissingKeys, err error) {
		if err == nil {
			f.Fatalf("the listing has %d lost keys, expected a refusal", len(missing.Keys))
		}
		f.RequireRefusal(err, refusal.NoQuorum)
		isFinished = true
	})
	f.WaitUntil("the listing ends", 10*time.Second, func() bool { return isFinished })
}

// dropReplicationTo leaves the receivers without a leader.
func (f fixture) dropReplicationTo(receivers ...*referee.Node) {
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.Replication](m) &&
			slices.ContainsFunc(receivers, func(n *referee.Node) bool { return m.To == n.GetIdentityKey() })
	}
	f.Loop.Advance(10 * time.Second)
}

func TestFollowerWithoutLeaderListsNoIssuedKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.dropReplicationTo(f.Followers[:2]...) // Each has one peer with the same ledger.
	f.createKey("vault")
	f.requireRefusedListing(f.Followers[0])

	f.dropReplicationTo(f.Replicas...)
	f.requireRefusedListing(f.Followers[0])
	if missing := f.ListMissingKeys(f.Followers[2]); missing.IsServing || len(missing.Keys) > 0 {
		t.Fatalf("IsServing of a current replica is %t, with %d keys, expected false and none", missing.IsServing,
			len(missing.Keys))
	}
}

func TestPartitionedReplicaIgnoresThePeerReportsOfAnEarlierListing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	isolated := f.Followers[0]
	f.dropReplicationTo(isolated)
	f.RequireEqual("the lost key count", len(f.ListMissingKeys(isolated).Keys), 0)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == isolated.GetIdentityKey() && isolated.GetView().Registry.FindOperatorByKey(m.From) == nil
	}
	f.createKey("vault")
	f.requireRefusedListing(isolated)
}

func TestReplicaThatMissedTheEndOfARecoveryListsNoIssuedKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.Loop.Advance(10 * time.Second)
	isolated := f.Replicas[0]
	f.dropReplicationTo(isolated)
	f.Leader = f.Replicas[slices.IndexFunc(f.Replicas, (*referee.Node).IsLeading)]
	f.AcceptLossAsTenant()
	f.createKey("vault")
	f.RequireEqual("the ledger index of its latest recovery", int(isolated.GetView().GetLatestRecovery().Index), 0)
	f.requireRefusedListing(isolated)
}
