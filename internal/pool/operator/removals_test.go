package operator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestStartAddsTheRetirementsOfALastResortThatThePreviousReleaseHasCopied(t *testing.T) {
	const retiredName, restartTerm = "retired", 7
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	f.announceAction(f.commitAction(f.signAction(&record.RecoverLedger{RestartTerm: restartTerm, AcceptsLoss: true,
		RetiredOperators: []string{retiredName}})))
	database := p.crashProcess(math.MaxInt)
	batch := database.NewBatch()
	batch.Set([]byte(removalsKey), []byte{restartTerm, 0}) // An empty removalList.
	f.requireSuccess(batch.Commit(kv.Sync))
	removals := f.startProcess(database).retention.removed.removals
	if !slices.ContainsFunc(removals, func(r removal) bool { return r.name == retiredName }) {
		t.Errorf("the removals are %v, expected that of %q", removals, retiredName)
	}
}
