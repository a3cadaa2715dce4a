package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// Without the referee, a share cannot be recomputed.
func TestLossOfTheRefereeSyncsTheShares(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	keys := f.issueKeys(2)
	f.loop.Advance(2 * time.Second)
	p.requireShares(keys...)
	for _, replica := range f.cluster.Genesis.Referees[:3] {
		p.HandleDisconnect(replica.Key)
	}
	f.loop.Advance(10 * time.Millisecond)
	f.startProcess(p.crashProcess(0)).requireShares(keys...)
}

// After a power loss, fewer than t holders may have the new generation, so the others must still have the old one.
func TestShareOfALostKeyOutlastsItsReshareUntilTheOthersHaveSynced(t *testing.T) {
	for _, c := range []struct {
		name                          string
		firstMember, restoredSize     int
		timeAfterReshare              time.Duration
		expectedUnrecordedGenerations []uint32
	}{
		{"member of both generations", 0, 0, lazySyncDelay + time.Second, []uint32{0, 1}},
		{"replaced member", 1, 0, lazySyncDelay + time.Second, []uint32{0}},
		{"just before the lifetime ends", 0, 0, supersededShareLifetime - time.Second, []uint32{0, 1}},
		{"after the lifetime", 0, 0, 4 * supersededShareLifetime, []uint32{1}},
		{"the ledger has the old generation", 0, 1, lazySyncDelay + time.Second, []uint32{1}},
		{"the ledger has both", 0, 2, lazySyncDelay + time.Second, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture(t)
			p := f.startProcess(kvtest.NewMemory())
			issued := f.issueKeys(1)[0]
			f.loop.Advance(time.Minute)
			keys := []issuedKey{issued, f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, c.firstMember))}
			f.loop.Advance(c.timeAfterReshare)
			disk := p.crashProcess(p.database.CountUnsynced())

			f.outcomes = f.outcomes[:c.restoredSize]
			p = f.startProcess(disk)
			f.loop.Advance(4 * supersededShareLifetime)
			p.ReplayOutcomes(true)
			f.issueKeys(1)
			f.loop.Advance(4 * supersededShareLifetime)
			var generations []uint32
			for _, share := range p.listUnrecorded(issued.record.PublicKey) {
				f.requireValidShare(keys[share.Generation], share)
				generations = append(generations, share.Generation)
			}
			if !slices.Equal(generations, c.expectedUnrecordedGenerations) {
				t.Fatalf("the unrecorded generations are %v, expected %v", generations, c.expectedUnrecordedGenerations)
			}
		})
	}
}
