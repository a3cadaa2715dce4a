package member

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// FindOwnHeader returns the header that the operator has dealt in an open session, or nil.
func (m *Member) FindOwnHeader(id protocol.SessionID) *validity.SeenHeaders {
	s, found := m.sessions.Peek(id)
	if !found || s.dealing == nil {
		return nil
	}
	return &validity.SeenHeaders{Session: s.Session, Headers: []protocol.Header{s.dealing.Header}, HasOwnHeader: true}
}

// FindHeaders returns the omitted headers of an open session, or nil if the member lacks one.
func (m *Member) FindHeaders(omitted *record.OmittedHeaders) *validity.SeenHeaders {
	s, found := m.sessions.Peek(omitted.SessionID)
	if !found || omitted.Dealers&^s.GetAllIndices() != 0 {
		return nil
	}
	seen := &validity.SeenHeaders{Session: s.Session, Headers: make([]protocol.Header, 0, omitted.Dealers.Count())}
	for dealer := range omitted.Dealers.All() {
		header := &s.seenHeaders[dealer-1]
		if header.Dealer == 0 {
			return nil
		}
		seen.Headers = append(seen.Headers, *header)
		seen.HasOwnHeader = seen.HasOwnHeader ||
			s.dealing != nil && s.dealing.Header.Dealer == dealer && header.HasSameContent(&s.dealing.Header)
	}
	return seen
}

// FindSettledIndex returns the largest ledger index up to limit at or below which no outcome has an unsettled header.
func (m *Member) FindSettledIndex(limit uint64) uint64 {
	for _, late := range m.lateHeaders.unsettled {
		limit = min(limit, max(late.outcomeIndex, 1)-1)
	}
	return limit
}

// FindLateHeader returns an unsettled late header, or nil.
func (m *Member) FindLateHeader(id message.HeaderID) *message.LateHeader {
	for _, late := range m.lateHeaders.unsettled {
		if late.GetHeaderID() == id {
			return late.LateHeader
		}
	}
	return nil
}
