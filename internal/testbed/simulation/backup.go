package simulation

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxPageSize gives a backup several pages.
const maxPageSize = 16 << 10

// backup is a prefix of an archive, with the first size entries of the ledger.
type backup struct {
	archive   *archivetest.Memory
	size      uint64
	root      protocol.Digest
	pageCount int
}

type backups struct {
	// archive is nil until the first backup, and after a restore.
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

func signBackup(view *ledger.View, authority *protocol.Authority) record.Body {
	return archive.SignRecord(view, protocoltest.NewKey(authority.Administrators[0].Name))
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

// drawBackup returns the latest recorded backup, or a longer one that extends it. With allowsOtherBranch, that can be
// of an abandoned branch.
func (s *simulation) drawBackup(allowsOtherBranch bool) *backup {
	latest := s.backups.latestRecorded
	if s.disasterCount == 1 && (s.backups.areStopped || s.drawBool(0.4)) {
		return latest
	}
	return drawElement(s, slices.DeleteFunc(slices.Clone(s.backups.taken), func(taken *backup) bool {
		return taken.size < latest.size || !hasPrefix(taken.archive.GetView(), latest.size, latest.root) ||
			!allowsOtherBranch && !hasPrefix(s.history.view, taken.size, taken.root)
	}))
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
	b.taken = append(b.taken, &backup{b.archive, b.archive.GetSize(), b.archive.GetView().ComputeCheckpoint().Root,
		len(b.archive.Pages)})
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

// markRecorded reports whether that backup was taken.
func (b *backups) markRecorded(size uint64, root protocol.Digest) bool {
	index := slices.IndexFunc(b.taken, func(taken *backup) bool { return taken.size == size && taken.root == root })
	if index >= 0 && (b.latestRecorded == nil || b.latestRecorded.size < size) {
		b.latestRecorded = b.taken[index]
	}
	return index >= 0
}

// restoreBackup fills the empty disk of a stopped replica.
func (s *simulation) restoreBackup(source *backup, n *node) {
	storage, vaultHashKey := n.disk.getStorage(), n.readKeyFile().DeriveVaultHashKey()
	prefix := archivetest.Memory{Archive: source.archive.Archive, Pages: source.archive.Pages[:source.pageCount]}
	s.reportViolation(archivetest.RestoreFile(prefix.EncodeFile(), storage.State, s.genesis, &vaultHashKey))
	s.reportViolation(replication.MarkRestored(storage, s.genesis.ComputeDigest()))
}
