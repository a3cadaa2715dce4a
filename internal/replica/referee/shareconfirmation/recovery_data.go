// Package shareconfirmation releases a disputed key's recovery data once every recipient that is not removed
// has confirmed its ordinary share, and records the members' confirmations of each reshare.
// Losing its state only delays both.
package shareconfirmation

import (
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxTrackedKeyCount bounds the disputed keys whose confirmations the leader remembers.
	maxTrackedKeyCount = 1 << 15
	// recoverySweepInterval separates the passes over the keys whose confirmations were lost or forgotten.
	recoverySweepInterval = time.Second
	// recoveryRequester is not a valid tenant name.
	recoveryRequester = "/recovery"
)

type recoveryDataTracker struct {
	*Context
	tracked *simplelru.LRU[protocol.SessionID, *trackedRecoveryData]
	// releasable lists the keys for the next release. They stay tracked until it is applied, so that the sweep
	// does not repeat it.
	releasable    []*trackedRecoveryData
	sweepCursor   uint64
	nextSweepTime time.Duration
	// releases collects the recipients' signatures of the keys that leave releasable.
	releases *collector
}

type trackedRecoveryData struct {
	sessionID  protocol.SessionID
	generation state.Generation
	// unconfirmed lists the recipients that have not confirmed.
	unconfirmed []protocol.OperatorID
}

// Start starts the leader's machine.
func Start(c *Context) {
	t, reshares := &recoveryDataTracker{Context: c, releases: newCollector(c, true)}, newCollector(c, false)
	machine.HandleEvent(c, reshares.sweepUnconfirmed)
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, signed *message.SignedConfirmation) {
		if signed.ReleasesRecoveryData {
			t.releases.handleSignature(from, signed)
		} else {
			reshares.handleSignature(from, signed)
		}
	})
	// Fails only for a size below 1.
	t.tracked, _ = simplelru.NewLRU[protocol.SessionID, *trackedRecoveryData](maxTrackedKeyCount, nil)
	machine.HandleEvent(c, t.handleCommit)
	machine.HandleEvent(c, t.releaseConfirmed)
	machine.HandleEvent(c, t.sweepUnconfirmed)
	machine.HandleMessage(c, machine.RoleOperator, t.handleConfirmation)
}

func (t *recoveryDataTracker) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if issue, isIssue := result.Command.Body.(*record.Issue); isIssue {
			t.trackRecoveryData(result.Session, &issue.Key)
		}
	}
}

// trackRecoveryData starts to collect the confirmations of an issued key, if it has recovery data.
func (t *recoveryDataTracker) trackRecoveryData(
	session *state.Session, record *protocol.KeyRecord,
) *trackedRecoveryData {
	if tracked, found := t.tracked.Get(session.ID); found || record.GetEncryptionRecipients() == 0 {
		return tracked
	}
	tracked := &trackedRecoveryData{sessionID: session.ID, generation: state.Generation{OpenIndex: session.OpenIndex,
		IssueIndex: session.CloseIndex}}
	// Before protocol version 3, the ledger accepts a record with any recipients.
	for recipient := range (record.GetEncryptionRecipients() & protocol.NewIndexRange(len(session.Members))).All() {
		tracked.unconfirmed = append(tracked.unconfirmed, session.Members[recipient-1].Operator)
	}
	t.tracked.Add(session.ID, tracked)
	return tracked
}

func (t *recoveryDataTracker) handleConfirmation(from machine.Peer, confirmation *message.ShareConfirmation) {
	isSender := func(recipient protocol.OperatorID) bool { return recipient == from.Operator.ID }
	var untracked []protocol.SessionID
	for _, id := range confirmation.Sessions {
		if !t.tracked.Contains(id) {
			untracked = append(untracked, id)
		}
		t.removeRecipients(id, isSender)
	}
	if len(untracked) == 0 {
		return
	}
	var keys []*query.Key
	view := t.GetView()
	t.OffloadQuery(from.Key, func() (message.Message, error) {
		for _, id := range untracked {
			key, err := findKeyWithRecoveryData(view, id)
			if err != nil {
				return nil, err
			}
			if key != nil {
				keys = append(keys, key)
			}
		}
		return nil, nil
	}, func(_ message.Message, err error) {
		if err != nil {
			t.ReportFailure(err)
			return
		}
		for _, key := range keys {
			t.resumeTracking(key, isSender)
		}
	})
}

// findKeyWithRecoveryData returns the key of a session, without its descriptor, or nil unless it has recovery data.
func findKeyWithRecoveryData(view Ledger, id protocol.SessionID) (*query.Key, error) {
	session, err := view.FindSession(id)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if indices, err := view.ListRecoveryIndices(session.CloseIndex, 1); err != nil ||
		!slices.Contains(indices, session.CloseIndex) {
		return nil, err
	}
	return loadIssuedKey(view, session.CloseIndex)
}

func loadIssuedKey(view Ledger, issueIndex uint64) (*query.Key, error) {
	decoded, err := view.GetRecord(issueIndex)
	if err != nil {
		return nil, err
	}
	issue, isIssue := decoded.Body.(*record.Issue)
	if !isIssue {
		return nil, errors.New("recovery data belongs to a record that is not an issued key")
	}
	session, err := view.FindSession(issue.SessionID)
	return &query.Key{Session: session, Record: &issue.Key}, err
}

// resumeTracking challenges the key's other recipients, whose confirmations may be lost. They confirm with their
// proofs.
func (t *recoveryDataTracker) resumeTracking(key *query.Key, hasConfirmed func(protocol.OperatorID) bool) {
	tracked := t.trackRecoveryData(key.Session, key.Record)
	t.removeRecipients(key.Session.ID, hasConfirmed)
	if len(tracked.unconfirmed) > 0 {
		t.Publish(machine.CheckRequested{Requester: recoveryRequester, Generation: tracked.generation,
			Operators: slices.Clone(tracked.unconfirmed), Done: func(machine.CheckResult, error) {}})
	}
}

// removeRecipients also removes those that are ejected or retired.
func (t *recoveryDataTracker) removeRecipients(id protocol.SessionID, hasConfirmed func(protocol.OperatorID) bool) {
	tracked, found := t.tracked.Peek(id)
	if !found || len(tracked.unconfirmed) == 0 {
		return
	}
	operators := t.GetView().GetRegistry().Operators
	tracked.unconfirmed = slices.DeleteFunc(tracked.unconfirmed, func(recipient protocol.OperatorID) bool {
		return hasConfirmed(recipient) || operators[recipient].IsRemoved()
	})
	if len(tracked.unconfirmed) == 0 {
		t.releasable = append(t.releasable, tracked)
	}
}

func (t *recoveryDataTracker) releaseConfirmed(machine.MaintenanceDue) {
	for batch := range slices.Chunk(t.releasable, record.MaxBatchSize) {
		var openIndices []uint64
		for _, tracked := range batch {
			openIndices = append(openIndices, tracked.generation.OpenIndex)
		}
		stopTracking := func() {
			for _, tracked := range batch {
				t.tracked.Remove(tracked.sessionID) // The sweep repeats a failed release.
			}
		}
		t.releases.collectConfirmations(openIndices, 0, func() { t.Schedule(recoverySweepInterval, stopTracking) })
	}
	t.releasable = nil
}

// sweepUnconfirmed resumes the tracking of the next key that still has recovery data.
func (t *recoveryDataTracker) sweepUnconfirmed(machine.MaintenanceDue) {
	if t.Now() < t.nextSweepTime {
		return
	}
	var key *query.Key
	cursor := t.sweepCursor
	t.OffloadRead(func(view Ledger) error {
		indices, err := view.ListRecoveryIndices(cursor, 1)
		if err == nil && len(indices) > 0 {
			key, err = loadIssuedKey(view, indices[0])
		}
		return err
	}, func() {
		if key == nil {
			t.sweepCursor, t.nextSweepTime = 0, t.Now()+recoverySweepInterval
			return
		}
		t.sweepCursor = key.Session.CloseIndex + 1
		t.resumeTracking(key, func(protocol.OperatorID) bool { return false })
	})
}
