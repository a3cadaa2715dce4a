package replication

import (
	"errors"
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const maxWithdrawalCauseSize = 4 << 10

var withdrawalKey = []byte{'w'}

// divergence is the evidence that the local state differs from that of the peers. Raft cannot detect that.
type divergence struct {
	// conflicting holds the peers that report another state, and restartTerm is that of the latest recovery.
	conflicting []ReplicaID
	restartTerm uint64
	// cause is set once the replica has withdrawn. It then takes no part in Raft until its state is replaced.
	cause error
	// stored is zero until cause is queued for the disk.
	stored storedWithdrawal
}

// storedWithdrawal keeps a replica withdrawn from its start, before any peer can repeat the evidence.
type storedWithdrawal struct {
	// lastIndex is that of the log at the withdrawal. Only a rebuild or a state transfer moves the state beyond it, and
	// each proves that the administrators' ledger, or that of two peers, extends the local one.
	lastIndex uint64
	cause     string
}

func (w *storedWithdrawal) Transcode(c *wire.Codec) {
	wire.Uint(c, &w.lastIndex)
	c.String(&w.cause, maxWithdrawalCauseSize)
}

func (n *Node) storeWithdrawal() {
	d := &n.divergence
	d.stored = storedWithdrawal{lastIndex: max(n.log.lastIndex, n.applied.Index), cause: d.cause.Error()}
	encoded := wire.Encode(&d.stored)
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(withdrawalKey, encoded) })
	n.log.flushWrites(func() {})
}

// loadWithdrawal ignores the record if the state belongs to no log, because such a state is never served.
func (n *Node) loadWithdrawal() error {
	var stored storedWithdrawal
	err := readRecord(n.config.Storage.Log, withdrawalKey, &stored)
	if err == nil && n.applied.Term != 0 && n.applied.Index <= stored.lastIndex {
		n.divergence = divergence{cause: errors.New(stored.cause), stored: stored}
	}
	return err
}

// mayCopyRecoveredState reports whether a withdrawn replica may follow rejoinEntry, because it has missed a recovery
// that may have chosen its branch.
func (n *Node) mayCopyRecoveredState(rejoinEntry EntryID) bool {
	return rejoinEntry.Index>>restartIndexShift > n.log.lastIndex>>restartIndexShift &&
		len(n.divergence.conflicting) < QuorumSize
}

// SetConflictingPeers reports the peers whose states contradict the local one, each by its own word, and the
// RestartTerm of the latest recovery that the state records. With QuorumSize of them, the replica withdraws.
func (n *Node) SetConflictingPeers(ids []ReplicaID, restartTerm uint64) {
	n.divergence.conflicting, n.divergence.restartTerm = ids, max(n.divergence.restartTerm, restartTerm)
}

// detectDivergence reports whether the replica must withdraw. It ignores a peer that has not taken part in the latest
// recovery, which may hold the abandoned branch.
func (n *Node) detectDivergence() bool {
	d := &n.divergence
	restartTerm := d.restartTerm
	if logTerm := n.applied.Index >> restartIndexShift; logTerm > 0 {
		// A recovery that is repeated on running replicas records a later term than the one in which their log started.
		restartTerm = min(restartTerm, logTerm)
	}
	var names []string
	for _, id := range d.conflicting {
		if p := n.getPeer(id); p != nil && p.appliedIndex >= restartTerm<<restartIndexShift {
			names = append(names, n.getName(id))
		}
	}
	if d.stored.cause != "" && n.applied.Index > d.stored.lastIndex {
		d.cause, d.stored = nil, storedWithdrawal{}
	}
	if d.cause == nil && len(names) >= QuorumSize {
		d.cause = fmt.Errorf("%s has withdrawn, because its ledger differs from those of %s", n.getName(n.config.ID),
			strings.Join(names, ", "))
		n.config.Logger.Error("replica has diverged", "cause", d.cause)
	}
	if d.cause != nil && d.stored.cause == "" && n.rebuild == nil {
		n.storeWithdrawal()
	}
	return d.cause != nil
}

// withdrawReplica leaves Raft. The replica still answers polls and serves its log, which may hold the only copy of a
// committed entry.
func (n *Node) withdrawReplica() {
	n.raft, n.catchUp, n.rejoin.poll = nil, nil, nil
	for _, p := range n.peers {
		p.closeOutgoingTransfer()
		p.outgoingTransfer = nil
	}
	n.enterPhase(phaseRejoining)
	n.setLeadership(Leadership{Term: n.log.term})
}

func (n *Node) hasWithdrawn() bool { return n.divergence.cause != nil }
