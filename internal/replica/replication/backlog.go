package replication

import "slices"

// A replica is behind once it lacks an entry that two peers reported as applied maxLagSampleCount health samples ago,
// until it has those of caughtUpSampleCount samples ago. See journal/returning-replicas.md.
const maxLagSampleCount, caughtUpSampleCount = 10, 2

type backlogState struct {
	// peerIndices holds the latest results of findPeerAppliedIndex, in order of time.
	peerIndices []uint64
	isBehind    bool
}

// findPeerAppliedIndex returns the index that two peers have applied in the local term, or 0. One peer can lie, and the
// indices of another term can belong to the log before a recovery.
func (n *Node) findPeerAppliedIndex() uint64 {
	var indices []uint64
	for _, p := range n.peers {
		if applied := p.health.report.applied; n.hasCurrentReport(p) && applied.Term == n.log.term {
			indices = append(indices, applied.Index)
		}
	}
	if slices.Sort(indices); len(indices) < 2 {
		return 0
	}
	return indices[len(indices)-2]
}

// resetBacklog precedes phaseRunning. A rejoin copies the log without applying it, so the peers must know the result
// before they learn of that phase.
func (n *Node) resetBacklog() {
	n.health.backlog = backlogState{isBehind: true}
	n.judgeBacklog()
	n.updateImpairment()
	for _, p := range n.peers {
		if n.health.backlog.isBehind && n.isReachable(p) {
			n.sendProbe(p)
		}
	}
}

func (n *Node) judgeBacklog() {
	b := &n.health.backlog
	b.peerIndices = append(b.peerIndices[max(len(b.peerIndices)-maxLagSampleCount, 0):], n.findPeerAppliedIndex())
	age := maxLagSampleCount
	if b.isBehind {
		age = caughtUpSampleCount
	}
	b.isBehind = n.applied.Index < b.peerIndices[max(len(b.peerIndices)-1-age, 0)]
}
