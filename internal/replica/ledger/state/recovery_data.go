package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// prepareRecoveryDataStorage returns the part of an Issue that stores its recovery data.
func prepareRecoveryDataStorage(i *record.Issue, command *Command) (mutation, error) {
	expected, actual := log.GetRecoveryDataDigest(&i.Key), protocol.Digest{}
	if command.RecoveryData != nil {
		actual = command.RecoveryData.ComputeDigest()
	}
	if actual != expected && (command.RecoveryData != nil || !command.isReplay) {
		return nil, newRejection(ErrInvalid, "the recovery data of session %s has digest %s, expected %s", i.SessionID,
			actual, expected)
	}
	return func(t *transaction) {
		if command.RecoveryData != nil {
			t.insertRow(table.RecoveryData.NewIndexKey(t.index), command.RecoveryData)
		} else if actual != expected {
			t.writeRow(table.MissingRecoveryData.NewIndexKey(t.index), (*table.IndexRow)(&t.index))
		}
	}, nil
}

// prepareRecoveryDataRelease returns the deletion of the recovery data of issueIndex, or nil if it is released already.
// Missing data counts as stored, so that a rebuilt replica accepts the same records as its peers.
func (v *View) prepareRecoveryDataRelease(issueIndex uint64) (mutation, error) {
	key, missingKey := table.RecoveryData.NewIndexKey(issueIndex), table.MissingRecoveryData.NewIndexKey(issueIndex)
	recovery, err := v.Rows.FindValue(key)
	if err != nil {
		return nil, err
	}
	if size := len(recovery); size > 0 {
		return func(t *transaction) {
			t.writer.Delete(key)
			t.view.Counters.StoredBytes -= uint64(len(key) + size)
			t.keepReleasedRecoveryData(issueIndex, recovery)
		}, nil
	}
	if missing, err := v.Rows.FindValue(missingKey); missing == nil {
		return nil, err
	}
	return func(t *transaction) { t.writer.Delete(missingKey) }, nil
}

func prepareReleaseRecoveryData(view *View, r *record.ReleaseRecoveryData, command *Command) (mutation, error) {
	if view.Rules.ErasesEpochs {
		return nil, newRejection(ErrInvalid, "from protocol version 3, a release needs its recipients' signatures")
	}
	var releases []mutation
	for index, issueIndex := range r.IssueIndices {
		if issueIndex >= view.Size || index > 0 && issueIndex <= r.IssueIndices[index-1] {
			return nil, newRejection(ErrInvalid, "issue index %d is out of range or not in ascending order", issueIndex)
		}
		release, err := view.prepareRecoveryDataRelease(issueIndex)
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

// InsertMissingRecoveryData stores verified recovery data that Rebuild has listed in table.MissingRecoveryData.
func (m *Machine) InsertMissingRecoveryData(batch table.Batch, issueIndex uint64, recoveryData *protocol.RecoveryData) {
	t := transaction{view: &m.applied, writer: batch}
	batch.Delete(table.MissingRecoveryData.NewIndexKey(issueIndex))
	t.insertRow(table.RecoveryData.NewIndexKey(issueIndex), recoveryData)
	t.writeHead()
}
