// Package coordinator is a coordinator's part in sessions.
package coordinator

import (
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// minReshareGracePeriod applies to a reshare's dealings, because the proposal leaves out the late ones.
	minReshareGracePeriod = 75 * time.Millisecond
	// coordinatorSessionTimeout drops a session that the leader never released.
	coordinatorSessionTimeout = 30 * time.Second
	maxCoordinatorSessions    = 16384
	// lossTimeout is how long a network counts as lossy. See journal/wide-area.md.
	lossTimeout = 10 * time.Minute
)

// Config holds the ports of a Coordinator.
type Config struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	Sender  message.Sender
	// Random must be unpredictable to operators.
	Random io.Reader
	Logger *slog.Logger
}

// Coordinator relays the unanimous case of the sessions that the leader assigns to it, and reports those that are
// delayed or refused. Nobody trusts it, so it verifies no signature. It implements message.Handler.
type Coordinator struct {
	config   Config
	sessions map[protocol.SessionID]*coordinatedSession
	// answerDelays samples, by phase, the t-th and the last answer.
	answerDelays [phaseSubmitted]dkg.DelayEstimator
	responses    dkg.ResponseTracker
	lateness     latenessTracker
	archive      *dkg.Archive
	incomplete   *simplelru.LRU[protocol.SessionID, *incompleteSession]
	// lossDeadline is lossTimeout after the last answer that was retransmitted.
	lossDeadline time.Duration
	// isReplicaConnected and lastFollower use the replicas' indices in the genesis.
	isReplicaConnected [protocol.RefereeCount]bool
	lastFollower       int
}

type coordinatorPhase uint8

const (
	phaseDealing coordinatorPhase = iota
	phaseCombining
	phaseEndorsing
	phaseSubmitted
)

type coordinatedSession struct {
	dkg.SignedSession
	leader     signature.PublicKey
	phase      coordinatorPhase
	phaseStart time.Duration
	timer      eventloop.DeadlineTimer
	// quorumTime is that of the current phase's t-th answer. usedGrace is how long the last dealing followed the t-th.
	quorumTime, usedGrace time.Duration
	// lossTime, unless zero, is when the current phase starts to wait for retransmissions.
	lossTime time.Duration
	// isDelayReported refers to the current phase.
	isDelayReported bool
	// unresponsive lists those of the current phase that get no grace period, and reported the dealers whose dealings
	// the leader was sent.
	unresponsive, reported protocol.IndexSet
	// forwarded lists the dealers that the assignment has skipped, and whose dealings a follower was sent.
	forwarded protocol.IndexSet
	// awaited and answered list the dealers or members that the current phase needs and has heard from.
	awaited, answered protocol.IndexSet
	dealings          []*protocol.Dealing // By member index - 1.
	proposals         []message.Message   // By member index - 1.
	certificate       protocol.Certificate
	basis             protocol.CertificateBasis
	// verifier is nil unless the leader has named one.
	verifier *message.VerifierAssignment
	// result is the certificate or the dispute request that was sent to the leader.
	result message.Message
}

// New returns a coordinator without sessions.
func New(config Config) *Coordinator {
	// NewLRU fails only for a size below 1.
	incomplete, _ := simplelru.NewLRU[protocol.SessionID, *incompleteSession](maxIncompleteSessionCount, nil)
	return &Coordinator{config: config, sessions: make(map[protocol.SessionID]*coordinatedSession),
		responses: make(dkg.ResponseTracker), lateness: make(latenessTracker),
		archive: dkg.NewArchive(config.Sender, archivedSessionCount), incomplete: incomplete}
}

// GetSessionCount returns the number of sessions that the leader has not released.
func (c *Coordinator) GetSessionCount() int { return len(c.sessions) }

// HandleMessage handles a session message and ignores all others.
func (c *Coordinator) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.Assignment:
		if protocol.ContainsParty(c.config.Genesis.Referees, from) {
			c.handleAssignment(from, received)
		}
	case *message.VerifierAssignment:
		if s := c.sessions[received.SessionID]; s != nil && from == s.leader {
			s.verifier = received
		}
	case *message.Release:
		if s := c.sessions[received.SessionID]; s != nil && from == s.leader {
			c.handleRelease(s, received)
		}
	case *message.DealResponse:
		c.handleDealing(from, received)
	case *message.Endorsement:
		c.observeAnswer(from, received.SessionID)
		if s, member := c.findEndorser(received.SessionID, from); s != nil {
			s.certificate.Endorsements[member-1] = received.Signature
			s.basis.Signatures[member-1] = received.Basis
			c.recordAnswer(s, member)
		}
	case *message.Refusal:
		if s, _ := c.findEndorser(received.SessionID, from); s != nil {
			c.requestDispute(s)
		}
		c.archive.HandleRefusal(from, received)
	}
}

func (c *Coordinator) handleRelease(s *coordinatedSession, release *message.Release) {
	if !release.Disputed {
		c.abandonSession(s)
		return
	}
	if _, isDisputed := s.result.(*message.DisputeRequest); !isDisputed {
		c.requestDispute(s)
	}
	c.removeSession(s)
}

// HandleConnect repeats what the peer may have missed.
func (c *Coordinator) HandleConnect(peer signature.PublicKey) {
	c.recordLink(peer, true)
	c.archive.HandleConnect(peer)
	for _, s := range dkg.ListByOpenIndex(c.sessions) {
		dealer, member := s.FindRoles(peer)
		switch {
		case s.phase == phaseSubmitted && peer == s.leader:
			c.config.Sender.Send(peer, s.result)
		case s.phase != phaseSubmitted && (dealer != 0 || member != 0):
			c.config.Sender.Send(peer, s.NewDealRequest())
			if s.phase == phaseEndorsing && s.isAwaiting(member) {
				c.config.Sender.Send(peer, s.proposals[member-1])
			}
		}
	}
}

// HandleDisconnect ends no session: grace periods cover lost peers.
func (c *Coordinator) HandleDisconnect(peer signature.PublicKey) { c.recordLink(peer, false) }

func (c *Coordinator) recordLink(peer signature.PublicKey, isConnected bool) {
	if index := protocol.FindParty(c.config.Genesis.Referees, peer); index >= 0 {
		c.isReplicaConnected[index] = isConnected
	}
}

func (s *coordinatedSession) isAwaiting(index protocol.Index) bool {
	return (s.awaited &^ s.answered).Contains(index)
}

func (c *Coordinator) findEndorser(
	id protocol.SessionID, from signature.PublicKey,
) (*coordinatedSession, protocol.Index) {
	if s := c.sessions[id]; s != nil && s.phase == phaseEndorsing {
		if member := protocol.FindIndex(s.Members, from); s.isAwaiting(member) {
			return s, member
		}
	}
	return nil, 0
}

func (c *Coordinator) handleAssignment(leader signature.PublicKey, assignment *message.Assignment) {
	described, err := dkg.NewSignedSession(assignment.Signed)
	if err != nil {
		c.config.Logger.Warn("refused an assignment", "error", err)
		return
	}
	if s := c.sessions[described.SessionID]; s != nil {
		if _, isCertified := s.result.(*message.CertificateSubmission); isCertified && s.Context == described.Context {
			s.leader = leader
			c.config.Sender.Send(leader, s.result)
			return
		}
		c.abandonSession(s)
	}
	if len(c.sessions) >= maxCoordinatorSessions {
		return
	}
	s := &coordinatedSession{SignedSession: described, leader: leader, dealings: make([]*protocol.Dealing,
		len(described.Members))}
	c.sessions[s.SessionID] = s
	c.startPhase(s, phaseDealing, s.GetAllIndices()&^assignment.SkippedDealers)
	request := s.NewDealRequest()
	for _, operator := range s.ListOperators() {
		c.config.Sender.Send(operator, request)
	}
}

func (c *Coordinator) startPhase(s *coordinatedSession, phase coordinatorPhase, awaited protocol.IndexSet) {
	if s.phase == phaseDealing && phase != phaseDealing {
		c.recordMissingDealers(s)
	}
	s.phase, s.phaseStart, s.awaited, s.answered = phase, c.config.Loop.Now(), awaited, 0
	s.isDelayReported, s.lossTime = false, 0
	c.restartExpiry(s)
}

func (c *Coordinator) restartExpiry(s *coordinatedSession) {
	s.timer.RestartTimer(c.config.Loop, coordinatorSessionTimeout, func() { c.abandonSession(s) })
}

func (c *Coordinator) removeSession(s *coordinatedSession) {
	if s.phase == phaseDealing {
		c.recordMissingDealers(s)
	}
	s.timer.StopTimer()
	s.phase = phaseSubmitted
	delete(c.sessions, s.SessionID)
}

// observeAnswer takes every answer, also one to a session that has ended.
func (c *Coordinator) observeAnswer(operator signature.PublicKey, id protocol.SessionID) {
	c.responses.RecordAnswer(operator)
	c.lateness.recordAnswer(operator, id, c.config.Loop.Now())
}

// handleDealing counts an early dealing only toward a complete set. It starts no grace period, because its
// arrival time is not a round trip of this coordinator.
func (c *Coordinator) handleDealing(from signature.PublicKey, response *message.DealResponse) {
	c.observeAnswer(from, response.SessionID)
	s, dealer := c.sessions[response.SessionID], response.Dealing.Header.Dealer
	if s == nil || s.phase != phaseDealing {
		c.forwardLateDealing(from, response)
		return
	}
	if dealer == 0 || dealer != protocol.FindIndex(s.GetDealers(), from) || s.answered.Contains(dealer) {
		return
	}
	if !s.awaited.Contains(dealer) {
		c.forwardSkippedDealing(s, response)
		return
	}
	s.dealings[dealer-1] = &response.Dealing
	if !slices.Contains(s.dealings, nil) && (response.IsEarly || s.answered.Count()+1 < len(s.dealings)) {
		if s.answered.Count() < int(s.Threshold) {
			s.quorumTime = c.config.Loop.Now()
		} else {
			c.sampleLastAnswer(s)
		}
		s.answered = s.awaited
		c.finishPhase(s)
	} else if !response.IsEarly {
		c.recordAnswer(s, dealer)
	}
}

// recordAnswer ends the phase with the last expected answer, and starts the grace period with the t-th.
func (c *Coordinator) recordAnswer(s *coordinatedSession, index protocol.Index) {
	s.answered.Add(index)
	if s.answered.Count() == int(s.Threshold) {
		c.startGracePeriod(s)
	}
	missing := s.awaited &^ s.answered
	if missing == 0 && s.answered.Count() > int(s.Threshold) {
		c.sampleLastAnswer(s)
	}
	if missing == 0 || s.answered.Count() >= int(s.Threshold) && missing&^s.unresponsive == 0 && !s.isDelayReported {
		c.finishPhase(s)
	}
}

// sampleLastAnswer counts an answer within MinGracePeriod as another t-th: faulty members can always use that time,
// which must not lengthen later grace periods.
func (c *Coordinator) sampleLastAnswer(s *coordinatedSession) {
	now := c.config.Loop.Now()
	if s.lossTime > 0 && now > s.lossTime && !s.isDelayReported {
		c.lossDeadline = now + lossTimeout
	}
	delay, quorumDelay := now-s.phaseStart, s.quorumTime-s.phaseStart
	if delay-quorumDelay <= dkg.MinGracePeriod {
		delay = quorumDelay
	}
	c.answerDelays[s.phase].AddSample(min(delay, 4*quorumDelay, dkg.MaxMemberWait))
}

// startGracePeriod scales with the delay of the t-th answer. The honest members alone supply t answers, so faulty
// ones cannot stretch it. The two phases share the floor, so they cannot use that twice.
func (c *Coordinator) startGracePeriod(s *coordinatedSession) {
	s.quorumTime = c.config.Loop.Now()
	s.unresponsive = c.responses.SelectUnresponsive(s.getCommittee(), s.GetFaultLimit(), s.quorumTime)
	elapsed, floor := min(s.quorumTime-s.phaseStart, dkg.MaxMemberWait), dkg.MinGracePeriod-s.usedGrace
	if s.IsReshare() && s.phase == phaseDealing {
		floor = minReshareGracePeriod
	}
	// Across sites, the last answer regularly takes several times as long as the t-th.
	estimator := &c.answerDelays[s.phase]
	estimator.AddSample(elapsed)
	grace := dkg.ClampDuration(estimator.GetUpperBound()-elapsed, elapsed/2, 3*elapsed)
	// On a wide network, TCP's retransmission takes one more round trip, and a dispute several. A missing endorser has
	// just dealt, but a missing dealer is more likely down, unless the network has lost packets recently.
	if s.verifier != nil && (s.phase == phaseEndorsing || s.quorumTime < c.lossDeadline) {
		s.lossTime = s.quorumTime + max(grace, floor)
		grace += estimator.GetMean()
	}
	s.timer.RestartTimer(c.config.Loop, dkg.ClampDuration(grace, floor, dkg.MaxMemberWait), func() { c.finishPhase(s) })
}

// getCommittee returns the operators that answer in the current phase.
func (s *coordinatedSession) getCommittee() []protocol.Member {
	if s.phase == phaseDealing {
		return s.GetDealers()
	}
	return s.Members
}

func (c *Coordinator) finishPhase(s *coordinatedSession) {
	isComplete := s.answered == s.GetAllIndices()
	switch {
	case s.phase == phaseDealing && (isComplete || s.IsReshare() && s.answered.Count() >= int(s.Threshold)):
		s.usedGrace = c.config.Loop.Now() - s.quorumTime
		c.proposeTranscript(s)
	case s.phase == phaseEndorsing && isComplete:
		c.submitCertificate(s)
	case s.answered != s.awaited:
		c.reportDelay(s)
	default:
		c.requestDispute(s)
	}
}

func (s *coordinatedSession) listDealings(dealers protocol.IndexSet) []protocol.Dealing {
	dealings := make([]protocol.Dealing, 0, len(s.dealings))
	for _, dealing := range s.dealings {
		if dealing != nil && dealers.Contains(dealing.Header.Dealer) {
			dealings = append(dealings, *dealing)
		}
	}
	return dealings
}

func (c *Coordinator) proposeTranscript(s *coordinatedSession) {
	c.startPhase(s, phaseCombining, 0)
	dealings := s.listDealings(s.GetAllIndices())
	var certificate protocol.Certificate
	var proposals []message.Message
	checkWeights, err := protocol.DrawCheckWeights(c.config.Random, len(dealings))
	if err != nil {
		c.requestDispute(s)
		return
	}
	c.config.Loop.Offload(func() {
		certificate, proposals, err = buildProposals(s.Session, dealings, checkWeights)
	}, func() {
		if s.phase != phaseCombining {
			return
		}
		if err != nil {
			c.requestDispute(s)
			return
		}
		s.certificate, s.proposals = certificate, proposals
		s.basis = protocol.CertificateBasis{Dealings: dealings, Signatures: make([]signature.Signature, len(s.Members))}
		c.startPhase(s, phaseEndorsing, s.GetAllIndices())
		c.archiveDealings(s, dealings)
		c.announceVerifier(s)
		for index, proposal := range proposals {
			c.config.Sender.Send(s.Members[index].SigningKey, proposal)
		}
	})
}

// buildProposals returns the certificate without its signatures, and each member's proposal.
func buildProposals(
	session *protocol.Session, dealings []protocol.Dealing, checkWeights []byte,
) (certificate protocol.Certificate, proposals []message.Message, err error) {
	parsed := make([]*protocol.ParsedDealing, len(dealings))
	for index := range dealings {
		if parsed[index], err = session.ParseBody(&dealings[index]); err != nil {
			return certificate, nil, err
		}
	}
	certificate.Transcript = session.CombineDealings(parsed)
	certificate.Endorsements = make([]signature.Signature, len(session.Members))
	if certificate.Possession, err = session.AggregatePossession(parsed); err != nil {
		return certificate, nil, err
	}
	certificate.ProofHints = session.ComputeProofHints(&certificate)
	for _, check := range session.NewCombinationChecks(parsed, checkWeights) {
		proposals = append(proposals, &message.JointProposal{SessionID: session.SessionID, Transcript: certificate.Transcript,
			Check: check})
	}
	return certificate, proposals, nil
}

// submitCertificate adds decoding hints.
func (c *Coordinator) submitCertificate(s *coordinatedSession) {
	submission := &message.CertificateSubmission{SessionID: s.SessionID, Certificate: s.certificate, Basis: s.basis}
	submission.Certificate.ProofHints.AddEndorsements(s.certificate.Endorsements)
	c.submitResult(s, submission)
}

func (c *Coordinator) submitResult(s *coordinatedSession, result message.Message) {
	c.startPhase(s, phaseSubmitted, 0)
	s.result, s.proposals = result, nil
	c.config.Sender.Send(s.leader, result)
}
