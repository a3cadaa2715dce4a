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
	// lossTime is that of the latest lossy recovery, or 0.
	lossTime record.Timestamp
	// precedesRecovery is set if the tenant has signed no link after the latest lossy recovery. An enrollment does not
	// count, because it may repeat the root of a lost chain with higher links.
	precedesRecovery bool
	// restoredApprovers holds the keys of the highest link's policy that an earlier link has removed. It is read-only.
	restoredApprovers map[string]bool
	// needsPolicyEpoch is set from the first link that restores an approver, or that follows a lossy recovery. Operators
	// return only the highest of the lost links, and remember the approvers that the others have removed.
	needsPolicyEpoch bool
	selection        selectionRecord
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
	approvers     map[string]approverHistory
	// hasLoss is set once a lossy recovery has been read.
	hasLoss   bool
	selection selectionRecord
}

// approverHistory describes one tenant's approvers, by their encoded keys.
type approverHistory struct {
	policy            *protocol.ApprovalPolicy
	removed, restored map[string]bool
	needsPolicyEpoch  bool
}

// addPolicy replaces restored instead of modifying it, because readers share it.
func (h *approverHistory) addPolicy(policy *protocol.ApprovalPolicy) {
	if h.removed == nil {
		h.removed = make(map[string]bool)
	}
	for _, key := range h.policy.ListRemovedKeys(policy) {
		h.removed[string(key)] = true
	}
	h.policy, h.restored = policy, make(map[string]bool)
	for _, key := range policy.ListKeys() {
		if h.removed[string(key)] {
			h.restored[string(key)], h.needsPolicyEpoch = true, true
		}
	}
}

// addNewRecords requires the mutex.
func (x *recentLinkIndex) addNewRecords(view *ledger.View) error {
	if recovery := view.GetLatestRecovery(); x.linkTimes == nil || x.recovery != recovery {
		x.recovery, x.nextIndex, x.barrierTime, x.lossTime = recovery, 0, 0, 0
		x.linkTimes, x.signedIndices = make(map[string]record.Timestamp), make(map[string]uint64)
		x.approvers, x.hasLoss, x.selection = make(map[string]approverHistory), false, selectionRecord{}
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
	approvers := x.approvers[tenant]
	return linkHistory{x.linkTimes[tenant], x.barrierTime, x.lossTime, precedesRecovery, approvers.restored,
		approvers.needsPolicyEpoch, x.selection}, err
}

func (x *recentLinkIndex) addRecord(view *ledger.View, index uint64, entry *record.Record) {
	x.nextIndex = index + 1
	selection := state.GetVersionSelection(entry.Body)
	if index == view.GetLatestLoss().Index {
		x.barrierTime, x.lossTime = entry.Time, entry.Time
	} else if selection != nil && selection.Version == protocol.Version7 {
		x.barrierTime = entry.Time
	}
	loss := record.GetLossyRecovery(entry.Body)
	x.hasLoss = x.hasLoss || loss != nil
	if x.selection.index == 0 &&
		(selection != nil && selection.Version >= protocol.Version7 || loss != nil && loss.SelectsVersion7) {
		x.selection = selectionRecord{index, entry.Time}
	}
	body, isLink := entry.Body.(*record.ExtendChain)
	if !isLink {
		return
	}
	tenant := body.Chain.Root.Tenant
	approvers := x.approvers[tenant]
	approvers.addPolicy(body.Chain.GetHighestLink().Policy)
	approvers.needsPolicyEpoch = x.hasLoss || approvers.needsPolicyEpoch || body.IsReturned
	x.linkTimes[tenant], x.approvers[tenant] = entry.Time, approvers
	if !body.IsReturned { // Another operator may still return a higher link.
		x.signedIndices[tenant] = index
	}
}
