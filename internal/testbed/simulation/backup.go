package simulation

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee"
	"github.com/fuller-keyforge/keyforge/internal/replication"
)

// backup holds the first size entries of the ledger.
type backup struct {
	size    uint64
	content []byte
}

type backups struct {
	taken []*backup
	// latestRecorded is the longest backup that the ledger has recorded, or nil.
	latestRecorded *backup
	// areStopped prevents further backups.
	areStopped bool
}

func (s *simulation) takeBackup() { s.takeBackupBefore(nil) }

// takeBackupBefore reads a backup from the leader, records it, and calls next.
func (s *simulation) takeBackupBefore(next func()) {
	var recorded *record.Backup
	isStopped := s.backups.areStopped
	s.commitRecord("record a backup", (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
		if isStopped || recorded != nil && s.backups.latestRecorded != nil &&
			s.backups.latestRecorded.size >= recorded.Size {
			return nil
		}
		var content bytes.Buffer
		for _, n := range s.referees {
			if n.process != nil && n.process.getView() == view {
				s.reportViolation(replication.WriteBackup(&content, n.disk.getStorage().State, s.genesis.ComputeDigest()))
			}
		}
		s.backups.taken = append(s.backups.taken, &backup{view.Size, content.Bytes()})
		key := protocoltest.NewKey(view.GetAuthority().Administrators[0].Name)
		recorded = &record.Backup{Size: view.Size, Root: view.ComputeCheckpoint().Root, Administrator: key.GetPublicKey()}
		recorded.Signature = key.Sign(recorded.ComputeDigest(s.genesis.ClusterID))
		return recorded
	}, next)
}

// takeBackupBeforeChange sometimes takes the run's last backup before next, so that a restore undoes that change.
func (s *simulation) takeBackupBeforeChange(next func()) {
	if s.ending == endingDisaster && s.drawBool(0.5) {
		s.takeBackupBefore(next)
		s.backups.areStopped = true
		return
	}
	s.delayStep(enrollmentDelay/2, next)
}

// markRecorded reports whether a backup of size was taken.
func (b *backups) markRecorded(size uint64) bool {
	index := slices.IndexFunc(b.taken, func(taken *backup) bool { return taken.size == size })
	if index >= 0 && (b.latestRecorded == nil || b.latestRecorded.size < size) {
		b.latestRecorded = b.taken[index]
	}
	return index >= 0
}

// restoreBackup fills the empty disk of a stopped replica.
func (s *simulation) restoreBackup(source *backup, n *node) {
	s.reportViolation(replication.RestoreBackup(bytes.NewReader(source.content), n.disk.getStorage(),
		s.genesis.ComputeDigest()))
}
