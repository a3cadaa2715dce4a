package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// No record names the recovery from a backup at protocol version 3, so its replicas prove none.
func TestOperatorServesItsPinnedLedgerWithoutTheFollowedRecovery(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(2)
	p := f.startProcess(kvtest.NewMemory())
	p.retention.restartTerm = 1000
	p.retention.storeProgress()
	f.loop.Advance(2 * lazySyncDelay)
	p = f.startProcess(p.crashProcess(0))
	f.loop.Advance(time.Minute)
	if status := p.GetStatus(); !status.Ready || p.retention.restartTerm != 1000 {
		t.Fatalf("the status with restartTerm %d is %+v, expected a ready operator", p.retention.restartTerm, status)
	}
}
