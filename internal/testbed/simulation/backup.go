package simulation

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxPageSize gives a backup several pages.
const maxPageSize = 16 << 10

// backup is a prefix of the archive, with the first size entries of the ledger.
type backup struct {
	size      uint64
	pageCount int
}

type backups struct {
	// archive is nil until the first backup.
	archive *archivetest.Memory
	taken   []*backup
	// latestRecorded is the longest backup that the ledger has recorded, or nil.
	latestRecorded *backup
	// lastUnretainedIndex is that of the last record that operators would have retained from protocol version 4.
	lastUnretainedIndex uint64
	// areStopped prevents further backups.
	areStopped bool
}

func (s *simulation) takeBackup() { s.takeBackupBefore(nil) }

// takeBackupBefore copies the certified ledger of a random replica, records that, and calls next.
func (s *simulation) takeBackupBefore(next func()) {
	if s.backups.areStopped {
		s.delayStep(0, next)
		return
	}
	var view *ledger.View
	s.repeatAttempt("take a backup", func(done func(error)) {
		p := drawElement(s, s.referees).process
		if p == nil {
			done(errors.New("the replica is down"))
			return
		}
		p.Schedule(0, func() {
			p.referee.RequestCertification(s.history.view.Size, record.CertificationQuorum,
				func(log *ledger.CertifiedLog, err error) {
					if err == nil {
						view, err = s.copyLog(log)
					}
					done(err)
				})
		})
	}, func() {
		s.commitRecord("record a backup", (*referee.Node).SubmitAdminAction, func(current *ledger.View) record.Body {
			if latest := s.backups.latestRecorded; latest != nil && latest.size >= view.Size {
				return nil
			}
			return archive.SignRecord(view, protocoltest.NewKey(current.GetAuthority().Administrators[0].Name))
		}, next)
	})
}

// copyLog extends the archive, and returns its ledger.
func (s *simulation) copyLog(log *ledger.CertifiedLog) (*ledger.View, error) {
	b := &s.backups
	if b.archive == nil {
		b.archive = archivetest.NewMemory(s.genesis)
	}
	settledSize := b.archive.GetSize()
	if err := b.archive.CopyLog(log, maxPageSize); err != nil {
		return nil, err
	}
	if protocoltest.Require(archive.MayLackRelease(b.archive.GetView(), settledSize)) {
		return nil, errors.New("the archive lacks recovery data that a later entry may have released")
	}
	b.taken = append(b.taken, &backup{b.archive.GetSize(), len(b.archive.Pages)})
	return b.archive.GetView(), nil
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
	prefix := archivetest.Memory{Archive: s.backups.archive.Archive, Pages: s.backups.archive.Pages[:source.pageCount]}
	s.reportViolation(archivetest.RestoreFile(prefix.EncodeFile(), storage.State, s.genesis, &vaultHashKey))
	s.reportViolation(replication.MarkRestored(storage, s.genesis.ComputeDigest()))
}

func isRetained(view *ledger.View, index uint64) (isFound bool) {
	protocoltest.Require(view, view.ScanRetainedEntries(index, func(entry *ledger.RetainedEntry) bool {
		isFound = entry.Index == index
		return false
	}))
	return isFound
}
