package simulation

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxPageSize gives a backup several pages.
const maxPageSize = 16 << 10

// backup is a prefix of an archive, with the first size entries of the ledger.
type backup struct {
	archive *archivetest.Memory
	size    uint64
	root    protocol.Digest
	// term is that of the latest recovery among the entries.
	term      uint64
	pageCount int
}

type backups struct {
	// archive is nil until the first backup, and after the last resort.
	archive *archivetest.Memory
	taken   []*backup
	// latestRecorded is the longest backup that the ledger has recorded, or nil.
	latestRecorded *backup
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
		s.copyCertifiedLedger(func(copied *ledger.View, err error) {
			if err == nil {
				view = copied
			}
			done(err)
		})
	}, func() {
		s.commitRecord("record a backup", (*referee.Node).SubmitAdminAction, func(current *ledger.View) record.Body {
			if latest := s.backups.latestRecorded; latest != nil && latest.size >= view.Size {
				return nil
			}
			return signBackup(view, current.GetAuthority())
		}, next)
	})
}

// ensureBackupBeyondGenesis takes a backup unless one has an entry after the genesis. Without that, the loss of all
// disks and witness stores leaves no ledger for the last resort.
func (s *simulation) ensureBackupBeyondGenesis() {
	if latest := s.findLatestBackup(); latest != nil && latest.size > 1 {
		return
	}
	wereStopped := s.backups.areStopped
	s.backups.areStopped = false
	s.runTask("a backup has an entry after the genesis", s.takeBackupBefore)
	s.backups.areStopped = wereStopped
}

func signBackup(view *ledger.View, authority *protocol.Authority) record.Body {
	return protocoltest.Require(archive.SignRecord(view, protocoltest.NewKey(authority.Administrators[0].Name)))
}

// copyCertifiedLedger extends the archive from a random replica. It does not call done if that crashes.
func (s *simulation) copyCertifiedLedger(done func(*ledger.View, error)) {
	p := drawElement(s, s.referees).process
	if p == nil {
		done(nil, errors.New("the replica is down"))
		return
	}
	p.Schedule(0, func() {
		p.referee.RequestCertification(s.history.view.Size, record.CertificationQuorum,
			func(log *ledger.CertifiedLog, err error) {
				if err != nil {
					done(nil, err)
					return
				}
				s.recordOutput(outputBackup, p.node, p.getView(), log.GetSize())
				done(s.copyLog(log))
			})
	})
}

// extendArchive makes one attempt to extend the archive, and sometimes one to record it.
func (s *simulation) extendArchive() {
	s.copyCertifiedLedger(func(view *ledger.View, err error) {
		if err == nil && !s.backups.areStopped && s.drawBool(0.4) {
			s.submitOnce(signBackup(view, view.GetAuthority()))
		}
	})
}

// listCurrentBackups returns those that no last resort has abandoned.
func (s *simulation) listCurrentBackups() []*backup {
	return slices.DeleteFunc(slices.Clone(s.backups.taken), func(taken *backup) bool {
		return !s.isOutputPrefix(taken.size, taken.root)
	})
}

// drawBackup returns any backup, or nil. Without isCurrent, it can be of an abandoned branch.
func (s *simulation) drawBackup(isCurrent bool) *backup {
	candidates := s.backups.taken
	if isCurrent {
		candidates = s.listCurrentBackups()
	}
	if len(candidates) == 0 || s.drawBool(0.3) {
		return nil
	}
	return drawElement(s, candidates)
}

// findLatestBackup returns the longest current backup, or nil.
func (s *simulation) findLatestBackup() (latest *backup) {
	for _, taken := range s.listCurrentBackups() {
		if latest == nil || taken.size > latest.size {
			latest = taken
		}
	}
	return latest
}

func hasPrefix(view *ledger.View, size uint64, root protocol.Digest) bool {
	prefix, err := view.ComputePrefixCheckpoint(size)
	return err == nil && prefix.Root == root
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
	s.logger.Info("backup", "size", b.archive.GetSize())
	b.taken = append(b.taken, &backup{b.archive, b.archive.GetSize(), b.archive.GetView().ComputeCheckpoint().Root,
		b.archive.GetView().GetTerm(), len(b.archive.Pages)})
	return b.archive.GetView(), nil
}

// takeBackupBeforeChange sometimes takes the run's last backup before next, so that only witnesses hold that change.
func (s *simulation) takeBackupBeforeChange(next func()) {
	if s.ending == endingDisaster && s.drawBool(0.5) {
		s.takeBackupBefore(next)
		s.backups.areStopped = true
		return
	}
	s.delayStep(enrollmentDelay/2, next)
}

// markRecorded reports whether that backup was taken.
func (b *backups) markRecorded(size uint64, root protocol.Digest) bool {
	index := slices.IndexFunc(b.taken, func(taken *backup) bool { return taken.size == size && taken.root == root })
	if index >= 0 && (b.latestRecorded == nil || b.latestRecorded.size < size) {
		b.latestRecorded = b.taken[index]
	}
	return index >= 0
}

// restoreBackup writes the ledger of source to an empty disk.
func (s *simulation) restoreBackup(source *backup, empty disk, keys *identity.KeyFile) {
	storage, vaultHashKey := empty.getStorage(), keys.DeriveVaultHashKey()
	prefix := archivetest.Memory{Archive: source.archive.Archive, Pages: source.archive.Pages[:source.pageCount]}
	s.reportViolation(archivetest.RestoreFile(prefix.EncodeFile(), storage.State, s.genesis, &vaultHashKey))
}
