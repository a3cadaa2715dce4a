package state

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A replay takes a record.PrunedEntry in place of its entry, and makes the same transition without the checks that
// need that entry. The replicas made those checks, and compared the stub, before they accepted its record.PruneList.
// Until the replay reaches that list, the stub is in table.UnprovedStubs, and the ledger is not valid.

// ErrUnprovedStub is wrapped by the error of CheckStubs.
var ErrUnprovedStub = errors.New("the ledger ends before the record that allows pruning an entry")

// CheckStubs fails unless every pruned entry of a replay has met its list. It may reflect entries beyond the view.
func (v *View) CheckStubs() error {
	return v.Rows.Scan(table.UnprovedStubs.NewKey(nil), (table.UnprovedStubs + 1).NewKey(nil),
		func(key, _ []byte) (bool, error) {
			return false, fmt.Errorf("%w: ledger index %d", ErrUnprovedStub, table.ParseIndexKey(key))
		})
}

// proveStub writes nothing on a replica, whose table is empty.
func (t *transaction) proveStub(index uint64) {
	if t.result.Command.isReplay {
		t.writer.Delete(table.UnprovedStubs.NewIndexKey(index))
	}
}

// waivePrunedCheck takes the error of a check, and returns nil if a replay lacks an entry for it.
func (m *Command) waivePrunedCheck(err error) error {
	if m.isReplay && errors.Is(err, table.ErrPruned) {
		return nil
	}
	return err
}

func preparePrunedEntry(view *View, pruned *record.PrunedEntry, command *Command) (_ mutation, err error) {
	stub := &pruned.Stub
	if !command.isReplay || !view.Rules.RanksCommittees || stub.Index != view.Size || stub.Time != command.Time {
		return nil, newRejection(ErrInvalid, "a pruned entry replaces only a certified one, at its own index and time")
	}
	command.precomputed.isPruned = true
	var apply mutation
	switch body := stub.Body.(type) {
	case *record.OpenStub:
		apply, err = preparePrunedOpen(view, body, command)
	case *record.IssueStub:
		apply, err = preparePrunedIssue(view, body)
	case *record.ConfirmShares:
		apply, err = prepareConfirmShares(view, body, command)
	}
	return func(t *transaction) {
		apply(t)
		view.Counters.StoredBytes += entryKeySize + uint64(stub.Size)
		t.writeRow(table.UnprovedStubs.NewIndexKey(t.index), pruned)
		if pruned.Summary != nil {
			t.writeRow(table.KeySummaries.NewIndexKey(t.index), pruned.Summary)
		}
	}, err
}

func preparePrunedOpen(view *View, stub *record.OpenStub, command *Command) (mutation, error) {
	open, err := view.expandOpenStub(stub)
	if errors.Is(err, table.ErrNotFound) || stub.Generation == 0 {
		return nil, newRejection(ErrInvalid, "the pruned opening record is not that of a reshare")
	} else if err != nil {
		return nil, err
	}
	return prepareOpen(view, open, command)
}

func preparePrunedIssue(view *View, stub *record.IssueStub) (mutation, error) {
	session, err := view.loadClosingSession(stub.SessionID)
	if err != nil {
		return nil, err
	}
	if previous := (Generation{stub.PreviousOpenIndex, stub.PreviousIssueIndex}); session.Generation == 0 ||
		session.Previous != previous {
		return nil, newRejection(ErrInvalid, "the pruned key record of session %s is not that of its reshare", session.ID)
	}
	return prepareGeneration(view, session, stub.IsDisputed)
}
