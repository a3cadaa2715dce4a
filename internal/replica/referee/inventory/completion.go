package inventory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The leader alone decides when the ledger records a recovery. So each replica then compares the ledger with its own
// collection, and until that succeeds it neither serves nor signs a checkpoint that covers the recovery's record.

// omissionCheckInterval separates two comparisons, after the first has found an omitted record.
const omissionCheckInterval = 500 * time.Millisecond

// isRecorded reports whether the ledger holds the pending recovery, or a later one.
func (r *restorer) isRecorded() bool {
	return r.GetView().GetLatestRecovery().RestartTerm >= r.pending.action.RestartTerm
}

// isConfirmedByPeers reports whether two peers have signed the latest recovery. One of them is honest, and has compared
// the ledger with the records of a quorum of operators, which include every confirmed one.
func (r *restorer) isConfirmedByPeers() bool {
	return r.peerSizes.GetRequiredSize() > r.GetView().GetLatestRecovery().Index
}

// verifyReinstatement reports whether the recorded recovery is complete. It sends the leader the omitted records,
// because an honest one may have heard from other operators.
func (r *restorer) verifyReinstatement() bool {
	if r.isConfirmedByPeers() {
		return true
	}
	leader, hasLeader := r.GetLeader()
	if !hasLeader || r.Now() < r.nextCheckTime || !r.collection.isSettled(r.pending.action) {
		return false
	}
	omitted, err := r.collection.listOmittedRecords()
	if err != nil {
		r.ReportFailure(err)
		return false
	}
	if len(omitted.Entries) > 0 {
		r.nextCheckTime = r.Now() + omissionCheckInterval
		r.Send(r.Genesis.Referees[leader].Key, omitted)
	}
	return len(omitted.Entries) == 0
}

// listOmittedRecords returns the first page of the returned records that the ledger accepts after its recovery.
func (c *collection) listOmittedRecords() (*message.RetainedRecords, error) {
	candidates, err := c.selectLateRecords(c.listRecords())
	if err != nil {
		return nil, err
	}
	view, page := c.GetView(), &message.RetainedRecords{StartIndex: c.startIndex}
	for _, returned := range candidates {
		// The first condition avoids judging evidence inside the loop.
		if view.GetRegistry().IsEjected(returned.culprit) ||
			view.CheckCommand(&ledger.Command{Record: c.renumberRecord(returned)}) != nil {
			continue
		}
		id := slices.MaxFunc(slices.Collect(maps.Keys(returned.copies)), func(a, b copyID) int {
			return cmp.Or(cmp.Compare(a.index, b.index), slices.Compare(a.root[:], b.root[:]))
		})
		if page.Entries = append(page.Entries, *returned.copies[id]); page.IsFull() {
			break
		}
	}
	return page, nil
}

// selectLateRecords returns those of records that may follow the ledger's latest recovery. That excludes the kinds
// which its record cancels or voids, and those which an honest leader omits after an earlier recovery.
func (c *collection) selectLateRecords(records []*returnedRecord) ([]*returnedRecord, error) {
	latest := c.GetView().GetLatestRecovery()
	hasEarlierRecovery, err := c.GetView().HasRecoveryBetween(1, latest.Index)
	for _, returned := range c.listRecoveries() {
		hasEarlierRecovery = hasEarlierRecovery || returned.RestartTerm != latest.RestartTerm
	}
	return slices.DeleteFunc(records, func(returned *returnedRecord) bool {
		switch returned.Body.(type) {
		case *record.SignedAction:
			return record.GetRecovery(returned.Body) != nil || hasEarlierRecovery && setsCertificateOrAddress(returned.Body)
		case *record.Admit, *record.RegisterEpoch, *record.ExtendChain, record.Conviction:
			return false
		}
		return true
	}), err
}

// proposeOmittedRecords handles a page of listOmittedRecords on the leader, one page at a time.
func (r *restorer) proposeOmittedRecords(from machine.Peer, page *message.RetainedRecords) {
	latest := r.GetView().GetLatestRecovery()
	if !r.IsLeader(r.ReplicaIndex) || latest.Index == 0 || r.pending != nil && !r.isRecorded() ||
		r.isConfirmedByPeers() || r.isVerifyingOmissions[from.Index] {
		return
	}
	r.isVerifyingOmissions[from.Index] = true
	verifier, authority := newCollection(r.Context, min(page.StartIndex, latest.Size)), r.Authority.GetAuthority()
	var verified []*returnedRecord
	r.Offload(func() {
		for index := range page.Entries {
			if returned := verifier.verifyEntry(authority, &page.Entries[index]); returned != nil {
				verified = append(verified, returned)
			}
		}
	}, func() {
		r.isVerifyingOmissions[from.Index] = false
		late, err := verifier.selectLateRecords(verified)
		if err != nil {
			r.ReportFailure(err)
			return
		}
		for _, returned := range late { // The sender repeats a record that fails.
			r.ProposeCommand(&ledger.Command{Record: verifier.renumberRecord(returned)}, func(uint64, error) {})
		}
	})
}
