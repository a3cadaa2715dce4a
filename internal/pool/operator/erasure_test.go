package operator

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestRetiredOperatorWithOnlyAPendingShareKeepsItsKeyFile(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	pending := &sharestore.Pending{Entry: sharestore.Entry{Epoch: 1}}
	p.updateShares(func(t *sharestore.Transaction) error {
		t.PutPending(pending)
		return nil
	})
	p.erasure.erasableEpoch = record.FinalEpoch // The tests of referee/erasure cover its certification.
	f.registration = message.Registration{Membership: message.MembershipRetired, RetiredEpoch: math.MaxUint32}
	f.loop.Advance(time.Minute)
	f.requireEpochs(0, 1)
	if status := p.GetStatus(); status.Membership != "retired" || !status.KeyFileNeeded ||
		!strings.Contains(status.Reason, "shares that the ledger lacks") {
		t.Fatalf("the status with a pending share is %+v", status)
	}

	p.updateShares(func(t *sharestore.Transaction) error {
		t.DeletePending(pending)
		return nil
	})
	f.sendFromReplica(f.leader, new(message.EpochStatus))
	f.loop.Advance(time.Second)
	f.requireEpochs(0)
	if status := p.GetStatus(); status.KeyFileNeeded {
		t.Fatalf("the status without a pending share is %+v", status)
	}
}
