package member

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// OpenSession is a session in which the operator receives a share, and whose outcome has not arrived.
type OpenSession struct {
	Receiver *protocol.Receiver
	// Endorsed is the transcript that the member endorsed last, or nil.
	Endorsed *protocol.Transcript
}

// ListOpenSessions returns the open sessions, least recently used first.
func (m *Member) ListOpenSessions() (sessions []OpenSession) {
	for _, s := range m.sessions.Values() {
		if s.receiver != nil {
			sessions = append(sessions, OpenSession{s.receiver, s.endorsed})
		}
	}
	return sessions
}

// HasSession reports whether the member waits for the outcome of the session with id.
func (m *Member) HasSession(id protocol.SessionID) bool { return m.sessions.Contains(id) }
