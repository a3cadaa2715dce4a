package sessions

import "github.com/fuller-keyforge/keyforge/internal/dkg"

// hasPoolCapacity reports whether the average operator uses less than half of its session quota. The other half
// covers uneven draws and outcomes that are in transit.
func (m *manager) hasPoolCapacity() bool {
	committeeSize := int(m.Genesis.CommitteeSize)
	admittedCount := len(m.requests) - m.queue.Count() // Unlike m.sessions, it includes uncommitted openings.
	return admittedCount*committeeSize < dkg.MaxMemberSessions/2*max(m.pool.OnlineCount, committeeSize)
}
