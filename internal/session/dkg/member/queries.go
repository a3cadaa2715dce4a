package member

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// FindHeaders implements validity.HeaderFinder for an open session in which the member has seen every header.
func (m *Member) FindHeaders(id protocol.SessionID) (*protocol.Session, []protocol.Header) {
	s, found := m.sessions.Peek(id)
	if !found || s.dealing == nil || !s.seenHeaders[s.dealing.Header.Dealer-1].HasSameContent(&s.dealing.Header) ||
		slices.ContainsFunc(s.seenHeaders, func(header protocol.Header) bool { return header.Dealer == 0 }) {
		return nil, nil
	}
	return s.Session, slices.Clone(s.seenHeaders)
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
