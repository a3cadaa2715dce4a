package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestListingIsIncompleteAfterAFailedReadBarrier(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, lost := f.TakeBackup(), createLateKey(f.Cluster, false)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = protocol.ContainsParty(f.Genesis.Referees, m.From) &&
			protocol.ContainsParty(f.Genesis.Referees, m.To) &&
			!refereetest.HasType[*message.LedgerStateQuery](m) && !refereetest.HasType[*message.LedgerState](m)
	}
	missing := f.RestoreBackup(backup)
	if len(missing.Keys) != 0 || missing.UnconfirmedKeyCount != 1 || missing.IsComplete() {
		t.Fatalf("the listing of a replica without peers is %+v, expected 1 unconfirmed key", missing)
	}
	f.Intercept = nil
	f.Loop.Advance(10 * time.Second)
	missing = f.ListMissingKeys(f.Replicas[0])
	if len(missing.Keys) != 1 || missing.Keys[0].PublicKey != string(lost) || !missing.IsComplete() {
		t.Fatalf("the listing is %+v, expected a complete one with key %x", missing, lost)
	}
}
