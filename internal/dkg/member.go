package dkg

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// maxMemberSessions bounds a member's memory. Forgetting a session is as harmless as a restart.
	maxMemberSessions = 2048
	// memberSessionTimeout drops a session whose outcome arrived before its messages, or never.
	memberSessionTimeout = 2 * time.Minute
	// coordinatorMessageBudget is how many messages of one coordinator a member handles per session.
	coordinatorMessageBudget = 16
	lateHeaderSendCount      = 4
	lateHeaderInterval       = 2 * time.Second
)

// MemberHost is the operator that a Member runs on.
type MemberHost interface {
	// GetKeyring returns the keys of an epoch, or nil if the operator does not hold them.
	GetKeyring(epoch uint32) *protocol.Keyring
	// GetPreviousShare returns the share that a reshare deals from, or nil if the operator does not hold it.
	GetPreviousShare(reshare *protocol.Session) group.Scalar
	// ReportEvidence sends evidence to the leader at once, stores it durably, and resends it until it is settled.
	// It may be called repeatedly for one culprit.
	ReportEvidence(submission *message.EvidenceSubmission)
	// SendToLeader sends a message to the referee leader, if one is known.
	SendToLeader(m message.Message)
}

// MemberConfig holds the ports of a Member.
type MemberConfig struct {
	Genesis    *protocol.Genesis
	SigningKey signature.PublicKey
	// MaxVersion is the highest protocol version that the member takes part in.
	MaxVersion protocol.Version
	Loop       eventloop.Loop
	Sender     message.Sender
	Host       MemberHost
	// Random must be cryptographically secure. Justifications use it.
	Random io.Reader
	Logger *slog.Logger
}

// Member deals, checks dealings and justifies for one operator. It keeps no durable state.
type Member struct {
	config            MemberConfig
	verifier          *protocol.CredentialVerifier
	sessions          *simplelru.LRU[protocol.SessionID, *memberSession]
	isExpiryScheduled bool
}

type memberSession struct {
	describedSession
	openTime time.Duration
	receiver *protocol.Receiver // Nil unless the operator is a member.
	dealer   *protocol.Dealer   // Nil until it has dealt.
	dealing  *protocol.Dealing
	// exchangeProofs is replaced by the leader's in a dispute, since a coordinator may omit or alter it.
	exchangeProofs protocol.ExchangeProofs
	// seenHeaders holds the first header of each dealer, at position index-1. Its signature is verified only on a conflict.
	seenHeaders []protocol.Header
	// accepted lists the dealers whose dealings gave a valid share, and acceptedDigests their headers.
	accepted        protocol.IndexSet
	acceptedDigests *protocol.HeaderDigests
	// accused lists the dealers that this member holds evidence against.
	accused       protocol.IndexSet
	justification *protocol.Justification
	messageCounts map[signature.PublicKey]int
}

// NewMember returns a member without sessions.
func NewMember(config MemberConfig) *Member {
	sessions, _ := simplelru.NewLRU[protocol.SessionID, *memberSession](maxMemberSessions, nil) // Fails only for a size below 1.
	return &Member{config: config, verifier: protocol.NewCredentialVerifier(config.Genesis), sessions: sessions}
}

// GetSessionCount returns the number of sessions whose outcome the member has not seen.
func (m *Member) GetSessionCount() int { return m.sessions.Len() }

// HandleMessage handles a session message from a coordinator or a referee, and ignores all other messages.
func (m *Member) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.DealRequest:
		if s := m.openSession(received.Signed); m.chargeBudget(s, from) {
			m.sendDealing(s, from)
		}
	case *message.FullProposal:
		m.answerProposal(from, received.SessionID, func(s *memberSession) *protocol.Transcript { return m.checkFullProposal(s, received) })
	case *message.JointProposal:
		m.answerProposal(from, received.SessionID, func(s *memberSession) *protocol.Transcript { return m.checkJointProposal(s, received) })
	case *message.DisputeUpdate:
		if !containsParty(m.config.Genesis.Referees, from) {
			return
		}
		if s := m.openSession(received.Signed); s != nil {
			m.handleDisputeUpdate(s, from, received)
		}
	}
}

func (m *Member) chargeBudget(s *memberSession, coordinator signature.PublicKey) bool {
	if s == nil {
		return false
	}
	s.messageCounts[coordinator]++
	return s.messageCounts[coordinator] <= coordinatorMessageBudget
}

// openSession returns the session of an authorized descriptor, or nil.
func (m *Member) openSession(signed *protocol.SignedDescriptor) *memberSession {
	if s, found := m.sessions.Get(signed.Descriptor.SessionID); found && s.Context == signed.Descriptor.ComputeContext() {
		return s
	}
	s, err := m.newSession(signed)
	if err != nil {
		m.config.Logger.Warn("refused a session", "session", signed.Descriptor.SessionID, "error", err)
		return nil
	}
	m.sessions.Add(s.SessionID, s)
	if !m.isExpiryScheduled {
		m.expireSessions()
	}
	return s
}

func (m *Member) expireSessions() {
	for _, s := range m.sessions.Values() {
		if m.config.Loop.Now()-s.openTime >= memberSessionTimeout {
			m.sessions.Remove(s.SessionID)
		}
	}
	if m.isExpiryScheduled = m.sessions.Len() > 0; m.isExpiryScheduled {
		m.config.Loop.Schedule(memberSessionTimeout/2, m.expireSessions)
	}
}

func (m *Member) newSession(signed *protocol.SignedDescriptor) (*memberSession, error) {
	described, err := newDescribedSession(signed)
	if err != nil {
		return nil, err
	}
	if described.Version > m.config.MaxVersion {
		return nil, fmt.Errorf("protocol version %d exceeds this operator's maximum of %d", described.Version, m.config.MaxVersion)
	}
	if err := m.verifier.VerifyDescriptor(described.Session, signed); err != nil {
		return nil, err
	}
	s := &memberSession{describedSession: described, openTime: m.config.Loop.Now(), seenHeaders: make([]protocol.Header, len(described.Members)),
		exchangeProofs: signed.ExchangeProofs, messageCounts: make(map[signature.PublicKey]int)}
	if index := protocol.FindIndex(s.Members, m.config.SigningKey); index != 0 {
		keyring, err := m.getKeyring(s.GetMember(index))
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

// prepareDealing creates the operator's dealing once, and reports whether it has one.
func (m *Member) prepareDealing(s *memberSession) bool {
	index := protocol.FindIndex(s.GetDealers(), m.config.SigningKey)
	if s.dealing != nil || index == 0 {
		return s.dealing != nil
	}
	var previousShare group.Scalar
	if s.IsReshare() {
		previousShare = m.config.Host.GetPreviousShare(s.Session)
	}
	keyring, err := m.getKeyring(s.GetDealer(index))
	if err == nil {
		s.dealer, err = keyring.NewDealer(s.Session, previousShare)
	}
	if err != nil {
		m.config.Logger.Info("cannot deal yet", "session", s.SessionID, "error", err)
		return false
	}
	s.dealing = s.dealer.CreateDealing()
	return true
}

func (m *Member) sendDealing(s *memberSession, to signature.PublicKey) {
	if m.prepareDealing(s) {
		m.config.Sender.Send(to, &message.DealResponse{SessionID: s.SessionID, Dealing: *s.dealing})
	}
}

// answerProposal endorses the transcript that check returns if it holds a valid joint share, and otherwise refuses.
func (m *Member) answerProposal(from signature.PublicKey, id protocol.SessionID, check func(*memberSession) *protocol.Transcript) {
	if s, found := m.sessions.Get(id); found && s.receiver != nil {
		if !m.chargeBudget(s, from) {
			return
		}
		if transcript := check(s); transcript != nil {
			if endorsement, err := s.receiver.EndorseTranscript(transcript); err == nil {
				m.config.Sender.Send(from, &message.Endorsement{SessionID: id, Signature: endorsement})
				return
			}
		}
	}
	m.config.Sender.Send(from, &message.Refusal{SessionID: id})
}

// checkJointProposal verifies no header's signature: the endorsement covers the headers, and the referee verifies them.
func (m *Member) checkJointProposal(s *memberSession, proposal *message.JointProposal) *protocol.Transcript {
	headers := proposal.Transcript.Headers
	if !m.checkCombination(s, headers, &proposal.Check) || !s.UsesJointCheck() || !s.IsReshare() && len(headers) != len(s.Members) {
		return nil
	}
	return &proposal.Transcript
}

// checkCombination compares all headers with those seen before, and tests their dealers' shares together.
func (m *Member) checkCombination(s *memberSession, headers []protocol.Header, check *protocol.CombinationCheck) bool {
	isAcceptable := true
	for position := range headers {
		isAcceptable = m.compareHeader(s, &headers[position]) && isAcceptable
	}
	return isAcceptable && s.receiver.VerifyCombination(headers, check) == nil
}

func (m *Member) checkFullProposal(s *memberSession, proposal *message.FullProposal) *protocol.Transcript {
	var valid []*protocol.ParsedDealing
	var previous protocol.Index
	for position := range proposal.Dealings {
		dealing := &proposal.Dealings[position]
		if parsed := m.checkDealing(s, dealing); parsed != nil && dealing.Header.Dealer > previous {
			valid, previous = append(valid, parsed), dealing.Header.Dealer
		}
	}
	if len(valid) != len(proposal.Dealings) || len(valid) < int(s.Threshold) {
		return nil
	}
	transcript := s.CombineDealings(valid)
	return &transcript
}

// checkDealing returns the parsed dealing if it is acceptable, and reports any offense that it proves.
func (m *Member) checkDealing(s *memberSession, dealing *protocol.Dealing) *protocol.ParsedDealing {
	if !m.compareHeader(s, &dealing.Header) {
		return nil
	}
	parsed, evidence := s.receiver.CheckDealing(dealing, s.exchangeProofs)
	if evidence != nil {
		m.reportEvidence(s, evidence)
	}
	return parsed
}

// compareHeader remembers header and reports whether its dealer is free of accusations afterwards.
func (m *Member) compareHeader(s *memberSession, header *protocol.Header) bool {
	if !s.GetAllIndices().Contains(header.Dealer) || s.accused.Contains(header.Dealer) {
		return false
	}
	seen := &s.seenHeaders[header.Dealer-1]
	if seen.Dealer != 0 {
		switch isSame := seen.HasSameContent(header); {
		case isSame && seen.Signature == header.Signature:
			return true
		case s.VerifyHeader(header) != nil:
			return false
		case !isSame && s.VerifyHeader(seen) == nil:
			m.reportEvidence(s, s.NewEquivocationEvidence(*seen, *header))
			return false
		}
	}
	*seen = *header
	seen.Constant = bytes.Clone(header.Constant) // The original keeps its whole message in memory.
	return true
}

func (m *Member) reportEvidence(s *memberSession, evidence *protocol.Evidence) {
	s.accused.Add(evidence.Header.Dealer)
	m.config.Host.ReportEvidence(&message.EvidenceSubmission{Culprit: s.GetDealer(evidence.Header.Dealer).SigningKey, Evidence: *evidence})
}

func (m *Member) handleDisputeUpdate(s *memberSession, leader signature.PublicKey, update *message.DisputeUpdate) {
	if update.NeedDealing {
		m.sendDealing(s, leader)
	}
	if s.receiver != nil && len(update.Dealings) > 0 {
		s.exchangeProofs = bytes.Clone(update.Signed.ExchangeProofs) // The original keeps its whole message in memory.
		m.config.Sender.Send(leader, m.answerDealings(s, update))
	}
	if update.Recipients == 0 || !m.prepareDealing(s) {
		return
	}
	if s.justification == nil || s.justification.Receipt.Recipients != update.Recipients {
		justification, err := s.dealer.CreateJustification(s.dealing, update.Recipients, m.config.Random)
		if err != nil {
			m.config.Logger.Error("cannot justify", "session", s.SessionID, "error", err)
			return
		}
		s.justification = justification
	}
	m.config.Sender.Send(leader, &message.JustificationSubmission{SessionID: s.SessionID, Justification: *s.justification})
}

// answerDealings updates the accepted set, so that it refers to the leader's version of each dealing, and acknowledges it.
func (m *Member) answerDealings(s *memberSession, update *message.DisputeUpdate) message.Message {
	if s.acceptedDigests == nil {
		s.acceptedDigests = new(protocol.HeaderDigests)
	}
	areAllValid := false
	if update.Check != nil && s.UsesJointCheck() {
		headers := make([]protocol.Header, len(update.Dealings))
		for position := range headers {
			headers[position] = update.Dealings[position].Header
		}
		areAllValid = m.checkCombination(s, headers, update.Check)
	}
	for position := range update.Dealings {
		dealing := &update.Dealings[position]
		dealer, digest := dealing.Header.Dealer, s.ComputeHeaderDigest(&dealing.Header)
		if s.accepted.Contains(dealer) && s.acceptedDigests[dealer-1] == digest {
			continue
		}
		s.accepted.Remove(dealer)
		if areAllValid || m.checkDealing(s, dealing) != nil {
			s.accepted.Add(dealer)
			s.acceptedDigests[dealer-1] = digest
		}
	}
	return &message.AcknowledgementSubmission{SessionID: s.SessionID, Acknowledgement: s.receiver.CreateAcknowledgement(s.accepted&update.Held, s.acceptedDigests)}
}

// FindReceiver returns the receiver that took part in the session with this descriptor, or nil.
// It derives the share faster than a new one.
func (m *Member) FindReceiver(descriptor *protocol.Descriptor) *protocol.Receiver {
	if s, found := m.sessions.Peek(descriptor.SessionID); found && s.Context == descriptor.ComputeContext() {
		return s.receiver
	}
	return nil
}

// HandleOutcome forgets a closed session, after comparing the headers that the member saw with those of the closing record.
func (m *Member) HandleOutcome(outcome *protocol.Outcome) {
	s, found := m.sessions.Peek(outcome.Descriptor.SessionID)
	if !found || s.OpenIndex != outcome.Descriptor.OpenIndex {
		return
	}
	m.sessions.Remove(s.SessionID)
	unlisted := s.GetAllIndices()
	known := outcome.ListKnownHeaders()
	for position := range known {
		m.compareHeader(s, &known[position])
		unlisted.Remove(known[position].Dealer)
	}
	for dealer := range (unlisted &^ s.accused).All() {
		if header := &s.seenHeaders[dealer-1]; header.Dealer != 0 && s.VerifyHeader(header) == nil {
			m.sendLateHeader(&message.LateHeader{SessionID: s.SessionID, Header: *header}, lateHeaderSendCount)
		}
	}
}

func (m *Member) sendLateHeader(late *message.LateHeader, sendCount int) {
	m.config.Host.SendToLeader(late)
	if sendCount > 1 {
		m.config.Loop.Schedule(lateHeaderInterval, func() { m.sendLateHeader(late, sendCount-1) })
	}
}
