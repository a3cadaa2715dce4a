// Package witness has the operators of the witness set store the ledger, and tracks how much of it they have stored.
//
// The leader proposes the header of each segment. Followers recompute and sign it, and send the pieces. At high rates,
// it assigns the entries to two followers instead, and a worker sends the pieces and collects a certificate. A
// replica's witnessed size covers the segments that enough witnesses have acknowledged, and bounds the checkpoints that
// package certification signs. docs/witnesses.md is the specification.
package witness

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	tickInterval = 250 * time.Millisecond
	// maxCachedRootCount bounds writer.roots.
	maxCachedRootCount = 256
)

// writer is the state machine of every replica. Each embedded structure belongs to the file that declares it.
type writer struct {
	*Context
	// syncedSize is the durable size of the ledger, or 0 while the ledger is unreadable.
	syncedSize uint64
	// witnessed is a prefix of the ledger while that is readable, and has the ledger's term.
	witnessed Prefix
	// isCurrent is set once the replica has passed the check after its start. It stays set in that term, unless
	// isolationTimeout passes without a leader.
	isCurrent bool
	// signableSize is the Size of the last machine.LedgerWitnessed.
	signableSize uint64
	// requiredSize is the ledger size whose certification somebody awaits.
	requiredSize uint64
	// authorityNumber is that of the keys that have signed the pending headers.
	authorityNumber uint32
	// protocolVersion is that of the ledger when the pending headers got their sets.
	protocolVersion protocol.Version
	// archiveSize is the Size of the last machine.ArchiveSynced for this ledger, or 0.
	archiveSize uint64
	// roots caches the ledger's roots by size.
	roots map[uint64]protocol.Digest

	// proposer is nil unless the leader's machines run.
	proposer *proposer
	senderState
	assignerState
	assigneeState
	certificateState
	peerState
	headState
	leaseState
	confirmationState
	anchorState
	isolationState
	storageState
	conditionState
	coverageState
	replacedSetState
}

// Start starts the machine of every replica. stored is the result of ReadStoredPrefix.
func Start(context *Context, stored Prefix) {
	w := &writer{Context: context, witnessed: stored, roots: make(map[uint64]protocol.Digest)}
	w.stored, w.heads, w.lastLeaderTime = stored, make(map[protocol.OperatorID]*head), w.Now()
	w.timestampOrigin = generateTimestampOrigin(w.Random)
	w.lastNonce = w.timestampOrigin
	machine.HandleEvent(w, w.handleReplacement)
	machine.HandleEvent(w, w.handleCommit)
	machine.HandleEvent(w, func(event machine.LedgerSynced) {
		w.syncedSize = event.Size
		w.scheduleStorage()
	})
	machine.HandleEvent(w, func(event machine.LeadershipChanged) {
		w.proposer, w.queue, w.assignments, w.progressTime = nil, nil, nil, w.Now()
		w.checkIsolation()
		w.renewLeaseForNewLeader(event.Term)
		w.announcePrefix()
	})
	machine.HandleEvent(w, func(machine.TermStarted) {
		w.restartProposer(0)
		w.proposeSegment()
	})
	machine.HandleEvent(w, func(event machine.ArchiveSynced) { w.archiveSize = event.Size })
	machine.HandleEvent(w, w.handleConnect)
	machine.HandleEvent(w, w.handleDisconnect)
	machine.HandleEvent(w, w.handleCertificationRequest)
	machine.HandleEvent(w, w.expediteProposal)
	machine.HandleEvent(w, w.adoptRelayedCheckpoint)
	machine.HandleEvent(w, w.addStatus)
	machine.HandleEvent(w, w.addMetrics)
	machine.HandleMessage(w, machine.RoleReplica, w.handleProposal)
	machine.HandleMessage(w, machine.RoleReplica, w.handleAssignment)
	machine.HandleMessage(w, machine.RoleReplica, w.handleSegmentSignature)
	machine.HandleMessage(w, machine.RoleWorker, w.handleCertificate)
	machine.HandleMessage(w, machine.RoleReplica, w.handlePeerPrefix)
	machine.HandleMessage(w, machine.RoleOperator, w.handleAcknowledgement)
	machine.HandleMessage(w, machine.RoleOperator, w.handleSegmentReceipt)
	machine.HandleMessage(w, machine.RoleOperator, w.handleHeadReport)
	machine.HandleMessage(w, machine.RoleOperator, w.handleWitnessCheckpoint)
	machine.HandleMessage(w, machine.RoleOperator, w.handleAnchorRequest)
	startQueryServer(context)
	w.publishCondition()
	w.Schedule(tickInterval, w.handleTick)
}

func (w *writer) isReadable() bool { return w.syncedSize > 0 }

// getBaseSize returns the size up to which the ledger's own records say that no witness is needed.
func getBaseSize(view Ledger) uint64 {
	return max(view.GetWitnessBaseSize(), view.GetLatestRecovery().CertifiedSize)
}

// findBoundary fails if the ledger has fewer than size entries, or is unreadable.
func (w *writer) findBoundary(size uint64) (boundary segment.Boundary, found bool) {
	view := w.GetView()
	if !w.isReadable() || size == 0 || size > view.GetSize() {
		return boundary, false
	}
	if root, isCached := w.roots[size]; isCached {
		return segment.Boundary{Size: size, Root: root}, true
	}
	checkpoint, err := view.ComputePrefixCheckpoint(size)
	if err != nil {
		w.ReportFailure(err)
		return boundary, false
	}
	boundary = segment.NewBoundary(checkpoint)
	w.cacheRoot(boundary)
	return boundary, true
}

func (w *writer) cacheRoot(boundary segment.Boundary) {
	if len(w.roots) == maxCachedRootCount {
		clear(w.roots)
	}
	w.roots[boundary.Size] = boundary.Root
}

func (w *writer) containsBoundary(boundary segment.Boundary) bool {
	local, found := w.findBoundary(boundary.Size)
	return found && local == boundary
}

func (w *writer) handleReplacement(event machine.LedgerReplaced) {
	w.syncedSize, w.signableSize, w.requiredSize, w.archiveSize = event.Size, 0, 0, 0
	clear(w.roots)
	w.resetTermState()
	w.updateState()
}

// resetTermState forgets what was true of an earlier ledger or term.
func (w *writer) resetTermState() {
	w.isCurrent, w.isRaftTermChecked, w.progressTime = false, false, w.Now()
	w.discardSegments()
	for index := range w.peers {
		w.peers[index].verified = message.WitnessedPrefix{}
	}
	if !w.isReadable() {
		return
	}
	term := w.GetView().GetTerm()
	if w.witnessed.Term != term || !w.containsBoundary(w.witnessed.Boundary) {
		w.witnessed, w.confirmedSize = Prefix{Term: term}, 0
	}
	w.verifyPeerPrefixes()
}

// discardSegments drops every segment that awaits acknowledgements.
func (w *writer) discardSegments() {
	w.discardSentSegments()
	w.assigneeState, w.certified = assigneeState{}, nil
	if w.proposer != nil {
		w.restartProposer(0)
	}
}

func (w *writer) handleCommit(event machine.Committed) {
	view := w.GetView()
	if view.GetTerm() != w.witnessed.Term {
		w.resetTermState()
	}
	// Witnesses refuse the signatures of replaced keys, and an upgrade can replace the sets of earlier entries.
	if number, version := view.GetAuthority().Number, view.GetProtocolVersion(); number != w.authorityNumber ||
		version != w.protocolVersion {
		w.authorityNumber, w.protocolVersion = number, version
		w.discardSegments()
	}
	// Nobody waits for the certification of an Open.
	if slices.ContainsFunc(event.Results, func(result state.Result) bool {
		return result.Session == nil || result.ClosedSession != nil
	}) {
		w.raiseRequiredSize(view.GetSize())
	}
	w.verifyPeerPrefixes()
	w.updateState()
	w.renewLeaseForNewSet()
}

func (w *writer) raiseRequiredSize(size uint64) (isRaised bool) {
	size = min(size, w.GetView().GetSize())
	if size <= max(w.requiredSize, w.witnessed.Size) {
		return false
	}
	if w.requiredSize <= w.witnessed.Size {
		w.progressTime = w.Now()
	}
	w.requiredSize = size
	return true
}

func (w *writer) handleCertificationRequest(request machine.CertificationRequested) {
	if !w.raiseRequiredSize(request.Size) {
		return
	}
	if leader, isKnown := w.GetLeader(); isKnown && leader != w.ReplicaIndex {
		w.sendPrefix(leader)
	}
	w.proposeSegment()
}

func (w *writer) handleConnect(peer machine.Connected) {
	if peer.Role == machine.RoleReplica {
		w.peers[peer.Index] = peerPrefix{}
		w.sendPrefix(peer.Index)
	}
	if peer.Role == machine.RoleOperator && w.isReadable() {
		w.requestHeadOnConnect(peer.Peer)
		w.sendPendingPieces(peer.Operator.ID)
	}
}

func (w *writer) handleDisconnect(peer machine.Disconnected) {
	if peer.Role == machine.RoleReplica {
		w.peers[peer.Index] = peerPrefix{}
	}
}

func (w *writer) handleTick() {
	w.Schedule(tickInterval, w.handleTick)
	w.checkIsolation()
	w.publishCondition()
	if w.isReadable() {
		w.pollHeads()
		w.pollFormerWitnesses()
		w.requestWitnessCheckpoint()
		w.repeatAnnouncement()
		w.checkProposals()
	}
}

// findWitnessedSize returns the largest size that the base size, the peers and the acknowledgements support.
func (w *writer) findWitnessedSize() uint64 {
	size := max(w.witnessed.Size, getBaseSize(w.GetView()), w.findPeerSize())
	acknowledged := slices.Clone(w.certified)
	for _, s := range w.listRecomputedSegments() {
		if s.isAcknowledged() {
			acknowledged = append(acknowledged, s.header)
		}
	}
	for previousSize := uint64(0); previousSize != size; {
		previousSize = size
		for _, header := range acknowledged {
			if header.Start.Size <= size {
				size = max(size, header.End.Size)
			}
		}
	}
	return size
}

// updateState takes every step that a change of the writer's inputs has enabled.
func (w *writer) updateState() { w.updateStateFrom(0) }

// updateStateFrom is updateState for a caller that knows minSize entries to be witnessed.
func (w *writer) updateStateFrom(minSize uint64) {
	isChanged := false
	if w.isReadable() {
		size := max(w.findWitnessedSize(), minSize)
		if size > w.GetView().GetSize() {
			panic(fmt.Sprintf("the witnessed size is %d, expected at most the ledger size %d", size, w.GetView().GetSize()))
		}
		if boundary, found := w.findBoundary(size); found && size > w.witnessed.Size {
			isChanged, w.witnessed.Boundary, w.progressTime = true, boundary, w.Now()
			w.realignProposals()
		}
		if !w.isCurrent && !w.isIsolated && (w.hasCurrentPeers() || w.hasConsistentHeads(w.listSets())) {
			isChanged, w.isCurrent = true, true
		}
	}
	if isChanged || !w.isCurrent || !w.hasLease() {
		w.publishCondition()
	}
	if isChanged {
		w.announcePrefix()
		w.scheduleStorage()
	}
	w.publishSignableSize()
	w.proposeSegment()
	w.recomputeSegment()
	w.encodeAssignment()
}

// publishSignableSize withholds a size that includes a set change until the replica has stored it, because the previous
// set may be gone after a restart.
func (w *writer) publishSignableSize() {
	var size uint64
	if w.isReadable() && w.isCurrent {
		size = min(w.witnessed.Size, w.findStorageLimit())
	}
	if size != w.signableSize {
		w.signableSize = size
		w.Publish(machine.LedgerWitnessed{Size: size})
	}
}

// isWitnessing reports whether the ledger has a witness set, which it has from protocol version 6 on.
func (w *writer) isWitnessing() bool { return w.getLatestSetIndex() > 0 }
