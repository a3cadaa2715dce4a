package apiserver

import (
	"cmp"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// recentLinkIndex holds the tenants that have extended a credential chain since the latest lossy recovery. An
// enrollment does not count, because it may repeat the root of a lost chain with higher links.
// It reads each retained record once.
type recentLinkIndex struct {
	mutex     sync.Mutex
	recovery  state.Recovery
	nextIndex uint64
	hasLink   map[string]bool
}

// precedesRecovery reports whether view has a lossy recovery after which tenant has signed no link.
func (x *recentLinkIndex) precedesRecovery(view *ledger.View, tenant string) (bool, error) {
	recovery := view.GetLatestLoss()
	if recovery.Index == 0 {
		return false, nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.recovery != recovery {
		// A link from before protocol version 6 does not say whether an operator returned it.
		x.recovery, x.nextIndex, x.hasLink = recovery, view.GetWitnessBaseSize(), make(map[string]bool)
	}
	var readErr error
	scanErr := view.ScanRetainedEntries(x.nextIndex, func(retained *state.RetainedEntry) bool {
		var entry *record.Record
		if entry, readErr = view.GetRecord(retained.Index); readErr != nil {
			return false
		}
		// A returned link does not count, because another operator may still return a higher one.
		if body, isLink := entry.Body.(*record.ExtendChain); isLink && !body.IsReturned {
			x.hasLink[body.Chain.Root.Tenant] = true
		}
		x.nextIndex = retained.Index + 1
		return true
	})
	return !x.hasLink[tenant], cmp.Or(scanErr, readErr)
}
