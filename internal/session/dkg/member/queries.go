package member

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// FindEndorsement returns the transcript that the member has endorsed in an open session, or nil.
func (m *Member) FindEndorsement(id protocol.SessionID) (*protocol.Session, *protocol.Transcript) {
	if s, found := m.sessions.Peek(id); found {
		return s.Session, s.endorsed
	}
	return nil, nil
}

// FindLateHeader returns an unsettled late header, or nil.
func (m *Member) FindLateHeader(id message.HeaderID) *message.LateHeader {
	for _, late := range m.lateHeaders.unsettled {
		if late.GetHeaderID() == id {
			return late
		}
	}
	return nil
}
