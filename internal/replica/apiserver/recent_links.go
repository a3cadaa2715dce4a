package apiserver

import (
	"cmp"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// recentLinkIndex holds the tenants that have started or extended a credential chain since the latest lossy recovery.
// It reads each retained record once.
type recentLinkIndex struct {
	mutex     sync.Mutex
	recovery  ledger.LossyRecovery
	nextIndex uint64
	hasLink   map[string]bool
}

// precedesRecovery reports whether view has a lossy recovery after the highest link of tenant.
func (x *recentLinkIndex) precedesRecovery(view *ledger.View, tenant string) (bool, error) {
	recovery := view.GetLatestRecovery()
	if recovery.Index == 0 {
		return false, nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.recovery != recovery {
		x.recovery, x.nextIndex, x.hasLink = recovery, recovery.Index, make(map[string]bool)
	}
	var readErr error
	scanErr := view.ScanRetainedEntries(x.nextIndex, func(retained *ledger.RetainedEntry) bool {
		var entry *record.Record
		if entry, readErr = view.GetRecord(retained.Index); readErr != nil {
			return false
		}
		switch body := entry.Body.(type) {
		case *record.ExtendChain:
			if !ledger.IsReturnedLinkTime(entry.Time) { // Another operator may still return a higher link.
				x.hasLink[body.Chain.Root.Tenant] = true
			}
		case *record.Enroll:
			if len(body.RecoveryKey) > 0 {
				x.hasLink[body.ID.Tenant] = true
			}
		}
		x.nextIndex = retained.Index + 1
		return true
	})
	return !x.hasLink[tenant], cmp.Or(scanErr, readErr)
}
