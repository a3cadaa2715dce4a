package simulation

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/archive"
	"github.com/fuller-keyforge/keyforge/internal/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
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
		var keys []*signature.PrivateKey
		for _, n := range s.referees {
			keys = append(keys, n.readKeyFile().SigningKey)
		}
		content := archivetest.EncodeLog(archivetest.CertifyView(view, keys...))
		s.backups.taken = append(s.backups.taken, &backup{view.Size, content})
		recorded = archive.SignRecord(view, protocoltest.NewKey(view.GetAuthority().Administrators[0].Name))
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
	storage, vaultHashKey := n.disk.getStorage(), n.readKeyFile().DeriveVaultHashKey()
	s.reportViolation(archivetest.RestoreFile(source.content, storage.State, s.genesis, &vaultHashKey))
	s.reportViolation(replication.MarkRestored(storage, s.genesis.ComputeDigest()))
}
