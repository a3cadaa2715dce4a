package signing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxStartedJoinCount limits the attempts of one coordinator on a holder, each of which holds up to 3 MB. A further
	// one ends the oldest.
	maxStartedJoinCount = 2 * maxAttemptCount
	// maxExtraRequestCount limits the requests of one join that are repeated or invalid. An answer can have 1.3 MB.
	maxExtraRequestCount = 8
	// progressInterval separates a member's reports that it is still computing, or receiving parts.
	progressInterval = 2 * time.Second
	// stepTimeout is how long a member waits for the next request of an attempt. On starved processors, a round of the
	// fresh pass can take a minute.
	stepTimeout = 2 * time.Minute

	// A coordinator is charged processor time for the work beyond one cached attempt per run: for each further join, for
	// each peer in each of its steps, and for each fresh setup.
	joinCost          = 200 * time.Microsecond
	peerStepCost      = 500 * time.Microsecond
	senderSetupCost   = 9 * time.Millisecond
	receiverSetupCost = 18 * time.Millisecond
)

// ecdsaWorkLimits bound that work. The burst covers eleven attempts without any cached setup.
var ecdsaWorkLimits = fairshare.Limits{TotalRate: 0.6, PeerRate: 0.5, Burst: 10 * time.Second}

var errNoCredit = errors.New("the coordinator has used up its processor time for ECDSA setups and repeated attempts")

// ecdsaSigner is a holder's part in an ECDSA run. It has at most one join.
type ecdsaSigner struct {
	*signerRun
	// session is nil until the committee is known.
	session            *dkls.Session
	isFindingCommittee bool
	// sequence is the highest that the coordinator has requested.
	sequence uint32
	join     *ecdsaJoin
}

// ecdsaJoin is a holder's state for one attempt.
type ecdsaJoin struct {
	member  *dkls.Member
	number  message.AttemptNumber
	runs    *coordinatorRuns
	isFirst bool
	// signers is empty until the member has answered in an attempt.
	signers []signature.PublicKey
	// parts holds those that have arrived for the request of partsStep.
	parts     [][]byte
	partsStep dkls.Step
	// answeredStep is the latest one, and extraRequestCount counts the requests that did not advance it.
	answeredStep      dkls.Step
	extraRequestCount int
	// isAnswering is set while the member computes outside the loop.
	isAnswering, isEnded bool
	progressTimer        eventloop.Timer
	// reportTime is that of the last answer, or of a later report of parts. hasReportedParts is set after such a report.
	reportTime       time.Duration
	hasReportedParts bool
	// queuedRequest is the latest that arrived meanwhile, as the next one can after a repeated one.
	queuedRequest *message.ECDSARequest
	// commitment is kept here, because the member is locked while it computes.
	commitment dkls.Digest
	// isAwaitingSetups is set from a message.ECDSASetupRequest until the attempt starts.
	isAwaitingSetups bool
}

func (s *ecdsaSigner) eraseSecrets() {
	if s.join != nil {
		s.join.endJoin()
	}
}

func (j *ecdsaJoin) endJoin() {
	j.isEnded = true
	j.releaseAttempt()
	if !j.isAnswering { // Otherwise the loop would wait for the answer.
		j.member.EraseSecrets()
	}
}

// releaseAttempt stops counting the join as started.
func (j *ecdsaJoin) releaseAttempt() {
	j.parts, j.signers, j.isAwaitingSetups = nil, nil, false
	j.runs.startedJoins = slices.DeleteFunc(j.runs.startedJoins, func(other *ecdsaJoin) bool { return other == j })
}

func (s *ecdsaSigner) handleMessage(received message.RunMessage) error {
	switch received := received.(type) {
	case *message.ECDSAJoinRequest:
		return s.handleJoinRequest(received.Sequence)
	case *message.ECDSASetupRequest:
		return s.handleSetupRequest(received)
	case *message.ECDSAParts:
		join, err := s.findJoin(received.Sequence)
		if err == nil && len(join.signers) > 0 {
			addParts(join.getParts(received.Step), received)
			s.reportReceivedParts(join)
		}
		return err
	case *message.ECDSARequest:
		return s.handleRequest(received)
	}
	return fmt.Errorf("an ECDSA run takes no %T", received)
}

func (s *ecdsaSigner) findJoin(sequence uint32) (*ecdsaJoin, error) {
	if s.join == nil || s.join.isEnded || s.join.number.Sequence != sequence {
		return nil, fmt.Errorf("run %x has no join %d", s.id, sequence)
	}
	return s.join, nil
}

// getParts returns the parts for the request of step, and drops those of another.
func (j *ecdsaJoin) getParts(step dkls.Step) [][]byte {
	if j.parts == nil || j.partsStep != step {
		j.parts, j.partsStep = make([][]byte, len(j.signers)), step
	}
	return j.parts
}

func (s *ecdsaSigner) handleJoinRequest(sequence uint32) error {
	s.sequence = max(s.sequence, sequence)
	if s.session != nil {
		return s.sendJoin()
	}
	if !s.isFindingCommittee {
		s.isFindingCommittee = true
		s.config.FindCommittee(s.SigningSession, func(committee []signature.PublicKey) {
			if s.isFindingCommittee = false; !s.isCurrent() {
				return
			}
			if err := s.startSession(committee); err != nil {
				s.logRefusal(s.coordinator, s.SigningContext, err)
			}
		})
	}
	return nil
}

// startSession takes the committee from the ledger, never from the coordinator, which could otherwise play the peers.
func (s *ecdsaSigner) startSession(committee []signature.PublicKey) (err error) {
	if committee == nil {
		return errors.New("no replica has sent a certified record of the key with this session and these commitments")
	}
	if s.session, err = protocol.NewECDSASession(s.SigningContext, committee, s.coordinator, s.id); err != nil {
		return err
	}
	s.AddECDSACommittee(committee)
	return s.sendJoin()
}

func (s *ecdsaSigner) sendJoin() error {
	if s.join != nil && s.join.number.Sequence == s.sequence {
		s.sendJoinResponse()
		return nil
	}
	isFirst := s.join == nil
	if !isFirst && !s.hasCredit() {
		return errNoCredit
	}
	if err := s.recheckGrant(); err != nil {
		return err
	}
	if !isFirst {
		s.chargeWork(joinCost)
		s.join.endJoin()
	}
	member, err := dkls.NewMember(s.session, uint8(s.share.Index), s.share.Value, s.setups, s.drawSeed())
	if err != nil {
		return err
	}
	s.join = &ecdsaJoin{member: member, number: message.AttemptNumber{RunID: s.id, Sequence: s.sequence},
		commitment: member.GetJoin().Commitment, runs: s.runsByCoordinator[s.coordinator], isFirst: isFirst}
	s.restartTimer(runTimeout)
	s.sendJoinResponse()
	return nil
}

// sendJoinResponse sends the join's commitment with the current hints.
func (s *ecdsaSigner) sendJoinResponse() {
	response := &message.ECDSAJoinResponse{AttemptNumber: s.join.number, Commitment: s.join.commitment}
	for offset, peer := range s.session.Committee {
		switch status := s.setups.GetPeerStatus(peer); {
		case status.HasFailedCheck:
			response.RefusedPeers.Add(protocol.Index(offset + 1))
		case !status.NeedsExchange():
			response.CachedPeers.Add(protocol.Index(offset + 1))
		}
	}
	s.sendToCoordinator(response)
}

func (s *ecdsaSigner) handleSetupRequest(received *message.ECDSASetupRequest) error {
	join, err := s.findJoin(received.Sequence)
	if err != nil || join.isAnswering || join.answeredStep != (dkls.Step{}) {
		return err
	}
	if !join.isAwaitingSetups {
		join.isAwaitingSetups = true
		s.restartTimer(stepTimeout)
		s.exchanger.addSubscriber(s)
	}
	for offset, peer := range s.session.Committee {
		if received.Peers.Contains(protocol.Index(offset + 1)) {
			s.exchanger.handleOfferRequest(s.coordinator, peer)
		}
	}
	s.sendJoinResponse()
	return nil
}

func (s *Signer) drawSeed() (seed dkls.Seed) {
	s.readRandom(seed[:])
	return seed
}

func (s *ecdsaSigner) hasCredit() bool {
	return s.workMeter.HasCredit(s.coordinator, s.config.Loop.Now())
}

func (s *ecdsaSigner) chargeWork(cost time.Duration) {
	s.workMeter.ChargeWork(s.coordinator, cost, s.config.Loop.Now())
}

// listSigners returns the signing keys of the valid indices in attempt.
func (s *ecdsaSigner) listSigners(attempt *dkls.Attempt) (signers []signature.PublicKey) {
	for offset, key := range s.session.Committee {
		if attempt.FindOffset(uint8(offset+1)) >= 0 {
			signers = append(signers, key)
		}
	}
	return signers
}

func (s *ecdsaSigner) handleRequest(received *message.ECDSARequest) error {
	join, err := s.findJoin(received.Sequence)
	if err != nil {
		return err
	}
	if join.isAnswering {
		join.queuedRequest = received
		return nil
	}
	signers := join.signers
	if len(signers) == 0 && received.Attempt != nil {
		signers = s.listSigners(received.Attempt)
	}
	if position := slices.IndexFunc(signers, s.config.IsEjected); position >= 0 {
		return fmt.Errorf("the attempt includes signing key %s, which has been ejected", signers[position])
	}
	if received.Step.Round == dkls.RoundSetup && !s.hasCredit() {
		s.logRefusal(s.coordinator, s.SigningContext, errNoCredit)
		return nil
	}
	if received.Step.Round == dkls.RoundSign {
		if err := s.recheckGrant(); err != nil {
			return err
		}
	}
	request := &dkls.Request{Step: received.Step, Attempt: received.Attempt, Envelopes: received.Envelopes,
		Parts: join.getParts(received.Step)}
	seed := s.drawSeed()
	var answer *dkls.Answer
	join.isAnswering, join.parts, join.isAwaitingSetups = true, nil, false
	s.scheduleProgress(join)
	s.config.Loop.Offload(func() {
		answer, err = join.member.AnswerRequest(request, seed)
		clear(seed[:])
	}, func() {
		join.isAnswering = false
		join.progressTimer.Stop()
		if err == nil {
			for _, evidence := range answer.Evidence {
				s.accuser.reportEvidence(newECDSASubmission(evidence), nil)
			}
		}
		hasAdvanced := err == nil && request.Step != join.answeredStep
		if hasAdvanced {
			s.chargeStep(join, request.Step, answer)
		} else {
			join.extraRequestCount++
			s.chargeWork(time.Duration(s.Threshold-1) * peerStepCost)
		}
		switch {
		case join.isEnded || join.extraRequestCount > maxExtraRequestCount:
			join.endJoin()
		case err != nil:
			s.logIgnoredMessage(s.coordinator, err)
		case hasAdvanced:
			join.answeredStep, join.reportTime, join.hasReportedParts = request.Step, s.config.Loop.Now(), false
			s.recordAnswer(join, signers, answer)
			fallthrough
		default:
			s.sendAnswer(received, answer)
		}
		queued := join.queuedRequest
		if join.queuedRequest = nil; queued != nil && (err != nil || queued.Step != received.Step) {
			if err := s.handleRequest(queued); err != nil {
				s.logIgnoredMessage(s.coordinator, err)
			}
		}
	})
	return nil
}

// scheduleProgress keeps the attempt alive, here and at the coordinator, while the member computes.
func (s *ecdsaSigner) scheduleProgress(join *ecdsaJoin) {
	join.progressTimer = s.config.Loop.Schedule(progressInterval, func() {
		if !join.isEnded {
			s.restartTimer(runTimeout)
			s.sendToCoordinator(&message.ECDSAProgress{AttemptNumber: join.number})
			s.scheduleProgress(join)
		}
	})
}

// reportReceivedParts keeps the attempt alive while a request arrives slowly. The member's own timeout restarts only
// once per step, so that a coordinator cannot keep a run open with parts.
func (s *ecdsaSigner) reportReceivedParts(join *ecdsaJoin) {
	now := s.config.Loop.Now()
	if now < join.reportTime+progressInterval {
		return
	}
	if !join.hasReportedParts {
		s.restartTimer(stepTimeout)
	}
	join.reportTime, join.hasReportedParts = now, true
	s.sendToCoordinator(&message.ECDSAProgress{AttemptNumber: join.number})
}

// chargeStep charges the coordinator for a new answer.
func (s *ecdsaSigner) chargeStep(join *ecdsaJoin, step dkls.Step, answer *dkls.Answer) {
	cost := time.Duration(len(answer.Evidence)) * receiverSetupCost // The member has verified it.
	if !join.isFirst || step.Pass == dkls.PassFresh {
		cost += time.Duration(s.Threshold-1) * peerStepCost
	}
	for _, part := range answer.Parts {
		switch {
		case part != nil && step.Round == dkls.RoundSetup:
			cost += senderSetupCost
		case part != nil && step == dkls.Step{Pass: dkls.PassFresh, Round: dkls.RoundExtend}:
			cost += receiverSetupCost
		}
	}
	if cost > 0 {
		s.chargeWork(cost)
	}
}

// recordAnswer counts the join as started from its first answer until its last.
func (s *ecdsaSigner) recordAnswer(join *ecdsaJoin, signers []signature.PublicKey, answer *dkls.Answer) {
	if answer.Envelope == nil || answer.Envelope.Step.Round == dkls.RoundSign {
		s.restartTimer(runTimeout)
		join.releaseAttempt()
		if answer.Envelope != nil {
			s.logSignature()
		}
		return
	}
	s.restartTimer(stepTimeout)
	if runs := join.runs; len(join.signers) == 0 {
		if len(runs.startedJoins) == maxStartedJoinCount {
			runs.startedJoins[0].endJoin()
		}
		join.signers, runs.startedJoins = signers, append(runs.startedJoins, join)
	}
}

func (s *ecdsaSigner) sendAnswer(request *message.ECDSARequest, answer *dkls.Answer) {
	for _, parts := range splitParts(request.AttemptNumber, request.Step, answer.Parts) {
		s.sendToCoordinator(parts)
	}
	sent := &message.ECDSAAnswer{AttemptNumber: request.AttemptNumber, Step: request.Step, Envelope: answer.Envelope,
		UndecodableAuthor: answer.UndecodableAuthor}
	if len(answer.Evidence) > 0 {
		sent.Evidence = answer.Evidence[0]
	}
	s.sendToCoordinator(sent)
}

func newECDSASubmission(evidence *dkls.Evidence) *message.ECDSAEvidenceSubmission {
	return &message.ECDSAEvidenceSubmission{Evidence: protocol.ECDSAEvidence{Evidence: *evidence}}
}
