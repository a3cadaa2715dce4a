package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// An entry passes through three states, each of which only records change:
//
//  1. It is prunable once t members have confirmed a later generation of its key. Generation 0 never is.
//  2. A record.PruneList lists it. From then on, no rule reads it.
//  3. A record.Prune deletes it, once a recorded backup contains that list.
//
// A replay can lack an entry before that: see pruned_replay.go. journal/pruning.md has the invariants.

// entryKeySize is what Counters.StoredBytes counts for an entry besides its record.
var entryKeySize = uint64(len(table.Entries.NewIndexKey(0)))

// IsPrunable reports whether the entry at index is in state 1.
func (v *View) IsPrunable(index uint64) (bool, error) {
	row, err := v.Rows.FindValue(table.Prunable.NewIndexKey(index))
	return row != nil, err
}

func (t *transaction) markPrunable(indices ...uint64) {
	for _, index := range indices {
		t.writeRow(table.Prunable.NewIndexKey(index), (*table.IndexRow)(&index))
	}
}

// listSupersededEntries returns the entries that the confirmation of session makes prunable.
func (v *View) listSupersededEntries(session *Session) (indices []uint64, _ error) {
	if !v.Rules.PrunesEntries || session.Generation < 2 {
		return nil, nil
	}
	vault, err := v.GetVault(session.VaultHash)
	if err != nil {
		return nil, err
	}
	var origin, earlier Session
	if err := v.Rows.ReadRow(table.Sessions.NewIndexKey(vault.Generations[0].OpenIndex), &origin); err != nil {
		return nil, err
	}
	for _, generation := range slices.Backward(vault.Generations[1:session.Generation]) {
		isPrunable, prunableErr := v.IsPrunable(generation.IssueIndex)
		listing, err := log.FindListing(v.Rows, generation.IssueIndex)
		if err := cmp.Or(prunableErr, err); err != nil || isPrunable || listing != nil {
			return indices, err
		}
		earlier = Session{}
		// Before protocol version 3, a committee follows from its own draw proof, and a key record may be invalid.
		if err := v.Rows.ReadRow(table.Sessions.NewIndexKey(generation.OpenIndex), &earlier); err != nil ||
			!GetRules(earlier.Version).RanksCommittees {
			return indices, err
		}
		if indices = append(indices, generation.IssueIndex); earlier.Pin == origin.Pin {
			indices = append(indices, generation.OpenIndex)
		}
	}
	return indices, nil
}

// ComputeStub returns the stub of a prunable entry, and the summary of an Issue. A pruned entry supplies its own.
func (v *View) ComputeStub(index uint64) (stub *record.Stub, summary *record.KeySummary, _ error) {
	encoded, err := v.GetEntryOrStub(index)
	var entry record.Record
	if err == nil {
		err = table.DecodeRow(table.Entries.NewIndexKey(index), encoded, &entry)
	}
	if err != nil {
		return nil, nil, err
	}
	stub = &record.Stub{Index: index, Time: entry.Time, Size: uint32(len(encoded))}
	switch body := entry.Body.(type) {
	case *record.PrunedEntry:
		return &body.Stub, body.Summary, nil
	case *record.Open:
		var vault Vault
		if err = v.Rows.ReadRow(table.Vaults.NewKey(body.VaultHash[:]), &vault); err == nil && vault.IsIssued() {
			stub.Body = &record.OpenStub{OriginIndex: vault.Generations[0].OpenIndex, Generation: body.Generation,
				Attempt: body.Attempt}
		}
	case *record.Issue:
		var session *Session
		if session, err = v.FindSession(body.SessionID); err == nil {
			summary = record.NewKeySummary(&body.Key)
			stub.Body = &record.IssueStub{SessionID: body.SessionID, IsDisputed: body.Key.Dispute != nil,
				PreviousOpenIndex: session.Previous.OpenIndex, PreviousIssueIndex: session.Previous.IssueIndex,
				SummaryDigest: summary.ComputeDigest()}
		}
	case *record.ConfirmShares:
		for position := range body.Confirmations {
			body.Confirmations[position].Approvals = nil
		}
		stub.Body = body
	}
	if stub.Body == nil && (err == nil || errors.Is(err, table.ErrNotFound)) {
		err = table.NewMissingRowError(table.Entries.NewIndexKey(index))
	}
	return stub, summary, err
}

// CanListEntries reports whether the ledger accepts a record.PruneList. The migrations of indices read every entry.
func (v *View) CanListEntries() bool {
	return v.Rules.PrunesEntries && min(v.AuditIndexSize, v.VaultChangeIndexSize, v.currentKeyIndexSize) >= v.Size
}

func preparePruneList(view *View, list *record.PruneList) (mutation, error) {
	if !view.CanListEntries() || len(list.Stubs) == 0 {
		return nil, newRejection(ErrInvalid, "a prune list needs a stub, protocol version 6 and complete indices")
	}
	mutations := make([]mutation, len(list.Stubs))
	for position := range list.Stubs {
		if position > 0 && list.Stubs[position].Index <= list.Stubs[position-1].Index {
			return nil, newRejection(ErrInvalid, "stub %d is not in ascending order of ledger indices", position)
		}
		var err error
		if mutations[position], err = prepareListing(view, list, &list.Stubs[position]); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		for _, apply := range mutations {
			apply(t)
		}
		t.writeRow(table.PendingLists.NewIndexKey(t.index), (*table.IndexRow)(&t.index))
	}, nil
}

func prepareListing(view *View, list *record.PruneList, stub *record.Stub) (mutation, error) {
	if isPrunable, err := view.IsPrunable(stub.Index); err != nil {
		return nil, err
	} else if !isPrunable {
		return nil, newRejection(ErrStale, "the entry at ledger index %d is not prunable, or is listed already", stub.Index)
	}
	expected, summary, err := view.ComputeStub(stub.Index)
	if err != nil {
		return nil, err
	} else if !stub.Equal(expected) {
		return nil, newRejection(ErrInvalid, "the stub does not match the entry at ledger index %d", stub.Index)
	}
	issue, isIssue := stub.Body.(*record.IssueStub)
	updatePrevious := func(*transaction) {}
	if isIssue {
		if updatePrevious, err = preparePreviousListing(view, list, issue.PreviousIssueIndex); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		t.writer.Delete(table.Prunable.NewIndexKey(stub.Index))
		t.writeRow(table.Listings.NewIndexKey(stub.Index), &log.Listing{ListIndex: t.index})
		if summary != nil {
			t.writeRow(table.KeySummaries.NewIndexKey(stub.Index), summary)
		}
		if summary != nil || !isIssue {
			t.proveStub(stub.Index)
		}
		updatePrevious(t)
	}, nil
}

// preparePreviousListing notes that list holds the successor of the generation at issueIndex. A key's generations are
// listed in order.
func preparePreviousListing(view *View, list *record.PruneList, issueIndex uint64) (mutation, error) {
	isPrunable, prunableErr := view.IsPrunable(issueIndex)
	listing, err := log.FindListing(view.Rows, issueIndex)
	switch err := cmp.Or(prunableErr, err); {
	case err != nil:
		return nil, err
	case isPrunable && list.FindStub(issueIndex) == nil:
		return nil, newRejection(ErrStale, "the earlier generation at ledger index %d is not listed", issueIndex)
	case isPrunable:
		listing = &log.Listing{ListIndex: view.Size}
	case listing == nil:
		return func(*transaction) {}, nil
	}
	return func(t *transaction) {
		listing.SuccessorListIndex = t.index
		t.writeRow(table.Listings.NewIndexKey(issueIndex), listing)
		t.proveStub(issueIndex)
	}, nil
}

func preparePrune(view *View, p *record.Prune) (mutation, error) {
	backupSize, err := view.GetBackupSize()
	if err != nil {
		return nil, err
	} else if len(p.ListIndices) == 0 {
		return nil, newRejection(ErrInvalid, "the record names no prune list")
	}
	var deletion entryDeletion
	for position, listIndex := range p.ListIndices {
		key := table.PendingLists.NewIndexKey(listIndex)
		switch row, err := view.Rows.FindValue(key); {
		case err != nil:
			return nil, err
		case position > 0 && listIndex <= p.ListIndices[position-1]:
			return nil, newRejection(ErrInvalid, "list %d is not in ascending order of ledger indices", position)
		case row == nil:
			return nil, newRejection(ErrStale, "no prune list at ledger index %d is pending", listIndex)
		case listIndex >= backupSize:
			return nil, newRejection(ErrInvalid, "no recorded backup contains the prune list at ledger index %d", listIndex)
		}
		deletion.keys = append(deletion.keys, key)
		if err := deletion.addList(view, listIndex); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		for _, index := range deletion.issueIndices {
			log.EvictIssue(&view.Log, index)
		}
		for _, key := range deletion.keys {
			t.writer.Delete(key)
		}
		view.Counters.StoredBytes -= deletion.byteCount
		t.needsSummary = deletion.lastCloseIndex >= view.summary.size
		t.writeRow(table.LatestPrune.NewKey(nil), (*table.IndexRow)(&t.index))
	}, nil
}

// entryDeletion collects the effect of a record.Prune.
type entryDeletion struct {
	keys                      [][]byte
	issueIndices              []uint64
	byteCount, lastCloseIndex uint64
}

func (d *entryDeletion) addList(view *View, listIndex uint64) error {
	list, err := log.ReadPruneList(view.Rows, listIndex)
	if err != nil {
		return err
	}
	for _, stub := range list.Stubs {
		d.keys = append(d.keys, table.Entries.NewIndexKey(stub.Index))
		d.byteCount += entryKeySize + uint64(stub.Size)
		issue, isIssue := stub.Body.(*record.IssueStub)
		if !isIssue {
			continue
		}
		d.keys = append(d.keys, table.ClosedSessions.NewIndexKey(stub.Index))
		d.issueIndices, d.lastCloseIndex = append(d.issueIndices, stub.Index), max(d.lastCloseIndex, stub.Index)
		// Only this generation's descriptor has needed the previous one's members and summary.
		if previous, err := log.FindListing(view.Rows, issue.PreviousIssueIndex); err != nil {
			return err
		} else if previous != nil {
			d.keys = append(d.keys, table.Sessions.NewIndexKey(issue.PreviousOpenIndex),
				table.KeySummaries.NewIndexKey(issue.PreviousIssueIndex))
		}
	}
	return nil
}
