package operator

import (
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
