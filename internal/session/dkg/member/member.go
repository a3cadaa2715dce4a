// Package member is an operator's part in sessions.
package member

import (
	"io"
	"log/slog"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Host is the operator that a Member runs on.
type Host interface {
	// GetKeyring returns the keys of an epoch, or nil if the operator does not hold them.
	GetKeyring(epoch uint32) *protocol.Keyring
	// GetPreviousShare returns the share that a reshare deals from, or nil if the operator does not hold it.
	GetPreviousShare(reshare *protocol.Session) group.Scalar
	// CheckRecipients returns an error if the operator must not deal to a member of reshare, which is verified.
	CheckRecipients(reshare *protocol.SignedDescriptor) error
	// ReportEvidence sends evidence to the leader at once, stores it durably, and resends it until it is settled.
	// It may be called repeatedly for one culprit.
	ReportEvidence(submission *message.EvidenceSubmission)
	// ReserveRecipients adds recipients to those for which the operator has justified in session, if the union has at
	// most f members. It returns recipients then, and otherwise the earlier ones, or 0 after a failure.
	ReserveRecipients(session *protocol.Session, recipients protocol.IndexSet) protocol.IndexSet
	// RequestSync calls done inside the loop, once all reservations and evidence so far are durable.
	RequestSync(done func())
	// HasCurrentOutcomes reports whether the operator has read its outcome stream to the end.
	HasCurrentOutcomes() bool
	// SendToLeader sends a message to the referee leader, if one is known.
	SendToLeader(m message.Message)
}

// Config holds the ports of a Member.
type Config struct {
	Genesis *protocol.Genesis
	// Authority supplies the keys of replicas and administrators. Nil selects those of Genesis.
	Authority  protocol.AuthoritySource
	SigningKey signature.PublicKey
	Loop       eventloop.Loop
	Sender     message.Sender
	Host       Host
	// HeaderStore is nil for a member without a disk.
	HeaderStore HeaderStore
	// Pads is nil for a dealer that justifies only with verifiable encryptions.
	Pads PadInventory
	// Random must be cryptographically secure. Justifications use it.
	Random io.Reader
	Logger *slog.Logger
}

// Member deals, checks dealings and justifies for one operator.
type Member struct {
	config            Config
	verifier          *protocol.CredentialVerifier
	sessions          *simplelru.LRU[protocol.SessionID, *session]
	isExpiryScheduled bool
	replayFilter      *replayFilter
	meter, auditMeter *fairshare.Meter
	warningLimiter    *rate.Limiter
	lateHeaders       lateHeaderQueue
	restored          []*restoredSession
	// openRefusals lists the sessions whose refusal the member still repeats.
	openRefusals map[protocol.SessionID]bool
	quotas       [protocol.RefereeCount]replicaQuota
}

type session struct {
	dkg.SignedSession
	quota *replicaQuota
	// conflicting holds the sessions with the same ID and other descriptors. At most one of all is the ledger's.
	conflicting []*session
	// deferredEvidence exceeded the quota, and waits for the outcome to show that the session is the ledger's.
	deferredEvidence []*message.EvidenceSubmission
	// expiryCount is the number of expiry checks that found the outcome stream current.
	expiryCount int
	receiver    *protocol.Receiver // Nil unless the operator is a member.
	dealer      *protocol.Dealer   // Nil until it has dealt.
	dealing     *protocol.Dealing
	// verifier, unless nil, names the replica that also gets the endorsement.
	verifier *message.VerifierAssignment
	// seenHeaders holds the first header of each dealer, by member index - 1. Its signature is verified only on a
	// conflict.
	seenHeaders []protocol.Header
	// hasNewHeaders is set while the HeaderStore lacks one of seenHeaders, and hasStoredHeaders once it holds any.
	hasNewHeaders, hasStoredHeaders bool
	// validShareDealers lists the dealers whose dealing with the header in seenHeaders has passed HasValidShare.
	validShareDealers protocol.IndexSet
	// endorsed is the transcript that the member endorsed last, or nil.
	endorsed *protocol.Transcript
	// acceptances is indexed like the replicas of the genesis, so that what one runner sends changes no acknowledgement
	// for another.
	acceptances  [protocol.RefereeCount]*acceptance
	updateCounts [protocol.RefereeCount]int
	isApproved   [protocol.RefereeCount]bool
	// evidence holds what this member has found against each dealer. It is nil until there is any.
	evidence      map[protocol.Index]*message.EvidenceSubmission
	justification *protocol.Justification
	// pads holds the signed pad that the session has taken for each recipient.
	pads map[protocol.Index]protocol.SignedPad
	// requested is the unanswered request for a justification, and confirmedBy a replica that has confirmed that the
	// session is open. Each may be nil.
	requested     *justificationRequest
	confirmedBy   *signature.PublicKey
	messageCounts map[signature.PublicKey]int
}

// New returns a member without sessions.
func New(config Config) *Member {
	if config.Authority == nil {
		config.Authority = config.Genesis
	}
	if config.HeaderStore == nil {
		config.HeaderStore = discardingStore{}
	}
	// The quotas prevent evictions. NewLRU fails only for a size below 1.
	sessions, _ := simplelru.NewLRU[protocol.SessionID, *session](protocol.RefereeCount*maxMemberSessions, nil)
	return &Member{config: config, verifier: protocol.NewCredentialVerifier(config.Authority), sessions: sessions,
		replayFilter: newReplayFilter(), meter: fairshare.NewMeter(suspectLimits),
		auditMeter:     fairshare.NewMeter(auditLimits),
		openRefusals:   make(map[protocol.SessionID]bool),
		warningLimiter: rate.NewLimiter(warningsPerSecond, warningBurst), lateHeaders: lateHeaderQueue{loop: config.Loop,
			host: config.Host, store: config.HeaderStore}}
}

// GetSessionCount returns the number of sessions whose outcome the member has not seen.
func (m *Member) GetSessionCount() int { return m.sessions.Len() }

// HandleMessage handles a session message from a coordinator or a referee, and ignores all other messages.
func (m *Member) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.DealRequest:
		if s := m.openCoordinatedSession(from, received.Signed); m.chargeBudget(s, from) {
			m.sendDealing(s, from)
		}
	case *message.EarlyDealRequest:
		m.sendEarlyDealing(from, received)
	case *message.VerifierAssignment:
		if s, found := m.sessions.Peek(received.SessionID); found {
			s.verifier = received
		}
	case *message.JointProposal:
		m.answerProposal(from, received)
	case *message.SignedDealings:
		m.auditDealings(from, received)
		if s, found := m.sessions.Peek(received.Signed.Descriptor.SessionID); found {
			m.storeHeaders(s)
		}
	case *message.DealingAuditRequest:
		m.handleAuditRequest(from, received)
	case *message.SessionConfirmation:
		m.handleSessionConfirmation(from, received)
	case *message.DisputeUpdate:
		if s := m.openDisputedSession(from, received.Signed); s != nil {
			m.handleDisputeUpdate(s, from, received)
		}
	case *message.LateHeaderSettled:
		if protocol.ContainsParty(m.config.Genesis.Referees, from) {
			m.lateHeaders.removeHeader(received.HeaderID)
		}
	}
}

// prepareDealing creates the operator's dealing once, and reports whether it has one.
func (m *Member) prepareDealing(s *session) bool {
	index := protocol.FindIndex(s.GetDealers(), m.config.SigningKey)
	if s.dealing != nil || index == 0 {
		return s.dealing != nil
	}
	var previousShare group.Scalar
	if s.IsReshare() {
		if err := m.config.Host.CheckRecipients(s.Signed); err != nil {
			m.config.Logger.Warn("refused a reshare", "session", s.SessionID, "error", err)
			return false
		}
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

func (m *Member) sendDealing(s *session, to signature.PublicKey) {
	if m.prepareDealing(s) {
		m.config.Sender.Send(to, &message.DealResponse{SessionID: s.SessionID, Dealing: *s.dealing})
	}
}

// sendEarlyDealing charges the replica's limits, so that it cannot exhaust those of the coordinator that it names.
func (m *Member) sendEarlyDealing(replica signature.PublicKey, request *message.EarlyDealRequest) {
	if !protocol.ContainsParty(m.config.Genesis.Referees, replica) ||
		!protocol.ContainsParty(m.config.Genesis.Coordinators, request.Coordinator) {
		return
	}
	if s := m.openCoordinatedSession(replica, request.Signed); m.chargeBudget(s, replica) && m.prepareDealing(s) {
		m.config.Sender.Send(request.Coordinator,
			&message.DealResponse{SessionID: s.SessionID, Dealing: *s.dealing, IsEarly: true})
	}
}

// answerProposal endorses a proposal that holds valid shares, and otherwise refuses it.
func (m *Member) answerProposal(from signature.PublicKey, proposal *message.JointProposal) {
	if s, found := m.sessions.Get(proposal.SessionID); found && s.receiver != nil {
		if !m.chargeBudget(s, from) || m.checkJointProposal(s, proposal) && m.sendEndorsement(s, from, proposal) {
			return
		}
		m.requestDealings(from, s.SessionID)
	}
	m.config.Sender.Send(from, &message.Refusal{SessionID: proposal.SessionID})
}

// checkJointProposal compares all headers with those seen before, and tests their dealers' shares together.
// It verifies no header's signature: the endorsement covers the headers, and the referee verifies them.
func (m *Member) checkJointProposal(s *session, proposal *message.JointProposal) bool {
	headers := proposal.Transcript.Headers
	isAcceptable := s.IsReshare() || len(headers) == len(s.Members)
	for index := range headers {
		isAcceptable = m.compareHeader(s, &headers[index]) && isAcceptable
	}
	m.storeHeaders(s)
	return isAcceptable && s.receiver.VerifyCombination(headers, &proposal.Check) == nil
}

// sendEndorsement reports false, and sends nothing, if the joint share is invalid.
func (m *Member) sendEndorsement(s *session, coordinator signature.PublicKey, proposal *message.JointProposal) bool {
	signed, err := s.receiver.EndorseTranscript(&proposal.Transcript)
	if err != nil {
		return false
	}
	s.endorsed = &proposal.Transcript
	endorsement := &message.Endorsement{SessionID: s.SessionID, Signature: signed,
		Basis: s.receiver.SignEndorsementBasis(&proposal.Transcript)}
	m.config.Sender.Send(coordinator, endorsement)
	if s.verifier != nil {
		m.config.Sender.Send(m.config.Genesis.Referees[s.verifier.Replica].Key, endorsement)
	}
	return true
}

// FindReceiver returns the receiver that took part in the session with this descriptor, or nil.
// It derives the share faster than a new one.
func (m *Member) FindReceiver(descriptor *protocol.Descriptor) *protocol.Receiver {
	if s, found := m.sessions.Peek(descriptor.SessionID); found && s.Context == descriptor.ComputeContext() {
		return s.receiver
	}
	return nil
}
