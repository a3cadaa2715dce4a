package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestFormerMemberSendsAReceiptOnlyForASupersededShareThatItKeeps(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 1))
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	p.requireShares()
	f.received = nil
	f.queryStorage(1, issued)
	f.queryStorage(2, issued)
	f.loop.Advance(time.Second)
	if !f.hasReceipt(1) || f.hasReceipt(2) {
		t.Fatalf("the receipts of the generations are %v and %v, expected true and false", f.hasReceipt(1), f.hasReceipt(2))
	}
}
