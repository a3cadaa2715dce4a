package referee

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// These limits bound the memory of ListUnappliedEntries, and keep its response below 4 MB.
const (
	maxUnappliedBytes      = 64 << 20
	maxUnappliedEntryCount = 1 << 14
)

// unappliedLog holds the ledger entries that the Raft log adds to the state, and the ID of each one's log entry.
type unappliedLog struct {
	entries  []status.UnappliedEntry
	entryIDs []replication.EntryID
}

// findEntryID returns the log entry after which the ledger has checkpoint, or zero.
func (l *unappliedLog) findEntryID(checkpoint replication.Checkpoint) replication.EntryID {
	offset := slices.IndexFunc(l.entries, func(entry status.UnappliedEntry) bool { return entry.Root == checkpoint.Root })
	if offset < 0 || l.entries[offset].LedgerIndex+1 != checkpoint.Size {
		return replication.EntryID{}
	}
	return l.entryIDs[offset]
}

// ListUnappliedEntries passes done the ledger entries that a waiting replica holds only in its Raft log. It writes
// nothing. A later Recover applies them if its checkpoint is that of one of them.
func (n *Node) ListUnappliedEntries(done func([]status.UnappliedEntry, error)) {
	if n.restoration.isListingLog {
		done(nil, refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"an earlier request still reads the log"))
		return
	}
	commands, err := n.replica.ReadUnappliedCommands(maxUnappliedBytes)
	if err != nil || len(commands) == 0 {
		done(nil, err)
		return
	}
	n.restoration.isListingLog = true
	appliedIndex := n.replica.GetStatus().AppliedIndex
	var result unappliedLog
	n.options.Loop.Offload(func() { result, err = n.previewCommands(commands) }, func() {
		n.restoration.isListingLog = false
		if n.replica.GetStatus().AppliedIndex != appliedIndex || n.store.current.Load() == nil {
			done(nil, refusal.New(refusal.NoQuorum, "the state of the replica has changed during the request"))
			return
		}
		if err == nil {
			n.restoration.unappliedLog = result
		}
		done(result.entries, err)
	})
}

// previewCommands applies commands to a batch that it discards. It runs outside the loop.
func (n *Node) previewCommands(commands []replication.UnappliedCommand) (log unappliedLog, err error) {
	batch := n.options.Storage.State.NewBatch()
	defer batch.Close()
	preview, err := ledger.Load(batch, n.config.Genesis)
	if err != nil {
		return log, err
	}
	preview.SetVaultHashKey(n.options.Keys.DeriveVaultHashKey())
	for _, unapplied := range commands[:min(len(commands), maxUnappliedEntryCount)] {
		result, err := preview.Apply(batch, unapplied.Command)
		if err != nil {
			n.config.Logger.Warn("a recovery cannot use the rest of the log", "index", unapplied.EntryID.Index, "error", err)
			break
		}
		if result.Rejection != nil {
			continue
		}
		preview.Publish()
		entry := status.UnappliedEntry{Time: result.Command.Time, Root: preview.GetView().ComputeCheckpoint().Root}
		entry.LedgerIndex = result.Index
		if issue, isIssue := result.Command.Body.(*record.Issue); isIssue {
			entry.PublicKey, entry.Generation = string(issue.Key.PublicKey), result.Session.Generation
		} else if closedKey := record.GetClosedKey(result.Command.Body); closedKey != nil {
			entry.PublicKey, entry.Generation = string(closedKey), message.ClosingGeneration
		}
		log.entries, log.entryIDs = append(log.entries, entry), append(log.entryIDs, unapplied.EntryID)
	}
	return log, nil
}
