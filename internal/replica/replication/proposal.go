package replication

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// The first byte of an entry is its kind. The entry that starts a term is empty.
const (
	entryCommand = 1
	// entryRejoin continues with a replica ID and its boot nonce.
	entryRejoin = 2
)

// maxPendingProposalBytes bounds the commands that are proposed but not yet applied.
const maxPendingProposalBytes = 64 << 20

// Each batch of proposals costs all replicas together 16 messages and ten syncs, whatever its size. So the leader sends
// one per minProposalInterval on average, and maxProposalBurst at once after a pause. See journal/light-leader.md.
const (
	minProposalInterval = 10 * time.Millisecond
	maxProposalBurst    = 4
	// saturatedProposalInterval replaces minProposalInterval while the leader limits the rate.
	saturatedProposalInterval = 30 * time.Millisecond
)

type proposal struct {
	data []byte
	done func(result any, err error)
	// abbreviation lists only the holders that have not been sent the entry.
	abbreviation Abbreviation
}

// skippedResult is the result of an entry that has failed at a quorum.
type skippedResult struct{}

// proposalQueue holds the leader's unapplied proposals of the current term, in log order.
type proposalQueue struct {
	pending []proposal
	// submittedCount is the length of the prefix of pending that Raft has received.
	submittedCount int
	byteCount      int
}

// Propose replicates a copy of command. Unless it returns an error, it calls done once: with the
// result of Apply, after a quorum has synced the command, or with ErrLeadershipLost or
// ErrCommandFailed. Commands apply in the order of the calls.
func (n *Node) Propose(command []byte, done func(result any, err error)) error {
	return n.ProposeAbbreviated(command, Abbreviation{}, done)
}

// ProposeAbbreviated is Propose for a command of which some followers hold a part. It owns abbreviation afterwards.
func (n *Node) ProposeAbbreviated(command []byte, abbreviation Abbreviation, done func(result any, err error)) error {
	switch {
	case len(command) > MaxCommandSize:
		return fmt.Errorf("command has %d bytes, the limit is %d", len(command), MaxCommandSize)
	case !n.isLeader():
		return ErrNotLeader
	case n.proposals.byteCount+len(command) > maxPendingProposalBytes:
		return ErrOverloaded
	}
	n.enqueueProposal(bytes.Join([][]byte{{entryCommand}, command}, nil), abbreviation, done)
	return nil
}

func (n *Node) enqueueProposal(data []byte, abbreviation Abbreviation, done func(any, error)) {
	n.proposals.pending = append(n.proposals.pending, proposal{data, done, abbreviation})
	n.proposals.byteCount += len(data) + entryOverheadBytes
	if !n.log.queue.busy && n.proposalTimer == nil {
		n.scheduleAdvance()
	}
}

// FlushProposals ends the current interval between batches.
func (n *Node) FlushProposals() {
	if n.proposalTimer != nil {
		n.proposalTimer.Stop()
		n.proposalTimer = nil
		n.burstResetTime = n.config.Loop.Now() + (maxProposalBurst-1)*minProposalInterval
		n.scheduleAdvance()
	}
}

// submitProposals passes the new proposals to Raft as one batch. It waits for proposalTimer
// and for the log write in progress, so batches grow with the load. Raft would drop a batch during a handover.
func (n *Node) submitProposals() {
	q := &n.proposals
	if q.submittedCount == len(q.pending) || n.log.queue.busy || n.proposalTimer != nil ||
		n.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	now, interval := n.config.Loop.Now(), minProposalInterval
	if n.config.IsSaturatedByOwnWork != nil && n.config.IsSaturatedByOwnWork() {
		interval = saturatedProposalInterval
	}
	if n.config.GetProposalInterval != nil {
		interval = max(interval, n.config.GetProposalInterval())
	}
	n.burstResetTime = max(n.burstResetTime, now) + interval
	if delay := n.burstResetTime - (maxProposalBurst-1)*minProposalInterval - now; delay > 0 {
		n.proposalTimer = n.config.Loop.Schedule(delay, func() {
			n.proposalTimer = nil
			n.advanceRaft()
		})
	}
	batch := &raftpb.Message{Type: new(raftpb.MsgProp), From: new(uint64(n.config.ID))}
	for _, p := range q.pending[q.submittedCount:] {
		batch.Entries = append(batch.Entries, &raftpb.Entry{Data: p.data})
	}
	q.submittedCount = len(q.pending)
	// Raft drops the batch only if it has just stepped down, which fails the proposals.
	n.stepRaft(batch)
}

func (n *Node) announceCommands(entries []*raftpb.Entry) {
	var commands [][]byte
	for _, e := range entries {
		if data := e.GetData(); len(data) > 0 && data[0] == entryCommand {
			commands = append(commands, data[1:])
		}
	}
	if len(commands) > 0 && n.config.OnAppend != nil {
		n.config.OnAppend(commands)
	}
}

// applyEntries ends a batch at each index whose snapshot a peer awaits.
func (n *Node) applyEntries(entries []*raftpb.Entry) {
	for len(entries) > 0 && entries[0].GetIndex() <= n.applied.Index { // They precede an entry that has failed.
		entries = entries[1:]
	}
	start := 0
	for offset, e := range entries {
		if n.phase != phaseStopped && n.failedEntry == nil &&
			(offset == len(entries)-1 || n.isSnapshotAwaited(e.GetIndex())) {
			n.applyBatch(entries[start : offset+1])
			start = offset + 1
		}
	}
	for _, e := range entries {
		if p, _ := n.parseRejoinEntry(e.GetData()); p != nil && n.phase != phaseStopped {
			n.sendAnnouncement(p) // The new applied index confirms the leader's rejoinEntry.
		}
	}
}

func (n *Node) applyBatch(entries []*raftpb.Entry) {
	batch := n.config.Storage.State.NewBatch()
	defer batch.Close()
	results, applied := make([]any, 0, len(entries)), n.applied
	for _, e := range entries {
		entryID := EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		result, err := n.applyEntry(batch, entryID, e.GetData())
		if errors.Is(err, ErrCommandFailed) && n.phase == phaseRunning {
			n.suspendApplying(entryID, err)
			break
		}
		if err != nil {
			n.stopOnError(fmt.Errorf("apply log entry %d: %w", entryID.Index, err))
			return
		}
		results, applied = append(results, result), entryID
	}
	writeStateMarker(batch, n.config.GenesisDigest, applied)
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("write the state to disk: %w", err))
		return
	}
	n.applied = applied
	n.takeAwaitedSnapshots()
	n.config.StateMachine.HandleCommit()
	// A ready leader has applied the first entry of its term, so the rest are its proposals.
	for _, result := range results {
		if q := &n.proposals; n.isLeader() {
			p := q.pending[0]
			q.pending[0] = proposal{}
			q.pending, q.submittedCount, q.byteCount = q.pending[1:], q.submittedCount-1,
				q.byteCount-len(p.data)-entryOverheadBytes
			if _, isSkipped := result.(skippedResult); isSkipped {
				p.done(nil, ErrCommandFailed)
			} else {
				p.done(result, nil)
			}
		}
	}
}

func (n *Node) applyEntry(batch kv.ReadWriter, entryID EntryID, data []byte) (any, error) {
	if len(data) == 0 || data[0] != entryCommand {
		return entryID, nil
	}
	if n.skippedEntries[entryID] {
		return skippedResult{}, nil
	}
	return n.config.StateMachine.Apply(batch, data[1:])
}
