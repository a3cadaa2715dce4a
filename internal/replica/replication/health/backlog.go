package health

// A replica is behind once it lacks an entry that two peers reported as applied maxLagSampleCount health samples ago,
// until it has those of caughtUpSampleCount samples ago. See journal/returning-replicas.md.
const maxLagSampleCount, caughtUpSampleCount = 10, 2

type backlogState struct {
	// peerIndices holds the latest values of Progress.PeerAppliedIndex, in order of time.
	peerIndices []uint64
	isBehind    bool
}

// Progress holds the last Raft index that the local replica has applied, and that two peers have.
type Progress struct{ AppliedIndex, PeerAppliedIndex uint64 }

// ResetBacklog discards the earlier progress, and reports whether the replica is behind.
func (m *Monitor) ResetBacklog(progress Progress) (isBehind bool) {
	m.backlog = backlogState{isBehind: true}
	m.judgeBacklog(progress)
	m.updateImpairment(progress.AppliedIndex)
	return m.backlog.isBehind
}

func (m *Monitor) judgeBacklog(progress Progress) {
	b := &m.backlog
	b.peerIndices = append(b.peerIndices[max(len(b.peerIndices)-maxLagSampleCount, 0):], progress.PeerAppliedIndex)
	age := maxLagSampleCount
	if b.isBehind {
		age = caughtUpSampleCount
	}
	b.isBehind = progress.AppliedIndex < b.peerIndices[max(len(b.peerIndices)-1-age, 0)]
}
