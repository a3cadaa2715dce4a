package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// A session whose outcome never arrives is dropped after maxExpiryCount checks, expiryInterval apart.
	// A check counts only while the outcome stream is current, so a member that is cut off keeps the headers that it saw.
	// For a session with stored headers, the stream must also have advanced, because an outcome can stay uncertified.
	expiryInterval = time.Minute
	maxExpiryCount = 3
	// warningsPerSecond and warningBurst limit the log lines about refused sessions.
	warningsPerSecond = 1
	warningBurst      = 20
)

var (
	errInvalidDescriptor = errors.New("invalid descriptor")
	errStaleSession      = errors.New("the session may be closed, and half of the quota is in use")
)

// openRunnerSession is openSession for a runner's message. It returns nil on a refusal.
func (m *Member) openRunnerSession(runner signature.PublicKey, signed *protocol.SignedDescriptor) *session {
	replica := m.config.FindReplica(runner)
	if !m.hasCredit(replica) {
		return nil
	}
	s, err := m.openSession(signed, &m.quotas[replica])
	if errors.Is(err, errInvalidDescriptor) {
		m.chargeReplica(replica, descriptorCost)
	}
	return s
}

// openUpdatedSession returns the session that update names, or nil on a refusal.
func (m *Member) openUpdatedSession(runner signature.PublicKey, update *message.DisputeUpdate) (s *session) {
	replica := m.config.FindReplica(runner)
	if update.Signed != nil {
		s = m.openRunnerSession(runner, update.Signed)
	} else if m.hasCredit(replica) && (len(update.Dealings) == 0 || len(update.ExchangeProofs) > 0) { // For a complaint.
		s = m.findSession(update.SessionID, update.Context)
	}
	if s == nil {
		return nil
	}
	s.updateCounts[replica]++
	if s.updateCounts[replica] > freeUpdateCount {
		m.chargeReplica(replica, updateCost)
	}
	return s
}

// findSession returns the session that the member remembers with id and context, or nil.
func (m *Member) findSession(id protocol.SessionID, context protocol.Digest) *session {
	selected, found := m.sessions.Get(id)
	if !found {
		return nil
	}
	if selected.Context == context {
		return selected
	}
	for index, s := range selected.conflicting {
		if s.Context == context {
			selected.conflicting = slices.Delete(selected.conflicting, index, index+1)
			m.selectSession(s)
			return s
		}
	}
	return nil
}

// selectSession directs the messages that carry only an ID to s. The session that it displaces keeps its headers.
func (m *Member) selectSession(s *session) {
	if displaced, found := m.sessions.Peek(s.SessionID); found {
		s.conflicting, displaced.conflicting = displaced.conflicting, nil
		s.conflicting, s.expiryCount = append(s.conflicting, displaced), 0
	}
	m.sessions.Add(s.SessionID, s)
}

// removeSessions forgets selected and the sessions that conflict with it.
func (m *Member) removeSessions(selected *session) {
	for _, s := range selected.conflicting {
		s.quota.sessionCount--
		m.deleteHeaders(s)
	}
	selected.quota.sessionCount--
	m.deleteHeaders(selected)
	m.sessions.Remove(selected.SessionID)
}

// openSession returns the session of an authorized descriptor.
func (m *Member) openSession(signed *protocol.SignedDescriptor, quota *replicaQuota) (*session, error) {
	if descriptor := &signed.Descriptor; m.sessions.Contains(descriptor.SessionID) {
		if s := m.findSession(descriptor.SessionID, descriptor.ComputeContext()); s != nil {
			return s, nil
		}
	}
	// An outcome can overtake a DisputeUpdate. Only the expiry removes such a session, so it must not block new ones.
	if quota.sessionCount >= maxMemberSessions/2 && m.replayFilter.mayHaveSeenOutcome(&signed.Descriptor) {
		return nil, errStaleSession
	}
	s, err := m.newSession(signed, quota)
	if err == nil && quota.sessionCount == maxMemberSessions {
		err = fmt.Errorf("%d sessions of the same replica have no outcome", maxMemberSessions)
	}
	if err != nil {
		if m.warningLimiter.AllowN(eventloop.ConvertLoopTime(m.config.Loop.Now()), 1) {
			m.config.Logger.Warn("refused a session", "session", signed.Descriptor.SessionID, "error", err)
		}
		return nil, err
	}
	quota.sessionCount++
	m.adoptRestoredHeaders(s)
	m.selectSession(s)
	if !m.isExpiryScheduled {
		m.expireSessions()
	}
	return s, nil
}

func (m *Member) expireSessions() {
	if cursor, isCurrent := m.config.Host.GetOutcomeCursor(); isCurrent {
		hasAdvanced := cursor != m.expiryCursor
		if m.expiryCursor = cursor; hasAdvanced {
			m.expireRestoredHeaders()
		}
		hasHeaders := func(s *session) bool { return s.hasStoredHeaders }
		for _, s := range m.sessions.Values() {
			if !hasAdvanced && (hasHeaders(s) || slices.ContainsFunc(s.conflicting, hasHeaders)) {
				continue
			}
			s.expiryCount++
			if s.expiryCount == maxExpiryCount {
				m.removeSessions(s)
			}
		}
	}
	m.isExpiryScheduled = false
	m.scheduleExpiry()
}

func (m *Member) scheduleExpiry() {
	if !m.isExpiryScheduled && m.sessions.Len()+len(m.restored) > 0 {
		m.isExpiryScheduled = true
		m.config.Loop.Schedule(expiryInterval, m.expireSessions)
	}
}

func (m *Member) newSession(signed *protocol.SignedDescriptor, quota *replicaQuota) (*session, error) {
	described, err := dkg.NewSignedSession(signed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidDescriptor, err)
	}
	dealer, member := described.FindRoles(m.config.SigningKey)
	if dealer == 0 && member == 0 {
		return nil, fmt.Errorf("%w: this operator is neither a dealer nor a member", errInvalidDescriptor)
	}
	verifyDescriptor := m.verifier.VerifyDescriptor
	if dealer == 0 {
		verifyDescriptor = m.verifier.VerifyOpening
	}
	if err := verifyDescriptor(described.Session, signed); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidDescriptor, err)
	}
	s := &session{SignedSession: described, seenHeaders: make([]protocol.Header, len(described.Members)), quota: quota}
	if member != 0 {
		keyring, err := m.getKeyring(s.GetMember(member))
		if err != nil {
			return nil, err
		}
		if s.receiver, err = keyring.NewReceiver(s.Session); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (m *Member) getKeyring(self *protocol.Member) (*protocol.Keyring, error) {
	keyring := m.config.Host.GetKeyring(self.Epoch)
	if keyring == nil {
		return nil, fmt.Errorf("the key file lacks epoch %d", self.Epoch)
	}
	return keyring, nil
}
