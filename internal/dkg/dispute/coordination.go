package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	minStallTimeout = time.Second
	maxStallTimeout = 20 * time.Second
	// maxAssignments is how many coordinators may stall before the referee takes over.
	maxAssignments = 2
	// stallPenalty and coordinatorWarmUp are how long others are preferred to a coordinator that
	// stalled, or that has just connected and may not have its operators' links yet.
	stallPenalty      = 10 * time.Second
	coordinatorWarmUp = time.Second
)

type coordinatorState struct {
	protocol.Party
	isConnected     bool
	penaltyDeadline time.Duration
	// sessionCount includes its sessions that became disputes, so a coordinator that causes them gets fewer sessions.
	sessionCount, disputeCount int
	lastAssignment             uint64
	lastResultTime             time.Duration
}

type assignment struct {
	// coordinator is nil if none was connected.
	coordinator *coordinatorState
	time        time.Duration
	isReleased  bool
	// hasDisputeRequest limits each coordinator to one.
	hasDisputeRequest bool
}

func (a *Arbiter) findCoordinator(key signature.PublicKey) *coordinatorState {
	index := slices.IndexFunc(a.coordinators, func(c *coordinatorState) bool { return c.Key == key })
	if index < 0 {
		return nil
	}
	return a.coordinators[index]
}

func (s *arbitratedSession) getCoordinator() *coordinatorState {
	if len(s.assignments) == 0 {
		return nil
	}
	return s.assignments[len(s.assignments)-1].coordinator
}

func (s *arbitratedSession) findAssignment(key signature.PublicKey) *assignment {
	for _, candidate := range slices.Backward(s.assignments) {
		if candidate.coordinator != nil && candidate.coordinator.Key == key {
			return candidate
		}
	}
	return nil
}

// chooseCoordinator prefers one that is new to the session, then one without a penalty, then the
// least loaded, then the least recently used. It returns nil if none is connected.
func (a *Arbiter) chooseCoordinator(s *arbitratedSession) (best *coordinatorState) {
	now := a.config.Loop.Now()
	var bestRank [4]uint64
	for _, candidate := range a.coordinators {
		rank := [4]uint64{2: uint64(candidate.sessionCount), 3: candidate.lastAssignment}
		if s.findAssignment(candidate.Key) != nil {
			rank[0] = 1
		}
		if now < candidate.penaltyDeadline {
			rank[1] = 1
		}
		if candidate.isConnected && (best == nil || slices.Compare(rank[:], bestRank[:]) < 0) {
			best, bestRank = candidate, rank
		}
	}
	return best
}

func (a *Arbiter) assignCoordinator(s *arbitratedSession) {
	if len(s.assignments) >= maxAssignments {
		a.enterDispute(s)
		return
	}
	current := &assignment{coordinator: a.chooseCoordinator(s), time: a.config.Loop.Now()}
	s.assignments = append(s.assignments, current)
	if coordinator := current.coordinator; coordinator != nil {
		a.assignmentCount++
		coordinator.sessionCount++
		coordinator.lastAssignment = a.assignmentCount
		request := &message.Assignment{Signed: s.Signed}
		if s.IsReshare() {
			request.SkippedDealers = a.selectSkippedDealers(s)
		}
		a.config.Sender.Send(coordinator.Key, request)
		a.config.Verifier.PrepareCertificate(s.Session, coordinator.Key)
	}
	a.startStallTimer(s, current, true)
}

// selectSkippedDealers leaves out offline dealers only while t others remain.
func (a *Arbiter) selectSkippedDealers(s *arbitratedSession) protocol.IndexSet {
	ejected := dkg.SelectIndices(s.GetDealers(), a.config.Ledger.IsEjected)
	if skipped := ejected | dkg.SelectIndices(s.GetDealers(),
		a.config.Ledger.IsOffline); skipped.Count() <= s.GetFaultLimit() {
		return skipped
	}
	return ejected
}

// startStallTimer grants one extension to a coordinator that delivered other results meanwhile:
// it is overloaded rather than unreachable, and a reassignment would add to the load.
func (a *Arbiter) startStallTimer(s *arbitratedSession, current *assignment, allowExtension bool) {
	timeout := dkg.ClampDuration(2*a.resultDelay.GetUpperBound(), minStallTimeout, maxStallTimeout)
	s.timer.RestartTimer(a.config.Loop, timeout, func() {
		now, coordinator := a.config.Loop.Now(), current.coordinator
		if coordinator != nil {
			if allowExtension && now-coordinator.lastResultTime < timeout/2 {
				a.startStallTimer(s, current, false)
				return
			}
			coordinator.penaltyDeadline = now + stallPenalty
			a.statistics.CoordinatorStalls++
		}
		a.assignCoordinator(s)
	})
}

// releaseCoordinators ends the coordinators' part, and their share of the load unless a dispute follows.
func (a *Arbiter) releaseCoordinators(s *arbitratedSession, isDisputed bool) {
	for _, current := range s.assignments {
		if current.coordinator == nil {
			continue
		}
		if !current.isReleased {
			current.isReleased = true
			a.config.Sender.Send(current.coordinator.Key, &message.Release{SessionID: s.SessionID, Disputed: isDisputed})
		}
		if !isDisputed {
			current.coordinator.sessionCount--
		}
	}
}

// findResultSource returns the session and the sender's assignment, or nils.
func (a *Arbiter) findResultSource(id protocol.SessionID, from signature.PublicKey) (*arbitratedSession, *assignment) {
	s := a.sessions[id]
	if s == nil {
		return nil, nil
	}
	source := s.findAssignment(from)
	if source != nil && s.phase == PhaseCoordinated {
		source.coordinator.lastResultTime = a.config.Loop.Now()
		a.resultDelay.AddSample(source.coordinator.lastResultTime - source.time)
	}
	return s, source
}

func (a *Arbiter) handleCertificate(from signature.PublicKey, submission *message.CertificateSubmission) {
	s, source := a.findResultSource(submission.SessionID, from)
	if source != nil && s.phase == PhaseCoordinated {
		a.issueKey(s, &protocol.KeyDraft{Certificate: &submission.Certificate}, nil)
	}
}

func (a *Arbiter) handleDisputeRequest(from signature.PublicKey, request *message.DisputeRequest) {
	s, source := a.findResultSource(request.SessionID, from)
	if source == nil || source.hasDisputeRequest || s.phase == PhaseClosing {
		return
	}
	source.hasDisputeRequest = true
	if report := a.config.OnMissingDealings; report != nil && s.phase == PhaseCoordinated {
		var missing protocol.IndexSet
		for dealer := range s.GetAllIndices().All() {
			if !slices.ContainsFunc(request.Dealings, func(dealing protocol.Dealing) bool {
				return dealing.Header.Dealer == dealer
			}) {
				missing.Add(dealer)
			}
		}
		report(s.Session, missing)
	}
	if s.dispute == nil {
		s.dispute = newDispute(a, s)
	}
	s.dispute.addDealings(request.Dealings)
	if s.phase == PhaseCoordinated {
		a.enterDispute(s)
	}
}
