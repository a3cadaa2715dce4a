package state

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// IsListed reports whether a record.PruneList names the entry at index. It may reflect entries beyond the view.
func (v *View) IsListed(index uint64) (bool, error) {
	listing, err := log.FindListing(v.Rows, index)
	return listing != nil, err
}

// IsObsolete reports whether a vault's generation is listed for pruning. The ledger then accepts no record about a
// session of that generation, issued or aborted.
func (v *View) IsObsolete(vaultHash protocol.Digest, generation uint32) (bool, error) {
	if generation == 0 || !v.Rules.PrunesEntries {
		return false, nil
	}
	var vault Vault
	if err := v.Rows.ReadRow(table.Vaults.NewKey(vaultHash[:]), &vault); err != nil ||
		uint64(generation)+1 >= uint64(len(vault.Generations)) {
		return false, err
	}
	return v.IsListed(vault.Generations[generation].IssueIndex)
}

// IsSessionObsolete is IsObsolete for the session with id, whose row may be pruned.
func (v *View) IsSessionObsolete(id protocol.SessionID) (bool, error) {
	session, err := v.FindSession(id)
	if errors.Is(err, table.ErrPruned) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return v.IsObsolete(session.VaultHash, session.Generation)
}

// rejectObsoleteSession returns a rejection if IsObsolete holds for session.
func (v *View) rejectObsoleteSession(session *Session) error {
	isObsolete, err := v.IsObsolete(session.VaultHash, session.Generation)
	if isObsolete {
		return newRejection(ErrUnknownTarget, "the generation of session %s is pruned", session.ID)
	}
	return err
}

func (v *View) expandOpenStub(stub *record.OpenStub) (*record.Open, error) {
	origin, err := log.GetBody[*record.Open](&v.Log, stub.OriginIndex, "opening record")
	if err != nil {
		return nil, err
	}
	return &record.Open{VaultHash: origin.VaultHash, Generation: stub.Generation, Attempt: stub.Attempt,
		Curve: origin.Curve, Pin: origin.Pin, Scheme: origin.Scheme}, nil
}

// readOpen returns the Open at index, without its draw proof if it is pruned, or ErrNotFound for another record.
func (v *View) readOpen(index uint64) (*record.Open, error) {
	entry, err := v.GetRecord(index)
	if err != nil {
		return nil, err
	}
	switch body := entry.Body.(type) {
	case *record.Open:
		return body, nil
	case *record.PrunedEntry:
		if stub, isOpen := body.Stub.Body.(*record.OpenStub); isOpen {
			return v.expandOpenStub(stub)
		}
	}
	return nil, fmt.Errorf("session at ledger index %d: %w", index, table.ErrNotFound)
}

// newAbsentSessionError returns ErrPruned if a record.Prune has deleted the row of the session, or else ErrNotFound.
func (v *View) newAbsentSessionError(openIndex uint64) error {
	cause := table.ErrNotFound
	if openIndex < v.Size && v.Rules.PrunesEntries {
		open, err := v.readOpen(openIndex)
		if err != nil {
			return err
		}
		if isObsolete, err := v.IsObsolete(open.VaultHash, open.Generation); err != nil {
			return err
		} else if isObsolete {
			cause = table.ErrPruned
		}
	}
	return fmt.Errorf("session at ledger index %d: %w", openIndex, cause)
}

// GetSessionOutline is GetSession, but of a pruned session it returns ID, OpenIndex, VaultHash, Generation and Attempt.
func (v *View) GetSessionOutline(openIndex uint64) (*Session, error) {
	session, err := v.GetSession(openIndex)
	if !errors.Is(err, table.ErrPruned) {
		return session, err
	}
	open, err := v.readOpen(openIndex)
	if err != nil {
		return nil, err
	}
	return &Session{ID: open.DeriveSessionID(), OpenIndex: openIndex, VaultHash: open.VaultHash,
		Generation: open.Generation, Attempt: open.Attempt}, nil
}

// getKeySummary returns ErrPruned once the next generation is pruned too.
func (v *View) getKeySummary(issueIndex uint64) (*record.KeySummary, error) {
	key, err := v.GetKeyRecord(issueIndex)
	if err == nil {
		return record.NewKeySummary(key), nil
	} else if !errors.Is(err, table.ErrPruned) {
		return nil, err
	}
	if summary, readErr := log.FindKeySummary(v.Rows, issueIndex); summary != nil || readErr != nil {
		return summary, readErr
	}
	return nil, err
}
