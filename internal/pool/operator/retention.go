package operator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// retentionRetryInterval is how long a replica has to start a page before the next one is asked too.
const retentionRetryInterval = 500 * time.Millisecond

const (
	retentionProgressKey = "Retention/copy"
	// previousProgressKey holds a previousProgress. It is never written, so that the previous release does not skip
	// records after a rollback.
	previousProgressKey = "Retention/progress"
	// previousBackupKey holds the record.CertifiedEntry of the latest record.Backup before previousProgress.nextIndex.
	previousBackupKey = "Retention/backup"
)

type retentionProgress struct {
	// nextIndex is the ledger index up to which two replicas have supplied their records.
	nextIndex uint64
	// restartTerm is that of the last recovery with a loss that the operator has followed, or 0.
	restartTerm uint64
	// backup is the largest recorded backup among the copied records, or zero.
	backup record.BackupPrefix
}

func (p *retentionProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.nextIndex)
	wire.Uint(c, &p.restartTerm)
	if c.HasSuffix(p.backup.Size > 0) {
		p.backup.Transcode(c)
	}
}

// previousProgress is the format before protocol version 6.
type previousProgress struct{ *retentionProgress }

func (p previousProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.nextIndex)
	wire.Uint(c, &p.restartTerm)
	wire.Uint(c, new(uint64))
	wire.Uint(c, new(uint64))
}

// retention copies the records that the operator enforces or reports itself: admissions, removals, credential links,
// authority changes and backups. It copies each page from two replicas, because nothing proves that a page omits no
// record.
type retention struct {
	node *Node
	retentionProgress
	removed removalList
	// endIndices holds the content of each replica's last RetentionNotice.
	endIndices [protocol.RefereeCount]uint64
	// copiedIndices holds the index after the last page of each replica. Only values above nextIndex matter.
	copiedIndices [protocol.RefereeCount]uint64
	// isAwaited marks the replicas that were asked for a page and have not sent it. A late page still counts.
	isAwaited [protocol.RefereeCount]bool
	// replica was asked last.
	replica  int
	timer    eventloop.Timer
	transfer transferTimeout
}

func (r *retention) loadProgress() error {
	exists, err := r.node.readRow(retentionProgressKey, &r.retentionProgress)
	if err == nil && !exists {
		err = r.loadPreviousProgress()
	}
	if err != nil {
		return err
	}
	r.node.link.RequireRecovery(r.restartTerm)
	return cmp.Or(r.loadChainHistory(), r.loadRemovals())
}

func (r *retention) loadPreviousProgress() error {
	if _, err := r.node.readRow(previousProgressKey, previousProgress{&r.retentionProgress}); err != nil {
		return err
	}
	var entry record.CertifiedEntry
	if exists, err := r.node.readRow(previousBackupKey, &entry); !exists || err != nil {
		return err
	}
	var decoded record.Record
	err := wire.Decode(entry.Entry, &decoded)
	if backup, isBackup := decoded.Body.(*record.Backup); isBackup {
		r.backup = backup.GetRecordedPrefix()
	}
	return err
}

func (r *retention) buildBackupNotice() *message.BackupNotice {
	notice := &message.BackupNotice{Backup: r.backup}
	if epochs := r.node.epochs.set; len(epochs) > 0 {
		notice.OldestEpoch = epochs[0].getNumber()
	}
	return notice
}

// storeProgress commits the progress with the removals that it covers. It syncs at once, because a removal that is
// copied again gets another grace period.
func (r *retention) storeProgress() {
	batch := r.node.options.Database.NewBatch()
	batch.Set([]byte(retentionProgressKey), wire.Encode(&r.retentionProgress))
	batch.Set([]byte(chainHistoryKey), wire.Encode(&r.retentionProgress))
	r.storeRemovals(batch)
	if err := batch.Commit(kv.NoSync); err != nil {
		r.node.stopOnError(fmt.Errorf("write the removed operators: %w", err))
		return
	}
	r.node.syncer.syncNow()
}

func (r *retention) handleNotice(replica int, notice *message.RetentionNotice) {
	r.endIndices[replica] = notice.EndIndex
	if replica == r.node.stream.replica {
		r.requestPage(replica)
	} else if r.timer == nil {
		r.replica = r.node.stream.replica
		r.scheduleRetry()
	}
}

// requestPage asks the first connected replica at or after start, unless no replica has announced another record.
func (r *retention) requestPage(start int) {
	n := r.node
	eventloop.StopTimer(r.timer)
	r.timer = nil
	for offset := range protocol.RefereeCount {
		replica := (start + offset) % protocol.RefereeCount
		if n.link.IsConnected(replica) && r.endIndices[replica] > r.getStartIndex(replica) {
			r.replica, r.isAwaited[replica] = replica, true
			n.options.Sender.Send(n.options.Genesis.Referees[replica].Key,
				&message.RetainedRecordRequest{StartIndex: r.getStartIndex(replica)})
			r.scheduleRetry()
			return
		}
	}
	r.transfer = transferTimeout{}
}

func (r *retention) getStartIndex(replica int) uint64 {
	return max(r.nextIndex, r.copiedIndices[replica])
}

func (r *retention) scheduleRetry() {
	r.transfer.scheduleTimeout(r.node, &r.timer, r.replica, retentionRetryInterval,
		func() { r.requestPage(r.replica + 1) })
}

// storePage ignores a page with an invalid entry, so that the retry asks another replica.
func (r *retention) storePage(replica int, page *message.RetainedRecords) {
	n := r.node
	if !r.isAwaited[replica] || page.StartIndex != r.getStartIndex(replica) || page.GetNextIndex() == page.StartIndex {
		return
	}
	r.isAwaited[replica] = false
	if n.lacksRecovery(replica) { // Its ledger indices must not advance nextIndex past records of the current branch.
		return
	}
	bodies, isValid := r.verifyPage(page)
	if !isValid {
		return
	}
	previousBackup := r.backup
	for index, body := range bodies {
		r.copyRecord(replica, body, page.Entries[index].Index)
	}
	if r.backup != previousBackup {
		n.sendToReplicas(r.buildBackupNotice())
	}
	previousIndex, isAuthoritySaved := r.nextIndex, n.options.AuthorityStore.SaveChanges() == nil
	if isAuthoritySaved { // Otherwise the retry requests the page again.
		r.copiedIndices[replica] = page.GetNextIndex()
	}
	sorted := slices.Sorted(slices.Values(r.copiedIndices[:]))
	r.nextIndex = max(r.nextIndex, sorted[len(sorted)-2])
	r.storeProgress()
	if isAuthoritySaved && replica == r.replica || r.nextIndex > previousIndex { // Otherwise the running retry applies.
		r.requestPage(n.stream.replica)
	}
}

// verifyPage returns the bodies of page.Entries. After a loss, one must be that recovery or a later one, because the
// checkpoints of the abandoned branch stay certified.
func (r *retention) verifyPage(page *message.RetainedRecords) (bodies []record.Body, isValid bool) {
	checkpoint, err := validity.VerifyCertifiedCheckpoint(r.node.options.Authority, &page.Entries[0].Checkpoint,
		record.CertificationQuorum)
	if err != nil {
		return nil, false
	}
	var provenTerm uint64
	for _, entry := range page.Entries {
		certified, err := validity.VerifyInclusion[record.Body](checkpoint, entry.Index, entry.Entry, entry.Proof)
		if err != nil {
			return nil, false
		}
		if recovery := record.GetRecovery(certified.GetBody()); recovery != nil {
			provenTerm = max(provenTerm, recovery.RestartTerm)
		}
		bodies = append(bodies, certified.GetBody())
	}
	return bodies, provenTerm >= r.restartTerm
}

func (r *retention) copyRecord(replica int, body record.Body, ledgerIndex uint64) {
	r.addRemoval(body, ledgerIndex)
	r.updateAdmissions(body, ledgerIndex)
	r.node.noteEnrollment(body)
	switch body := body.(type) {
	case *record.Backup:
		if prefix := body.GetRecordedPrefix(); prefix.Size > r.backup.Size {
			r.backup = prefix
		}
	case *record.ExtendChain:
		r.node.rememberChain(&body.Chain)
		r.node.noteRemovedApprovers(replica, &body.Chain)
	case *record.SignedAction:
		if selection, isSelection := body.Action.(*record.SetProtocolVersion); isSelection &&
			selection.Version >= protocol.Version7 {
			r.node.enableLinkTimeOrder()
		}
		if _, isChange := body.Action.(*record.ChangeAuthority); isChange { // A link may have dropped its announcement.
			validity.LearnAuthority(r.node.options.Authority, [][]byte{wire.Encode(body)})
		} else if selectsWitnessing(body.Action) {
			r.node.deleteObsoleteRows()
		}
	}
}

// restartCopy follows the restored ledger of restartTerm, whose indices repeat those of the lost one.
func (r *retention) restartCopy(restartTerm uint64) {
	r.retentionProgress, r.removed = retentionProgress{restartTerm: restartTerm}, removalList{}
	clear(r.copiedIndices[:])
	clear(r.isAwaited[:])
	r.storeProgress()
	r.node.sendToReplicas(r.buildBackupNotice())
	r.requestPage(r.node.stream.replica)
}
