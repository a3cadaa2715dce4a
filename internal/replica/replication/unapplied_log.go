package replication

import "fmt"

// UnappliedCommand is a command that the log holds and the state lacks. It may be uncommitted.
type UnappliedCommand struct {
	EntryID EntryID
	Command []byte
}

// ReadUnappliedCommands returns the first commands after the state, up to about maxBytes. It returns none unless the
// replica waits for a rejoin, because only then are the log and the state constant.
func (n *Node) ReadUnappliedCommands(maxBytes uint64) ([]UnappliedCommand, error) {
	if n.phase != phaseRejoining || n.applied.Index == 0 || !n.log.containsEntryID(n.applied) {
		return nil, nil
	}
	start := n.applied.Index + 1
	entries, err := n.log.readEntries(start, n.log.lastIndex+1, maxBytes)
	var commands []UnappliedCommand
	for offset, e := range entries {
		entryID := EntryID{Term: e.term, Index: start + uint64(offset)}
		if len(e.data) > 0 && e.data[0] == entryCommand && !n.skippedEntries[entryID] {
			commands = append(commands, UnappliedCommand{entryID, e.data[1:]})
		}
	}
	return commands, err
}

// applyLogBeforeRebuild applies the log through Recovery.LastEntry, and then continues the rebuild. The disk first
// stops counting as intact, because no quorum may have committed those entries.
func (n *Node) applyLogBeforeRebuild() {
	n.log.initialized = false
	n.log.flushWrites(n.applyNextChunk)
}

func (n *Node) applyNextChunk() {
	r, start := n.rebuild, n.applied.Index+1
	if n.phase == phaseStopped {
		return
	}
	if start > r.recovery.LastEntry.Index {
		n.stateWrites.requestSync(func() { // The rebuild drops the log.
			var err error
			if r.Rebuild, err = n.config.StateMachine.NewRebuild(r.recovery.Checkpoint); err != nil {
				n.stopOnError(fmt.Errorf("apply the log through entry %d: %w", n.applied.Index, err))
				return
			}
			n.continueRebuild()
		})
		return
	}
	entries, err := n.log.readEntries(start, r.recovery.LastEntry.Index+1, n.config.Limits.ChunkBytes)
	if err != nil {
		n.stopOnError(fmt.Errorf("read the log: %w", err))
		return
	}
	n.applyBatch(convertToRaftEntries(start, entries))
	n.config.Loop.Schedule(0, n.applyNextChunk)
}
