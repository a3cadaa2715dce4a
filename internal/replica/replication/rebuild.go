package replication

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A recovery trusts no peer's state, log or term. Each replica extends its own state to the authorized
// Checkpoint from the state machine's records, and then starts a new Raft log. See journal/rebuild-from-entries.md.
const (
	// restartIndexShift converts a RestartTerm, which is a time in seconds, to an index that no earlier log has reached.
	restartIndexShift = 20
	// MaxRestartTerm keeps that index from overflowing.
	MaxRestartTerm = 1 << 40
	// chunksPerRebuildResponse scales with Limits.ChunkBytes.
	chunksPerRebuildResponse = 4
	maxRebuildRequestSize    = 16 << 10
)

// Checkpoint identifies the first Size records of the state machine.
type Checkpoint struct {
	Size uint64
	Root [32]byte
}

// Rebuild extends the state to a Checkpoint from the responses of untrusted peers. Its methods never run concurrently.
type Rebuild interface {
	// IsConsistent reports whether the checkpoint is known to extend the state. Until then, no method writes.
	IsConsistent() bool
	// NextRequest returns the input of StateMachine.ServeRebuild. It is nil if the current source has nothing more.
	NextRequest() (request []byte, isComplete bool, err error)
	// AddResponse verifies and stores the response to the last request. It runs outside the loop.
	AddResponse(response []byte) error
	// ChangeSource announces that the next request goes to the next peer.
	ChangeSource()
	// GetSize returns the number of records in the state.
	GetSize() uint64
}

// rebuild is the progress of a recovery, in phaseCatchingUp.
type rebuild struct {
	Rebuild
	recovery   Recovery
	isDetached bool
	source     *peer
	size       uint64
	// requestID is zero unless the replica waits for source.
	requestID uint64
	// remainingTicks is the time until the next source is tried. It is zero while the replica waits for its own disk.
	remainingTicks int
	// timeoutTicks doubles whenever a reachable source exceeds it.
	timeoutTicks int
	// receivingTicks is the time for which the response has been arriving.
	receivingTicks int
}

// rebuildRequest asks for StateMachine.ServeRebuild. rebuildResponse is empty if the peer cannot serve it.
type rebuildRequest struct {
	id      uint64
	payload []byte
}

type rebuildResponse rebuildRequest

func (*rebuildRequest) getKind() messageKind  { return kindRebuildRequest }
func (*rebuildResponse) getKind() messageKind { return kindRebuildResponse }

func (m *rebuildRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	c.Bytes(&m.payload, maxRebuildRequestSize)
}

func (m *rebuildResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	c.Bytes(&m.payload, MaxMessageSize)
}

// getRestartEntryID returns the entry after which every replica continues its log.
func (r *Recovery) getRestartEntryID() EntryID {
	return EntryID{Term: r.RestartTerm, Index: r.RestartTerm << restartIndexShift}
}

// HasStartedLog reports whether the replica has completed a rebuild with restartTerm, and no later one.
func (n *Node) HasStartedLog(restartTerm uint64) bool {
	return n.log.lastIndex>>restartIndexShift == restartTerm
}

func (n *Node) newRebuild(recovery Recovery) (Rebuild, error) {
	if recovery.RestartTerm > MaxRestartTerm || recovery.getRestartEntryID().Index <= n.log.lastIndex {
		return nil, fmt.Errorf("the restart term is %d, expected %d to %d; check the administrator's clock",
			recovery.RestartTerm, n.log.lastIndex>>restartIndexShift+1, uint64(MaxRestartTerm))
	}
	return n.config.StateMachine.NewRebuild(recovery.Checkpoint)
}

func (n *Node) startRebuild() {
	recovery := n.rejoin.recovery
	machineRebuild, err := n.newRebuild(recovery)
	if err != nil { // The state has grown since Recover.
		n.config.Logger.Error("dropped the recovery", "error", err)
		n.rejoin = rejoinState{}
		return
	}
	n.rebuild = &rebuild{Rebuild: machineRebuild, recovery: recovery, source: n.peers[0], timeoutTicks: retransmitTicks}
	n.enterPhase(phaseCatchingUp)
	n.continueRebuild()
}

func (n *Node) continueRebuild() {
	r := n.rebuild
	if r.IsConsistent() && !r.isDetached {
		r.isDetached = true
		n.detachState(n.continueRebuild)
		return
	}
	request, isComplete, err := r.NextRequest()
	r.size = r.GetSize()
	switch {
	case err != nil:
		n.stopOnError(fmt.Errorf("rebuild the state: %w", err))
	case n.rejoin.recovery.RestartTerm != r.recovery.RestartTerm || n.rejoin.recovery.Checkpoint != r.recovery.Checkpoint:
		n.cancelRebuild()
	case isComplete:
		n.finishRebuild()
	case request == nil || !n.isReachable(r.source):
		r.remainingTicks = 1
	default:
		r.requestID, r.remainingTicks, r.receivingTicks = n.allocateRequestID(), r.timeoutTicks, 0
		n.sendMessage(r.source, &rebuildRequest{id: r.requestID, payload: request})
	}
}

// detachState drops the log, so that the state may grow without it. From then on the disk counts as restored.
func (n *Node) detachState(done func()) {
	isIncomplete, genesisDigest := n.applied.Index == 0, n.config.GenesisDigest
	n.log.initialized = false
	n.log.resetEntries(EntryID{})
	// The log is emptied first, because a log without its state is reported as corruption.
	n.log.flushWrites(func() {
		n.stateWrites.addMutation(deleteStagedState)
		if isIncomplete {
			n.stateWrites.addMutation(deleteState)
		}
		n.stateWrites.addMutation(func(writer kv.Writer) { writeStateMarker(writer, genesisDigest, detachedEntryID) })
		n.stateWrites.flushWrites(func() {
			n.applied, n.syncedIndex = detachedEntryID, detachedEntryID.Index
			n.log.resetEntries(detachedEntryID)
			done()
		})
	})
}

func (n *Node) tickRebuild() {
	r := n.rebuild
	if r.remainingTicks == 0 || r.requestID != 0 && n.countReceivingTick(r.source, &r.receivingTicks) {
		return
	}
	r.remainingTicks--
	if r.remainingTicks > 0 && n.isReachable(r.source) {
		return
	}
	if r.requestID != 0 && n.isReachable(r.source) {
		r.timeoutTicks = min(2*r.timeoutTicks, sourceTimeoutTicks)
	}
	r.requestID, r.remainingTicks, r.source = 0, 0, n.listPeersFrom(r.source)[1]
	r.ChangeSource()
	if !r.IsConsistent() && n.hasRunningQuorum() {
		n.cancelRebuild()
	} else {
		n.continueRebuild()
	}
}

func (n *Node) handleRebuildResponse(from *peer, m *rebuildResponse) {
	r := n.rebuild
	if r == nil || from != r.source || m.id == 0 || m.id != r.requestID {
		return
	}
	r.requestID = 0
	if len(m.payload) == 0 {
		r.remainingTicks = 1
		return
	}
	r.remainingTicks = 0
	var err error
	n.config.Loop.Offload(func() { err = r.AddResponse(m.payload) }, func() {
		switch {
		case n.phase == phaseStopped:
		case err != nil:
			n.reportSourceError(from, err)
			r.remainingTicks = announcementTicks
		default:
			n.sourceError = nil
			n.continueRebuild()
		}
	})
}

// cancelRebuild keeps the records so far, and waits for an ordinary rejoin or for the next recovery.
func (n *Node) cancelRebuild() {
	if n.endRebuild() {
		n.enterPhase(phaseRejoining)
	}
}

// endRebuild loads the state if it may have changed. It reports whether the replica may continue.
func (n *Node) endRebuild() bool {
	isDetached := n.rebuild.isDetached
	n.rebuild = nil
	if !isDetached {
		return true
	}
	n.config.StateMachine.Unload()
	err := n.config.StateMachine.Load()
	if err != nil {
		n.stopOnError(fmt.Errorf("load the rebuilt state: %w", err))
	}
	return err == nil
}

func (n *Node) finishRebuild() {
	start, genesisDigest := n.rebuild.recovery.getRestartEntryID(), n.config.GenesisDigest
	// A quorum that has rejoined by itself may have committed records beyond the checkpoint.
	if n.hasRunningQuorumBefore(start.Index) {
		n.rejoin = rejoinState{}
		n.cancelRebuild()
		return
	}
	n.stateWrites.addMutation(func(writer kv.Writer) { writeStateMarker(writer, genesisDigest, start) })
	n.stateWrites.flushWrites(func() {
		n.config.Logger.Info("rebuilt the state", "records", n.rebuild.size, "term", start.Term)
		n.applied, n.syncedIndex = start, start.Index
		n.log.resetEntries(start)
		n.log.raiseTerm(max(n.log.term+1, start.Term))
		n.log.initialized = true
		n.log.flushWrites(func() {
			if n.endRebuild() {
				n.divergence = divergence{restartTerm: start.Term}
				n.startRaft()
			}
		})
	})
}

// handleRebuildRequest is the source's side. It serves one request per peer at a time, in any phase.
func (n *Node) handleRebuildRequest(from *peer, m *rebuildRequest) {
	response, boot := &rebuildResponse{id: m.id}, from.boot
	if n.applied.Index == 0 || from.isServingRebuild {
		n.sendMessage(from, response)
		return
	}
	from.isServingRebuild = true
	n.config.Loop.Offload(func() {
		response.payload = n.config.StateMachine.ServeRebuild(m.payload,
			int(chunksPerRebuildResponse*n.config.Limits.ChunkBytes))
	}, func() {
		from.isServingRebuild = false
		if n.phase != phaseStopped && from.boot == boot {
			n.sendMessage(from, response)
		}
	})
}
