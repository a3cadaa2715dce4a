package sessions

import "slices"

// abortAfterReplicaChange aborts the sessions that opened before a replica's key was replaced, also in an earlier term.
// The old key may have approved their descriptors or verified their records, which members and the ledger now refuse.
// Their requests open new ones.
func (m *manager) abortAfterReplicaChange() {
	view := m.GetView()
	if view.GetAuthority().Number == m.authorityNumber {
		return
	}
	m.authorityNumber = view.GetAuthority().Number
	for _, s := range m.listSessions() {
		if !slices.Equal(view.GetAuthorityAt(s.opened.OpenIndex).Referees, view.GetAuthority().Referees) {
			m.abortSession(s, "a replica's key was replaced")
		}
	}
}
