package member

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// FindOpenReceiver returns the receiver of the session with id, or nil unless the member waits for a share of it.
func (m *Member) FindOpenReceiver(id protocol.SessionID) *protocol.Receiver {
	if s, found := m.sessions.Peek(id); found {
		return s.receiver
	}
	return nil
}

// HasSession reports whether the member waits for the outcome of the session with id.
func (m *Member) HasSession(id protocol.SessionID) bool { return m.sessions.Contains(id) }
