package apiserver

import (
	"cmp"
	"slices"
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
	// lossTime is that of the latest lossy recovery, or 0.
	lossTime record.Timestamp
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
	lossTime    record.Timestamp
	// linkTimes and signedIndices hold the time of each tenant's last link, and the index of the last that it submitted.
	linkTimes     map[string]record.Timestamp
	signedIndices map[string]uint64
	// policies holds the policy of each tenant's last link, and removalTimes the time of each approver's last removal.
	policies     map[string]*protocol.ApprovalPolicy
	removalTimes map[tenantApprover]record.Timestamp
	// returnTimes holds the time of each tenant's last link that an operator has returned.
	returnTimes map[string]record.Timestamp
}

type tenantApprover struct{ tenant, key string }

// addNewRecords requires the mutex.
func (x *recentLinkIndex) addNewRecords(view *ledger.View) error {
	if recovery := view.GetLatestRecovery(); x.linkTimes == nil || x.recovery != recovery {
		x.recovery, x.nextIndex, x.barrierTime, x.lossTime = recovery, 0, 0, 0
		x.linkTimes, x.signedIndices = make(map[string]record.Timestamp), make(map[string]uint64)
		x.policies, x.removalTimes = make(map[string]*protocol.ApprovalPolicy), make(map[tenantApprover]record.Timestamp)
		x.returnTimes = make(map[string]record.Timestamp)
	}
	if x.nextIndex >= view.GetRetentionEndIndex() {
		return nil
	}
	var readErr error
	scanErr := view.ScanRetainedEntries(x.nextIndex, func(retained *state.RetainedEntry) bool {
		var entry *record.Record
		if entry, readErr = view.GetRecord(retained.Index); readErr == nil {
			x.addRecord(view, retained.Index, entry)
		}
		return readErr == nil
	})
	return cmp.Or(scanErr, readErr)
}

func (x *recentLinkIndex) readHistory(view *ledger.View, tenant string) (linkHistory, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err := x.addNewRecords(view)
	// A link from before protocol version 6 does not say whether an operator returned it.
	precedesRecovery := view.GetLatestLoss().Index > 0 && x.signedIndices[tenant] < view.GetWitnessBaseSize()
	return linkHistory{x.linkTimes[tenant], x.barrierTime, x.lossTime, precedesRecovery}, err
}

// readRemovalTime returns the time of the last link that has removed approver from the policy of tenant, or 0.
// A returned link counts for every key: operators return only the highest link, and lost ones may have added and
// removed any approver.
func (x *recentLinkIndex) readRemovalTime(
	view *ledger.View, tenant string, approver protocol.SpendingKey,
) (record.Timestamp, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err := x.addNewRecords(view)
	return max(x.removalTimes[tenantApprover{tenant, string(approver)}], x.returnTimes[tenant]), err
}

func (x *recentLinkIndex) addRecord(view *ledger.View, index uint64, entry *record.Record) {
	x.nextIndex = index + 1
	selection := state.GetVersionSelection(entry.Body)
	if index == view.GetLatestLoss().Index {
		x.barrierTime, x.lossTime = entry.Time, entry.Time
	} else if selection != nil && selection.Version == protocol.Version7 {
		x.barrierTime = entry.Time
	}
	body, isLink := entry.Body.(*record.ExtendChain)
	if !isLink {
		return
	}
	tenant, policy := body.Chain.Root.Tenant, body.Chain.GetHighestLink().Policy
	if previous := x.policies[tenant]; previous != nil {
		for _, approver := range slices.Concat(previous.Approvers, previous.RequiredApprovers) {
			if policy == nil || !policy.HasApprover(approver) {
				x.removalTimes[tenantApprover{tenant, string(approver)}] = entry.Time
			}
		}
	}
	x.linkTimes[tenant], x.policies[tenant] = entry.Time, policy
	if body.IsReturned { // Another operator may still return a higher link, so signedIndices is unchanged.
		x.returnTimes[tenant] = entry.Time
	} else {
		x.signedIndices[tenant] = index
	}
}
