package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func getRecoveryDigest(key *protocol.KeyRecord) (digest protocol.Digest) {
	if key.Dispute != nil {
		digest = key.Dispute.RecoveryDigest
	}
	return digest
}

// prepareRecoveryStorage returns the part of an Issue that stores its recovery data.
func prepareRecoveryStorage(i *record.Issue, command *Command) (mutation, error) {
	expected, actual := getRecoveryDigest(&i.Key), protocol.Digest{}
	if command.Recovery != nil {
		actual = command.Recovery.ComputeDigest()
	}
	if actual != expected && (command.Recovery != nil || !command.isReplay) {
		return nil, newRejection(ErrInvalid, "the recovery data of session %s has digest %s, expected %s", i.SessionID,
			actual, expected)
	}
	return func(t *transaction) {
		if command.Recovery != nil {
			t.insertRow(tableRecoveries.newIndexKey(t.index), command.Recovery)
		} else if command.isRebuild && actual != expected {
			t.writeRow(tableMissingRecoveries.newIndexKey(t.index), (*indexRow)(&t.index))
		}
	}, nil
}

// prepareRecoveryRelease returns the deletion of the recovery data of issueIndex, or nil if it is released already.
// Missing data counts as stored, so that a rebuilt replica accepts the same records as its peers.
func (v *View) prepareRecoveryRelease(issueIndex uint64) (mutation, error) {
	key, missingKey := tableRecoveries.newIndexKey(issueIndex), tableMissingRecoveries.newIndexKey(issueIndex)
	recovery, err := v.findValue(key)
	if err != nil {
		return nil, err
	}
	if size := len(recovery); size > 0 {
		return func(t *transaction) {
			t.writer.Delete(key)
			t.view.Counters.StoredBytes -= uint64(len(key) + size)
			t.keepReleasedRecovery(issueIndex, recovery)
		}, nil
	}
	if missing, err := v.findValue(missingKey); missing == nil {
		return nil, err
	}
	return func(t *transaction) { t.writer.Delete(missingKey) }, nil
}

// FindEncodedRecovery returns the encoded protocol.Recovery of the Issue at issueIndex, or nil if none is stored.
func (v *View) FindEncodedRecovery(issueIndex uint64) ([]byte, error) {
	return v.findValue(tableRecoveries.newIndexKey(issueIndex))
}

// ListMissingRecoveries returns at most limit (1 or more) issue indices, from startIndex on, whose recovery data
// a Rebuilder has not received and no entry has released.
func (v *View) ListMissingRecoveries(startIndex uint64, limit int) (indices []uint64, err error) {
	start, end := tableMissingRecoveries.newIndexKey(min(startIndex, v.Size)), tableMissingRecoveries.newIndexKey(v.Size)
	err = scanRows(v, start, end, func(index *indexRow) bool {
		indices = append(indices, uint64(*index))
		return len(indices) < limit
	})
	return indices, err
}

func prepareReleaseRecovery(view *View, r *record.ReleaseRecovery, command *Command) (mutation, error) {
	if view.HasVersion3Rules() {
		return nil, newRejection(ErrInvalid, "from protocol version 3, a release needs its recipients' signatures")
	}
	var releases []mutation
	for index, issueIndex := range r.IssueIndices {
		if issueIndex >= view.Size || index > 0 && issueIndex <= r.IssueIndices[index-1] {
			return nil, newRejection(ErrInvalid, "issue index %d is out of range or not in ascending order", issueIndex)
		}
		release, err := view.prepareRecoveryRelease(issueIndex)
		if err != nil {
			return nil, err
		}
		if release != nil {
			releases = append(releases, release)
		}
	}
	if len(releases) == 0 && !command.isReplay {
		return nil, newRejection(ErrAlreadyApplied, "none of the %d keys has recovery data", len(r.IssueIndices))
	}
	return func(t *transaction) {
		for _, release := range releases {
			release(t)
		}
	}, nil
}
