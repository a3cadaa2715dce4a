package witness

import "time"

// isolationTimeout exceeds an election. See journal/bugs/isolated-replicas-vouch-for-old-disks.md.
const isolationTimeout = 5 * time.Second

// isolationState makes a replica that has had no leader repeat the check after its start. The other three replicas
// may have committed entries meanwhile, and then returned to older disks.
type isolationState struct {
	// lastLeaderTime is the last time at which the replica knew a leader, or that of its start.
	lastLeaderTime time.Duration
	// isIsolated is set from isolationTimeout after lastLeaderTime, until there is a leader again.
	isIsolated bool
}

// checkIsolation must be called at each tick, and at each change of the leader.
func (w *writer) checkIsolation() {
	_, hasLeader := w.GetLeader()
	isExpired := w.Now()-w.lastLeaderTime >= isolationTimeout // It also holds after a pause of the process.
	if hasLeader {
		w.lastLeaderTime = w.Now()
	}
	if !isExpired || w.isIsolated && !hasLeader {
		return
	}
	// What the replica has learned until the end of its isolation may precede the entries that it lacks.
	w.isIsolated, w.isCurrent = !hasLeader, false
	for index := range w.peers {
		w.peers[index].verified.IsCurrent = false
	}
	clear(w.heads)
	w.updateState()
	if w.isReadable() {
		w.pollHeads()
	}
}
