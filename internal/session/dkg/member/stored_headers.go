package member

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// HeaderStore keeps the headers that a member may need as evidence across restarts. A crash keeps a session's
// headers unless it keeps the late headers and the evidence that preceded their deletion. No method waits for the disk.
// See journal/stored-headers.md.
type HeaderStore interface {
	// PutSessionHeaders replaces the headers of the session with context, and starts their write at once.
	PutSessionHeaders(context protocol.Digest, headers []protocol.Header)
	DeleteSessionHeaders(context protocol.Digest)
	PutLateHeader(late *message.LateHeader)
	DeleteLateHeader(id message.HeaderID)
	// PutAuditedHeader keeps the latest MaxAuditedHeaderCount headers. A crash may lose the last seconds' headers.
	PutAuditedHeader(context protocol.Digest, header protocol.Header)
}

// discardingStore is the HeaderStore of a member without a disk.
type discardingStore struct{}

func (discardingStore) PutSessionHeaders(protocol.Digest, []protocol.Header) {}
func (discardingStore) DeleteSessionHeaders(protocol.Digest)                 {}
func (discardingStore) PutLateHeader(*message.LateHeader)                    {}
func (discardingStore) DeleteLateHeader(message.HeaderID)                    {}
func (discardingStore) PutAuditedHeader(protocol.Digest, protocol.Header)    {}

// restoredSession holds the headers of a session that no message has named since the restart.
type restoredSession struct {
	context     protocol.Digest
	headers     []protocol.Header
	expiryCount int
}

// RestoreSessionHeaders takes what an earlier process has passed to PutSessionHeaders. It must precede all messages.
func (m *Member) RestoreSessionHeaders(context protocol.Digest, headers []protocol.Header) {
	m.restored = append(m.restored, &restoredSession{context: context, headers: headers})
	m.scheduleExpiry()
}

// RestoreLateHeader takes what an earlier process has passed to PutLateHeader.
func (m *Member) RestoreLateHeader(late *message.LateHeader) {
	m.lateHeaders.unsettled = append(m.lateHeaders.unsettled, unsettledHeader{LateHeader: late})
	m.lateHeaders.scheduleResend()
}

func (m *Member) findRestored(context protocol.Digest) int {
	return slices.IndexFunc(m.restored, func(r *restoredSession) bool { return r.context == context })
}

// adoptRestoredHeaders moves the restored headers with the context of s, if there are any, into that new session.
func (m *Member) adoptRestoredHeaders(s *session) {
	position := m.findRestored(s.Context)
	if position < 0 {
		return
	}
	for _, header := range m.restored[position].headers {
		if s.GetAllIndices().Contains(header.Dealer) {
			s.seenHeaders[header.Dealer-1] = header
		}
	}
	s.hasStoredHeaders, m.restored = true, slices.Delete(m.restored, position, position+1)
}

// settleRestoredHeaders compares the restored headers of outcome's session, if there are any, with its record.
func (m *Member) settleRestoredHeaders(outcome *protocol.Outcome) {
	if len(m.restored) == 0 || m.findRestored(outcome.Descriptor.ComputeContext()) < 0 {
		return
	}
	described, err := protocol.NewSession(&outcome.Descriptor)
	if err != nil { // The member has validated the same descriptor before it stored the headers.
		return
	}
	// The session is the ledger's, so its evidence counts toward no replica's quota.
	s := &session{SignedSession: dkg.SignedSession{Session: described}, quota: new(replicaQuota),
		seenHeaders: make([]protocol.Header, len(described.Members))}
	m.adoptRestoredHeaders(s)
	m.compareOutcome(s, outcome)
	m.deleteHeaders(s)
}

func (m *Member) expireRestoredHeaders() {
	m.restored = slices.DeleteFunc(m.restored, func(r *restoredSession) bool {
		r.expiryCount++
		if r.expiryCount == maxExpiryCount {
			m.config.HeaderStore.DeleteSessionHeaders(r.context)
		}
		return r.expiryCount == maxExpiryCount
	})
}

// storeHeaders writes the headers of a session in Member.sessions, if they have changed.
func (m *Member) storeHeaders(s *session) {
	if s.hasNewHeaders {
		s.hasNewHeaders, s.hasStoredHeaders = false, true
		m.config.HeaderStore.PutSessionHeaders(s.Context,
			slices.DeleteFunc(slices.Clone(s.seenHeaders), func(header protocol.Header) bool { return header.Dealer == 0 }))
	}
}

func (m *Member) deleteHeaders(s *session) {
	if s.hasStoredHeaders {
		m.config.HeaderStore.DeleteSessionHeaders(s.Context)
	}
}
