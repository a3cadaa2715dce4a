package referee

import (
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

const (
	// maxTrackedRecoveries bounds the disputed keys whose confirmations the leader remembers.
	maxTrackedRecoveries = 1 << 15
	// recoverySweepInterval separates the reminders for keys whose confirmations were lost or forgotten.
	recoverySweepInterval = time.Second
)

// recoveryTracker releases a disputed key's recovery data once every recipient that is not removed
// has confirmed its ordinary share. Losing its state only keeps the data longer.
type recoveryTracker struct {
	*leader
	tracked *simplelru.LRU[protocol.SessionID, *trackedRecovery]
	// releasable lists the issue indices for the next ReleaseRecovery.
	releasable    []uint64
	sweepCursor   uint64
	nextSweepTime time.Duration
}

type trackedRecovery struct {
	generation ledger.Generation
	// unconfirmed lists the recipients that have not confirmed.
	unconfirmed []protocol.OperatorID
}

func newRecoveryTracker(l *leader) *recoveryTracker {
	tracked, _ := simplelru.NewLRU[protocol.SessionID, *trackedRecovery](maxTrackedRecoveries, nil) // Fails only for a size below 1.
	return &recoveryTracker{leader: l, tracked: tracked}
}

// trackRecovery starts to collect the confirmations of an issued key, if it has recovery data.
func (t *recoveryTracker) trackRecovery(session *ledger.Session, record *protocol.KeyRecord) *trackedRecovery {
	if tracked, found := t.tracked.Get(session.ID); found || record.Dispute == nil || len(record.Dispute.Receipts) == 0 {
		return tracked
	}
	tracked := &trackedRecovery{generation: ledger.Generation{OpenIndex: session.OpenIndex, IssueIndex: session.CloseIndex}}
	for recipient := range record.Dispute.GetRecipients().All() {
		tracked.unconfirmed = append(tracked.unconfirmed, session.Members[recipient-1].Operator)
	}
	t.tracked.Add(session.ID, tracked)
	return tracked
}

func (t *recoveryTracker) handleConfirmation(operator protocol.OperatorID, sessions []protocol.SessionID) {
	for _, id := range sessions {
		t.removeRecipients(id, func(recipient protocol.OperatorID) bool { return recipient == operator })
	}
}

// removeRecipients also removes those that are ejected or retired.
func (t *recoveryTracker) removeRecipients(id protocol.SessionID, hasConfirmed func(protocol.OperatorID) bool) {
	tracked, found := t.tracked.Peek(id)
	if !found {
		return
	}
	operators := t.getView().Registry.Operators
	tracked.unconfirmed = slices.DeleteFunc(tracked.unconfirmed, func(recipient protocol.OperatorID) bool {
		return hasConfirmed(recipient) || operators[recipient].IsRemoved()
	})
	if len(tracked.unconfirmed) == 0 {
		t.tracked.Remove(id)
		t.releasable = append(t.releasable, tracked.generation.IssueIndex)
	}
}

func (t *recoveryTracker) releaseConfirmed() {
	slices.Sort(t.releasable)
	for batch := range slices.Chunk(slices.Compact(t.releasable), ledger.MaxBatchSize) {
		t.proposeRecord(&ledger.ReleaseRecovery{IssueIndices: batch}, func(error) {}) // The sweep repeats a failed release.
	}
	t.releasable = nil
}

// sweepUnconfirmed challenges the recipients of the next key that still has recovery data. They confirm with their proofs.
func (t *recoveryTracker) sweepUnconfirmed() {
	if t.loop.Now() < t.nextSweepTime {
		return
	}
	t.nextSweepTime = t.loop.Now() + recoverySweepInterval
	var session *ledger.Session
	var issue *ledger.Issue
	cursor := t.sweepCursor
	t.offloadRead(func(view *ledger.View) error {
		indices, err := view.ListRecoveryIndices(cursor, 1)
		if err != nil || len(indices) == 0 {
			return err
		}
		record, err := view.GetRecord(indices[0])
		if err != nil {
			return err
		}
		if issue, _ = record.Body.(*ledger.Issue); issue == nil {
			return errors.New("recovery data belongs to a record that is not an issued key")
		}
		session, err = view.FindSession(issue.SessionID)
		return err
	}, func() {
		if t.sweepCursor = 0; session == nil {
			return
		}
		t.sweepCursor = session.CloseIndex + 1
		tracked := t.trackRecovery(session, &issue.Key)
		t.removeRecipients(session.ID, func(protocol.OperatorID) bool { return false })
		if len(tracked.unconfirmed) == 0 {
			return
		}
		isUnconfirmed := func(id protocol.OperatorID) bool { return slices.Contains(tracked.unconfirmed, id) }
		if err := t.possession.startCheck(tracked.generation, isUnconfirmed, func(CheckResult, error) {}); err != nil {
			t.logger.Debug("cannot challenge the recipients of recovery data", "session", session.ID, "error", err)
		}
	})
}
