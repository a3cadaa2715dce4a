package operator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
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

// maxReturnedRecoveryCount keeps the last page within the limit of message.RetainedRecords.
const maxReturnedRecoveryCount = 32

// The database keys of the retention.
const (
	retentionProgressKey = "Retention/progress"
	// retainedRecordPrefix is followed by the ledger index and the entry's digest, so that no branch overwrites
	// another's record. The value is a record.CertifiedEntry.
	retainedRecordPrefix = "Retention/record/"
	// certifiedClosingPrefix is retainedRecordPrefix for closings, which stay only until a recorded backup covers them.
	certifiedClosingPrefix = "Retention/certified-closing/"
	// retainedClosingPrefix is followed by the ledger index and the public key. The value is a message.InventoryEntry.
	retainedClosingPrefix = "Retention/closing/"
	// retainedRecoveryPrefix is followed by the complement of the restart term, so that the latest recovery is first.
	// The value is a record.CertifiedEntry, as is that of retainedBackupKey.
	retainedRecoveryPrefix = "Retention/recovery/"
	retainedBackupKey      = "Retention/backup"
)

type retentionProgress struct {
	// nextIndex is the ledger index up to which two replicas have supplied their records.
	nextIndex uint64
	// restartTerm and restoredSize are those of the last lossy recovery that the operator has followed, or 0.
	restartTerm, restoredSize uint64
	// backupTime is that of the record under retainedBackupKey, or 0. Only release 36c4681 compares it.
	backupTime record.Timestamp
}

func (p *retentionProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.nextIndex)
	wire.Uint(c, &p.restartTerm)
	wire.Uint(c, &p.restoredSize)
	wire.Uint(c, &p.backupTime)
}

// retention copies the records that a restored ledger must not lack, and returns them to its replicas.
// It copies each page from two replicas, because nothing proves that a page omits no record.
type retention struct {
	node *Node
	retentionProgress
	removed removalList
	// synced describes the progress that survives a power loss.
	synced message.RetentionConfirmation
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
	// closingTimer continues queryCoveredClosings.
	closingTimer eventloop.Timer
}

func (r *retention) loadProgress() error {
	encoded, err := r.node.options.Database.Get([]byte(retentionProgressKey))
	if err == nil {
		err = wire.Decode(encoded, &r.retentionProgress)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return fmt.Errorf("read the progress of the retained records: %w", err)
	}
	r.synced = r.buildConfirmation()
	r.node.link.RequireRecovery(r.restartTerm)
	return r.loadRemovals()
}

func (r *retention) buildConfirmation() message.RetentionConfirmation {
	return message.RetentionConfirmation{EndIndex: r.nextIndex, RestartTerm: r.restartTerm}
}

// confirmSync takes the result of buildConfirmation from before a sync that has completed.
func (r *retention) confirmSync(synced message.RetentionConfirmation) {
	if synced == r.synced {
		return
	}
	r.synced = synced
	for replica := range protocol.RefereeCount {
		r.sendConfirmation(replica)
	}
}

func (r *retention) sendConfirmation(replica int) {
	if n := r.node; n.link.IsConnected(replica) && r.endIndices[replica] > 0 {
		n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, new(r.synced))
	}
}

// commitBatch adds the progress to batch, and syncs at once: the records may have no other copy.
func (r *retention) commitBatch(batch kv.Batch) {
	batch.Set([]byte(retentionProgressKey), wire.Encode(&r.retentionProgress))
	r.storeRemovals(batch)
	if err := batch.Commit(kv.NoSync); err != nil {
		r.node.stopOnError(fmt.Errorf("write retained records: %w", err))
		return
	}
	r.node.syncer.syncNow()
	if r.node.epochs.isLostRotationDue() {
		r.node.epochs.reconcileEpochs()
	}
}

func (r *retention) handleMessage(replica int, from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.RetentionNotice:
		r.endIndices[replica] = received.EndIndex
		if r.synced.EndIndex >= received.EndIndex { // The replica may have restarted, and no sync will follow.
			r.sendConfirmation(replica)
		}
		if replica == r.node.stream.replica {
			r.requestPage(replica)
		} else if r.timer == nil {
			r.replica = r.node.stream.replica
			r.scheduleRetry()
		}
	case *message.RetainedRecords:
		r.storePage(replica, received)
	case *message.RetainedRecordRequest:
		r.returnPage(from, received)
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

func buildRetentionKey(prefix string, ledgerIndex uint64, suffix []byte) []byte {
	return slices.Concat([]byte(prefix), binary.BigEndian.AppendUint64(nil, ledgerIndex), suffix)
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
	checkpoint, err := validity.VerifyCertifiedCheckpoint(n.options.Authority, &page.Entries[0].Checkpoint,
		record.CertificationQuorum)
	if err != nil {
		return
	}
	batch := n.options.Database.NewBatch()
	defer batch.Close()
	backupTime, hasLatestBackup := r.backupTime, false
	for _, entry := range page.Entries {
		certified, err := validity.VerifyInclusion[record.Body](checkpoint, entry.Index, entry.Entry, entry.Proof)
		if err != nil {
			return
		}
		if link, isLink := certified.GetBody().(*record.ExtendChain); isLink {
			n.rememberChain(&link.Chain)
		}
		n.learnAuthorityChange(certified.GetBody())
		r.addRemoval(certified.GetBody(), entry.Index)
		if err := n.epochs.lost.noteRotation(n.options.Database, batch, certified.GetBody(), entry.Entry); err != nil {
			n.stopOnError(fmt.Errorf("read the retained records: %w", err))
			return
		}
		entry.Checkpoint = *checkpoint.GetSigned()
		if recovery := record.GetRecovery(certified.GetBody()); recovery != nil {
			batch.Set(buildRetentionKey(retainedRecoveryPrefix, ^recovery.RestartTerm, nil), wire.Encode(&entry))
		}
		publicKey := record.GetClosedKey(certified.GetBody())
		if _, isBackup := certified.GetBody().(*record.Backup); isBackup {
			isLatest, err := r.storeBackup(batch, &entry)
			if err != nil {
				n.stopOnError(fmt.Errorf("read the retained backup record: %w", err))
				return
			}
			if isLatest {
				backupTime, hasLatestBackup = certified.GetTime(), true
			}
		} else if record.IsReinstated(certified.GetBody()) {
			prefix, digest := retainedRecordPrefix, record.ComputeEntryDigest(entry.Entry)
			if publicKey != nil {
				prefix = certifiedClosingPrefix
			}
			batch.Set(buildRetentionKey(prefix, entry.Index, digest[:]), wire.Encode(&entry))
		} else {
			return
		}
		// An operator that is behind may be a holder whose share has yet to arrive.
		if publicKey != nil && (!n.stream.isCaughtUp || n.readShare(publicKey) != nil) {
			batch.Set(buildRetentionKey(retainedClosingPrefix, entry.Index, publicKey), wire.Encode(&message.InventoryEntry{
				PublicKey: string(publicKey), Generation: message.ClosingGeneration, LedgerIndex: entry.Index}))
		}
	}
	previousIndex, isAuthoritySaved := r.nextIndex, n.options.AuthorityStore.SaveChanges() == nil
	if isAuthoritySaved { // Otherwise the page stays unconfirmed, and the retry requests it again.
		r.copiedIndices[replica] = page.GetNextIndex()
	}
	sorted := slices.Sorted(slices.Values(r.copiedIndices[:]))
	r.nextIndex, r.backupTime = max(r.nextIndex, sorted[len(sorted)-2]), backupTime
	r.commitBatch(batch)
	if hasLatestBackup {
		r.queryCoveredClosings(0)
	}
	if isAuthoritySaved && replica == r.replica || r.nextIndex > previousIndex { // Otherwise the running retry applies.
		r.requestPage(n.stream.replica)
	}
}

// learnAuthorityChange applies body if it is an authority change, whose announcement a link may have dropped.
func (n *Node) learnAuthorityChange(body record.Body) {
	if signed, isAction := body.(*record.SignedAction); isAction {
		if _, isChange := signed.Action.(*record.ChangeAuthority); isChange {
			validity.LearnAuthority(n.options.Authority, [][]byte{wire.Encode(signed)})
		}
	}
}

// scanRows visits the values under prefix from a ledger index on. It is safe outside the loop.
func (r *retention) scanRows(prefix string, startIndex uint64, visit func(value []byte) (bool, error)) error {
	return r.node.options.Database.Scan(buildRetentionKey(prefix, startIndex, nil), kv.ComputePrefixEnd([]byte(prefix)),
		func(_, value []byte) (bool, error) { return visit(bytes.Clone(value)) })
}

// readPage merges the first page of the closings with that of the other records.
func (r *retention) readPage(request *message.RetainedRecordRequest) (*message.RetainedRecords, error) {
	var entries []record.CertifiedEntry
	startIndex, endIndex := request.StartIndex, uint64(math.MaxUint64)
	prefixes := []string{retainedRecordPrefix, certifiedClosingPrefix}
	if request.IncludesErasedClosings {
		prefixes = append(prefixes, erasedClosingPrefix)
	}
	for _, prefix := range prefixes {
		part := &message.RetainedRecords{StartIndex: startIndex}
		if err := r.scanRows(prefix, startIndex, func(value []byte) (bool, error) {
			entry := new(record.CertifiedEntry)
			err := wire.Decode(value, entry)
			return err == nil && part.AddEntry(entry), err
		}); err != nil {
			return nil, err
		}
		entries = append(entries, part.Entries...)
		if part.HasMore {
			endIndex = min(endIndex, part.GetNextIndex())
		}
	}
	slices.SortStableFunc(entries, func(a, b record.CertifiedEntry) int { return cmp.Compare(a.Index, b.Index) })
	page := &message.RetainedRecords{StartIndex: startIndex, IncludesErasedClosings: request.IncludesErasedClosings}
	for _, entry := range entries {
		if entry.Index >= endIndex || !page.AddEntry(&entry) {
			break
		}
	}
	page.HasMore = page.HasMore || endIndex < math.MaxUint64
	return page, nil
}

func (r *retention) returnPage(replica signature.PublicKey, request *message.RetainedRecordRequest) {
	page, err := r.readPage(request)
	if err == nil && !page.HasMore {
		err = r.appendBackupAndRecoveries(page)
	}
	if err != nil {
		r.node.stopOnError(fmt.Errorf("read retained records: %w", err))
		return
	}
	r.node.options.Sender.Send(replica, page)
}

// appendBackupAndRecoveries adds the records that matter whatever their ledger index, because the restored ledger can
// belong to another branch than they do.
func (r *retention) appendBackupAndRecoveries(page *message.RetainedRecords) error {
	maxEntryCount := len(page.Entries) + maxReturnedRecoveryCount
	appendEntry := func(value []byte) (bool, error) {
		page.Entries = append(page.Entries, record.CertifiedEntry{})
		return len(page.Entries) < maxEntryCount, wire.Decode(value, &page.Entries[len(page.Entries)-1])
	}
	backup, err := r.node.options.Database.Get([]byte(retainedBackupKey))
	if err == nil {
		_, err = appendEntry(backup)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	return r.scanRows(retainedRecoveryPrefix, 0, appendEntry)
}

// scanClosings visits the closings of the operator's keys from a ledger index on. It is safe outside the loop.
func (r *retention) scanClosings(startIndex uint64, visit func(message.InventoryEntry) error) error {
	return r.scanRows(retainedClosingPrefix, startIndex, func(value []byte) (bool, error) {
		var entry message.InventoryEntry
		if err := wire.Decode(value, &entry); err != nil {
			return false, err
		}
		return true, visit(entry)
	})
}

// rewindCopy copies the records of a restored ledger, whose indices repeat those of the lost one.
func (r *retention) rewindCopy() {
	r.nextIndex, r.copiedIndices = 0, [protocol.RefereeCount]uint64{}
	clear(r.isAwaited[:])
	r.removed = removalList{}
	r.commitBatch(r.node.options.Database.NewBatch())
	r.requestPage(r.node.stream.replica)
}

// followRecovery accepts the ledger that certifies a lossy recovery, once. The administrators' signatures are checked
// here too, so that three replicas alone cannot roll the operator back.
func (n *Node) followRecovery(certified *validity.Certified[*record.SignedAction]) {
	signed, r := certified.GetBody(), &n.retention
	recovery := record.GetRecovery(signed)
	if recovery.RestartTerm <= r.restartTerm {
		return
	}
	if n.options.Authority.GetAuthority().VerifyHistorical(func(authority *protocol.Authority) error {
		return authority.VerifyAdministratorQuorum(signed.ComputeDigest(n.options.Genesis.ClusterID), signed.Approvals)
	}) != nil {
		return
	}
	n.logger.Warn("following the ledger that the administrators restored from a backup", "ledger_size", recovery.Size)
	n.switchBranch(certified)
	batch := n.options.Database.NewBatch()
	defer batch.Close()
	// Every later inventory lists the lost closings, whatever its start index.
	if err := r.scanClosings(recovery.Size, func(entry message.InventoryEntry) error {
		batch.Delete(buildRetentionKey(retainedClosingPrefix, entry.LedgerIndex, []byte(entry.PublicKey)))
		batch.Set(buildRetentionKey(retainedClosingPrefix, math.MaxUint64, []byte(entry.PublicKey)), wire.Encode(&entry))
		return nil
	}); err != nil {
		n.stopOnError(fmt.Errorf("read retained closings: %w", err))
		return
	}
	r.restartTerm, r.restoredSize = recovery.RestartTerm, recovery.Size
	n.link.RequireRecovery(r.restartTerm)
	r.commitBatch(batch)
}
