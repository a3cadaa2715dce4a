package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The operator follows a recovered ledger, and at its next start dials the machines that hold the abandoned branch.
func TestLostMachinesDoNotStopAnOperatorThatDialsThem(t *testing.T) {
	f := newFixture(t)
	f.issueKeys(6)
	abandoned := slices.Clone(f.outcomes)
	f.outcomes = f.outcomes[:1]
	f.issueKeys(3)
	recovered := f.outcomes
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(2 * lazySyncDelay)
	if status := p.GetStatus(); !status.Ready {
		t.Fatalf("the status on the recovered ledger is %+v", status)
	}
	disk := p.crashProcess(0)
	f.outcomes = abandoned
	p = f.startProcess(disk)
	f.loop.Advance(time.Minute)

	disk = p.crashProcess(0)
	f.outcomes = recovered // The lost machines have been disabled.
	p = f.startProcess(disk)
	f.loop.Advance(time.Minute)
	knownissue.Bug{Name: "lost-machines-stop-operator"}.ExpectFailure(t, p.checkBranch)
}
