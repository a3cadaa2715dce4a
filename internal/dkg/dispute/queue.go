package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// redrawCheckInterval is how often a queued dispute looks for offline members.
const redrawCheckInterval = 100 * time.Millisecond

// suspectedFailureDisputeCount limits disputes while many operators are going offline, so that checkRedraw takes the
// rest.
const suspectedFailureDisputeCount = 6

// enterDispute queues the session for a dispute slot.
func (a *Arbiter) enterDispute(s *arbitratedSession) {
	if s.dispute == nil {
		s.dispute = newDispute(a, s)
	}
	s.phase = PhaseDisputeQueued
	s.timer.StopTimer()
	a.releaseCoordinators(s, true)
	a.disputeQueue = append(a.disputeQueue, s)
	a.startQueuedDisputes()
	if s.phase == PhaseDisputeQueued && s.allowRedraw {
		a.checkRedraw(s)
	}
}

// checkRedraw aborts a queued dispute once the ledger explains it by an offline member. When a failure
// domain fails, nearly every open session has one, and a new session costs a tenth of a dispute.
func (a *Arbiter) checkRedraw(s *arbitratedSession) {
	if dkg.SelectIndices(s.Members, a.config.Ledger.IsOffline) == 0 || s.dispute.pendingCount > 0 {
		s.timer.RestartTimer(a.config.Loop, redrawCheckInterval, func() { a.checkRedraw(s) })
		return
	}
	s.allowRedraw = false
	a.leaveDispute(s)
	a.abortSession(s, AbortMemberOffline)
}

func (a *Arbiter) startQueuedDisputes() {
	maxDisputes := a.config.MaxDisputes
	if a.config.IsFailureSuspected != nil && a.config.IsFailureSuspected() {
		maxDisputes = min(maxDisputes, suspectedFailureDisputeCount)
	}
	for a.statistics.ActiveDisputes < maxDisputes {
		index := slices.IndexFunc(a.disputeQueue, func(s *arbitratedSession) bool {
			coordinator := s.getCoordinator()
			return coordinator == nil || 3*coordinator.disputeCount < 2*maxDisputes
		})
		if index < 0 {
			return
		}
		s := a.disputeQueue[index]
		a.disputeQueue = slices.Delete(a.disputeQueue, index, index+1)
		a.statistics.Disputes++
		a.countDispute(s, 1)
		s.phase = PhaseDisputed
		s.dispute.startRounds()
	}
}

func (a *Arbiter) countDispute(s *arbitratedSession, change int) {
	a.statistics.ActiveDisputes += change
	if coordinator := s.getCoordinator(); coordinator != nil {
		coordinator.disputeCount += change
	}
}

// leaveDispute frees the session's dispute slot or queue entry.
func (a *Arbiter) leaveDispute(s *arbitratedSession) {
	if s.phase == PhaseDisputeQueued {
		a.disputeQueue = slices.DeleteFunc(a.disputeQueue, func(queued *arbitratedSession) bool { return queued == s })
	} else if s.dispute != nil && s.dispute.round != roundQueued {
		a.statistics.Accusations += s.dispute.countAccusations()
		a.countDispute(s, -1)
	}
}

// admitDisputeMessage returns the running dispute of a session if operator takes part and has budget left, and charges
// one message.
func (a *Arbiter) admitDisputeMessage(id protocol.SessionID, operator signature.PublicKey) *dispute {
	s := a.sessions[id]
	if s == nil || s.phase != PhaseDisputed {
		return nil
	}
	if dealer, member := s.FindRoles(operator); dealer == 0 && member == 0 {
		return nil
	}
	if s.dispute.messageCounts[operator]++; s.dispute.messageCounts[operator] > disputeMessageBudget {
		return nil
	}
	return s.dispute
}
