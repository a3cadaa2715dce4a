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
	// RequestSync calls done inside the loop, once all reservations, evidence and audited headers so far are durable.
	RequestSync(done func())
	// GetOutcomeCursor returns the ledger index up to which the operator has handled its outcomes, and whether that is
	// the end of its stream. The stream ends with the certified entries.
	GetOutcomeCursor() (index uint64, isCurrent bool)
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
	// FindReplica returns the index in the genesis of a replica, or of the replica that has delegated to a worker, or -1.
	// Nil selects the replicas of Genesis.
	FindReplica func(peer signature.PublicKey) int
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
	// expiryCursor is the outcome cursor at the last expiry check that found the stream current.
	expiryCursor      uint64
	replayFilter      *replayFilter
	meter, auditMeter *fairshare.Meter
	auditedHeaders    *auditedHeaders
	warningLimiter    *rate.Limiter
	lateHeaders       lateHeaderQueue
	restored          []*restoredSession
	quotas            [protocol.RefereeCount]replicaQuota
}

type session struct {
	dkg.SignedSession
	quota *replicaQuota
	// conflicting holds the sessions with the same ID and other descriptors. At most one of all is the ledger's.
	conflicting []*session
	// deferredEvidence exceeded the quota, and waits for the outcome to show that the session is the ledger's.
	deferredEvidence []*message.EvidenceSubmission
	// expiryCount is the number of expiry checks that have counted for the session.
	expiryCount int
	receiver    *protocol.Receiver // Nil unless the operator is a member.
	dealer      *protocol.Dealer   // Nil until it has dealt.
	dealing     *protocol.Dealing
	// seenHeaders holds the first header of each dealer, by member index - 1. Its signature is verified only on a
	// conflict.
	seenHeaders []protocol.Header
	// hasNewHeaders is set while the HeaderStore lacks one of seenHeaders, and hasStoredHeaders once it holds any.
	hasNewHeaders, hasStoredHeaders bool
	// validShareDealers lists the dealers whose dealing with the header in seenHeaders has passed HasValidShare.
	validShareDealers protocol.IndexSet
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
	messageCounts [protocol.RefereeCount]int
}

// New returns a member without sessions.
func New(config Config) *Member {
	if config.Authority == nil {
		config.Authority = config.Genesis
	}
	if config.FindReplica == nil {
		config.FindReplica = func(peer signature.PublicKey) int { return protocol.FindParty(config.Genesis.Referees, peer) }
	}
	if config.HeaderStore == nil {
		config.HeaderStore = discardingStore{}
	}
	// The quotas prevent evictions. NewLRU fails only for a size below 1.
	sessions, _ := simplelru.NewLRU[protocol.SessionID, *session](protocol.RefereeCount*maxMemberSessions, nil)
	return &Member{config: config, verifier: protocol.NewCredentialVerifier(config.Authority), sessions: sessions,
		replayFilter: newReplayFilter(), meter: fairshare.NewMeter(suspectLimits),
		auditMeter:     fairshare.NewMeter(auditLimits),
		auditedHeaders: newAuditedHeaders(config.HeaderStore),
		warningLimiter: rate.NewLimiter(warningsPerSecond, warningBurst), lateHeaders: lateHeaderQueue{loop: config.Loop,
			host: config.Host, store: config.HeaderStore}}
}

// GetSessionCount returns the number of sessions whose outcome the member has not seen.
func (m *Member) GetSessionCount() int { return m.sessions.Len() }

// HandleMessage handles a session message from a replica or a worker, and ignores all other messages.
func (m *Member) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.DealRequest:
		m.handleDealRequest(from, received)
	case *message.DealingAuditRequest:
		m.handleAuditRequest(from, received)
	case *message.SessionConfirmation:
		m.handleSessionConfirmation(from, received)
	case *message.DisputeUpdate:
		if s := m.openUpdatedSession(from, received); s != nil {
			m.handleDisputeUpdate(s, from, received)
		}
	case *message.DisputeQuery:
		if m.config.FindReplica(from) >= 0 {
			m.config.Sender.Send(from, &message.DisputeReceipt{DisputeQuery: *received})
		}
	case *message.LateHeaderSettled:
		if protocol.ContainsParty(m.config.Genesis.Referees, from) {
			m.lateHeaders.removeHeader(received.HeaderID)
		}
	}
}

func (m *Member) handleDealRequest(runner signature.PublicKey, request *message.DealRequest) {
	if m.replayFilter.isClosed(&request.Signed.Descriptor) {
		return
	}
	if s := m.openRunnerSession(runner, request.Signed); m.chargeBudget(s, runner) {
		m.sendDealing(s, runner)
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

// FindReceiver returns the receiver that took part in the session with this descriptor, or nil.
// It derives the share faster than a new one.
func (m *Member) FindReceiver(descriptor *protocol.Descriptor) *protocol.Receiver {
	s, found := m.sessions.Peek(descriptor.SessionID)
	if found && s.receiver != nil && (s.Descriptor == descriptor || s.Context == descriptor.ComputeContext()) {
		return s.receiver
	}
	return nil
}
