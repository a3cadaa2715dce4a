package replication

import (
	"errors"
	"fmt"
	"slices"
)

// Recovery is an administrator's permission to complete a cold rejoin under weaker
// conditions. It lasts until the replica has rejoined or restarts.
type Recovery struct {
	// Intact lists at least QuorumSize replicas, including the local one, whose disks have
	// lost no write. The cold rejoin then polls only these.
	Intact []ReplicaID
	// RestartTerm, if it is not zero, accepts the loss of committed commands: the cold rejoin
	// polls all replicas, and adopts the best log however few disks are initialized. It must
	// exceed every term that the cluster has used. Intact must be empty.
	RestartTerm uint64
}

// rejoinState is the progress of phaseRejoining.
type rejoinState struct {
	recovery Recovery
	poll     *poll
	// initializedCount is the result of the last poll that found too few initialized disks.
	initializedCount int
	refused          bool
}

// poll collects the logs of all replicas for a cold rejoin. It starts after the boots of
// all peers are confirmed, and is discarded when any of them changes.
type poll struct {
	id        uint64
	responses [ReplicaCount]*pollResponse
}

// Recover applies an administrator's recovery. It does nothing once the replica has rejoined.
func (n *Node) Recover(recovery Recovery) error {
	intact := slices.Compact(slices.Sorted(slices.Values(recovery.Intact)))
	switch {
	case recovery.RestartTerm != 0:
		if len(intact) > 0 {
			return errors.New("a recovery either names intact disks or accepts loss, not both")
		}
	case len(intact) < QuorumSize || intact[0] < 1 || intact[len(intact)-1] > ReplicaCount ||
		!slices.Contains(intact, n.config.ID):
		return fmt.Errorf("intact replicas are %v, expected at least %d of 1 to %d including %d", intact, QuorumSize,
			ReplicaCount, n.config.ID)
	case !n.log.initialized:
		return fmt.Errorf("the disk of %s is not intact: it was wiped or restored from a backup", n.getName(n.config.ID))
	}
	if n.phase == phaseRejoining {
		n.config.Logger.Warn("an administrator started a recovery", "intact", fmt.Sprintf("%d", intact), "accepts_loss",
			recovery.RestartTerm != 0)
		n.rejoin = rejoinState{recovery: recovery}
		n.retryRejoin()
	}
	return nil
}

// proposeRejoins is the leader's side of a warm rejoin. The entry is appended after the
// peer's boot was confirmed, so it follows every entry that an earlier boot acknowledged.
func (n *Node) proposeRejoins() {
	if !n.isLeader() {
		return
	}
	for _, p := range n.peers {
		if p.phase != phaseRejoining || p.proposedTerm == n.leadership.Term {
			continue
		}
		p.proposedTerm = n.leadership.Term
		boot := p.boot
		n.enqueueProposal(append([]byte{entryRejoin, byte(p.id)}, boot[:]...), func(result any, _ error) {
			if entryID, committed := result.(EntryID); committed && p.boot == boot {
				p.grant = entryID
				n.sendAnnouncement(p)
			}
		})
	}
}

// continueRejoin reacts to an announcement of p, which may grant a warm rejoin.
func (n *Node) continueRejoin(p *peer, grant EntryID) {
	switch {
	case n.phase != phaseRejoining:
	case grant.Index == 0:
		if n.rejoin.poll == nil && !n.rejoin.refused {
			n.retryRejoin()
		}
	case grant.Index <= n.applied.Index:
		n.stopOnError(newDivergenceError(n.applied))
	default:
		n.config.Logger.Info("warm rejoin", "granted_by", n.getName(p.id), "term", grant.Term, "index", grant.Index)
		n.startCatchUp(&catchUp{target: grant, term: grant.Term, source: p})
	}
}

func (n *Node) listPolledPeers() []*peer {
	intact := n.rejoin.recovery.Intact
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		return len(intact) > 0 && !slices.Contains(intact, p.id)
	})
}

// retryRejoin starts or retransmits the poll of a cold rejoin. A cold rejoin forces an
// election, so it is not attempted while enough peers run to grant a warm one.
func (n *Node) retryRejoin() {
	peers := n.listPolledPeers()
	if n.phase != phaseRejoining || n.countRunningPeers() >= QuorumSize || slices.ContainsFunc(peers, func(p *peer) bool {
		return !n.isReachable(p)
	}) {
		n.rejoin.poll = nil
		return
	}
	if n.rejoin.poll == nil {
		n.rejoin.poll = &poll{id: n.allocateRequestID()}
	}
	for _, p := range peers {
		if n.rejoin.poll.responses[p.id-1] == nil {
			n.sendMessage(p, &pollRequest{id: n.rejoin.poll.id})
		}
	}
}

func (n *Node) describeLog(pollID uint64) *pollResponse {
	last := n.log.getLast()
	return &pollResponse{id: pollID, initialized: n.log.initialized, term: max(n.log.term, last.Term), last: last}
}

func (n *Node) handlePollResponse(from *peer, m *pollResponse) {
	current := n.rejoin.poll
	if n.phase != phaseRejoining || current == nil || current.id != m.id {
		return
	}
	current.responses[from.id-1] = m
	own := n.describeLog(m.id)
	next := &catchUp{target: own.last, term: own.term, cold: true}
	initializedCount := 0
	if own.initialized {
		initializedCount++
	}
	for _, p := range n.listPolledPeers() {
		response := current.responses[p.id-1]
		if response == nil {
			return
		}
		if response.initialized {
			initializedCount++
		}
		if response.last.IsAfter(next.target) {
			next.target, next.source = response.last, p
		}
		next.term = max(next.term, response.term)
	}
	restartTerm := n.rejoin.recovery.RestartTerm
	n.rejoin.poll, n.rejoin.initializedCount = nil, initializedCount
	if n.rejoin.refused = next.target.Index == 0 || initializedCount < QuorumSize && restartTerm == 0; n.rejoin.refused {
		return
	}
	next.term = max(next.term+1, restartTerm)
	n.config.Logger.Info("cold rejoin", "term", next.term, "last_term", next.target.Term, "last_index", next.target.Index)
	n.startCatchUp(next)
}

func newDivergenceError(applied EntryID) error {
	return fmt.Errorf("this disk has applied entry %d of term %d, which the cluster does not have; "+
		"the cluster was restored from an older backup, so keep this data directory and start the replica with an empty one",
		applied.Index, applied.Term)
}
