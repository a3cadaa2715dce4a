package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// A session whose outcome never arrives is dropped after maxExpiryCount checks, expiryInterval apart.
	// A check counts only while the outcome stream is current, so a member that is cut off keeps the headers that it saw.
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

// openCoordinatedSession is openSession for a coordinator, which may forge or replay descriptors. It returns nil on a
// refusal.
func (m *Member) openCoordinatedSession(coordinator signature.PublicKey, signed *protocol.SignedDescriptor) *session {
	if !m.meter.HasCredit(coordinator, m.config.Loop.Now()) || m.replayFilter.isClosed(&signed.Descriptor) {
		return nil
	}
	if m.replayFilter.mayBeReplayed(&signed.Descriptor) {
		m.chargePeer(coordinator, descriptorCost)
	}
	// Replays must leave room for new sessions.
	quota := m.getSignerQuota(signed)
	if m.replayFilter.mayBeReplayed(&signed.Descriptor) && quota.sessionCount >= maxMemberSessions/2 &&
		m.findSession(&signed.Descriptor) == nil {
		return nil
	}
	s, err := m.openSession(signed, quota)
	if errors.Is(err, errInvalidDescriptor) {
		m.chargePeer(coordinator, descriptorCost)
	}
	return s
}

// openDisputedSession is openSession for a runner's update. It returns nil on a refusal.
func (m *Member) openDisputedSession(runner signature.PublicKey, signed *protocol.SignedDescriptor) *session {
	replica := protocol.FindParty(m.config.Genesis.Referees, runner)
	if replica < 0 || !m.meter.HasCredit(runner, m.config.Loop.Now()) {
		return nil
	}
	s, err := m.openSession(signed, &m.quotas[replica])
	if errors.Is(err, errInvalidDescriptor) {
		m.chargePeer(runner, descriptorCost)
	}
	if err != nil {
		return nil
	}
	s.updateCounts[replica]++
	if s.updateCounts[replica] > freeUpdateCount {
		m.chargePeer(runner, updateCost)
	}
	return s
}

// findSession returns the session that the member remembers for descriptor, or nil.
func (m *Member) findSession(descriptor *protocol.Descriptor) *session {
	selected, found := m.sessions.Get(descriptor.SessionID)
	if !found {
		return nil
	}
	context := descriptor.ComputeContext()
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
	if s := m.findSession(&signed.Descriptor); s != nil {
		return s, nil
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
	if m.config.Host.HasCurrentOutcomes() {
		m.expireRestoredHeaders()
		for _, s := range m.sessions.Values() {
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
	s := &session{SignedSession: described, seenHeaders: make([]protocol.Header, len(described.Members)),
		messageCounts: make(map[signature.PublicKey]int), quota: quota}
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
