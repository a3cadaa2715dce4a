package operator

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestKnownIssueLostPinFreezesRecordedKey(t *testing.T) {
	f := newFixture(t)
	key := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	canDealUnderChain := func(firstSpendingKey string) bool {
		root := protocol.ChainRoot{Tenant: "alice", SpendingKey: []byte(firstSpendingKey), RecoveryKey: []byte("recovery")}
		descriptor := *f.cluster.NewReshare(key.session, key.record, 1).Descriptor
		descriptor.Pin = protocol.ComputePin(protocol.Digest{1}, root.ComputeDigest(descriptor.ClusterID))
		reshare := f.cluster.LoadSession(&descriptor, key.session.DeriveShares(key.record))
		return p.releaseToReshare(p.readShare(key.record.PublicKey), reshare.Session) != nil
	}
	if !canDealUnderChain("lost") { // The ledger never records this reshare.
		t.Fatal("the holder refuses the first pin")
	}
	knownissue.Bug{Name: "lost-pin-freezes-recorded-key"}.ExpectFailure(t, func() error {
		if !canDealUnderChain("next") {
			return errors.New("the holder refuses the tenant's next chain")
		}
		return nil
	})
}
