package apiserver

import (
	"cmp"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// linkHistory locates the records that the signer of a tenant's next link must know of.
type linkHistory struct {
	// linkTime is that of the record of the tenant's highest link, or 0.
	linkTime record.Timestamp
	// barrierTime is that of the selection of protocol version 7 or of the latest lossy recovery, whichever is later.
	// Links that the ledger lacks can have any earlier time.
	barrierTime record.Timestamp
	// precedesRecovery is set if the tenant has signed no link after the latest lossy recovery. An enrollment does not
	// count, because it may repeat the root of a lost chain with higher links.
	precedesRecovery bool
}

// recentLinkIndex reads each retained record once per recovery. It is safe for concurrent use.
type recentLinkIndex struct {
	mutex       sync.Mutex
	recovery    state.Recovery
	nextIndex   uint64
	barrierTime record.Timestamp
	// linkTimes and signedIndices hold the time of each tenant's last link, and the index of the last that it submitted.
	linkTimes     map[string]record.Timestamp
	signedIndices map[string]uint64
}

func (x *recentLinkIndex) readHistory(view *ledger.View, tenant string) (linkHistory, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if recovery := view.GetLatestRecovery(); x.linkTimes == nil || x.recovery != recovery {
		x.recovery, x.nextIndex, x.barrierTime = recovery, 0, 0
		x.linkTimes, x.signedIndices = make(map[string]record.Timestamp), make(map[string]uint64)
	}
	var readErr error
	scanErr := view.ScanRetainedEntries(x.nextIndex, func(retained *state.RetainedEntry) bool {
		var entry *record.Record
		if entry, readErr = view.GetRecord(retained.Index); readErr == nil {
			x.addRecord(view, retained.Index, entry)
		}
		return readErr == nil
	})
	// A link from before protocol version 6 does not say whether an operator returned it.
	lossIndex := view.GetLatestLoss().Index
	precedesRecovery := lossIndex > 0 && x.signedIndices[tenant] < max(view.GetWitnessBaseSize(), 1)
	return linkHistory{x.linkTimes[tenant], x.barrierTime, precedesRecovery}, cmp.Or(scanErr, readErr)
}

func (x *recentLinkIndex) addRecord(view *ledger.View, index uint64, entry *record.Record) {
	x.nextIndex = index + 1
	selection := state.GetVersionSelection(entry.Body)
	if index == view.GetLatestLoss().Index || selection != nil && selection.Version == protocol.Version7 {
		x.barrierTime = entry.Time
	}
	if body, isLink := entry.Body.(*record.ExtendChain); isLink {
		x.linkTimes[body.Chain.Root.Tenant] = entry.Time
		if !body.IsReturned { // Another operator may still return a higher link.
			x.signedIndices[body.Chain.Root.Tenant] = index
		}
	}
}
