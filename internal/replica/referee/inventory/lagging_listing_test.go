package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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

func TestFollowerWithoutLeaderListsNoIssuedKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	isolated := f.Followers[0]
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == isolated.GetIdentityKey() && refereetest.HasType[*message.Replication](m)
	}
	f.Loop.Advance(10 * time.Second)
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), time.Second))
	f.Loop.Advance(time.Second)
	missing := f.ListMissingKeys(isolated)
	if missing.IsServing {
		t.Fatal("IsServing is true without a leader")
	}
	knownissue.Bug{Name: "leaderless-replica-lists-issued-keys"}.ExpectFailure(t, func() error {
		if len(missing.Keys) > 0 {
			return fmt.Errorf("the listing has %d lost keys, expected none", len(missing.Keys))
		}
		return nil
	})
}
