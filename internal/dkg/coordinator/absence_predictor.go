package coordinator

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// absenceHistoryLength is how many consecutive grace periods must lack answers before a coordinator stops waiting for
// them.
const absenceHistoryLength = 16

// absencePredictor estimates how many answers a grace period will still lack at its end. While every committee
// has silent members, a coordinator ends a phase as soon as only that many answers are missing. The grace
// period then runs on beside the dispute, and a single one that is answered in full restores the wait.
type absencePredictor struct {
	loop      eventloop.Loop
	histories map[phaseKind]*absenceHistory
	observed  map[phaseID]*observedPhase
}

// observedPhase is a phase that has ended before its grace period.
type observedPhase struct {
	history *absenceHistory
	missing []signature.PublicKey
}

type phaseKind struct {
	phase     coordinatorPhase
	isReshare bool
}

type phaseID struct {
	phase     coordinatorPhase
	sessionID protocol.SessionID
}

// absenceHistory is a ring buffer of the numbers of missing answers.
type absenceHistory struct {
	missingCounts [absenceHistoryLength]int
	nextIndex     int
}

func newAbsencePredictor(loop eventloop.Loop) *absencePredictor {
	return &absencePredictor{loop: loop, histories: make(map[phaseKind]*absenceHistory),
		observed: make(map[phaseID]*observedPhase)}
}

func (p *absencePredictor) getHistory(s *coordinatedSession) *absenceHistory {
	kind := phaseKind{s.phase, s.IsReshare()}
	if p.histories[kind] == nil {
		p.histories[kind] = new(absenceHistory)
	}
	return p.histories[kind]
}

func (h *absenceHistory) addSample(missingCount int) {
	h.missingCounts[h.nextIndex] = missingCount
	h.nextIndex = (h.nextIndex + 1) % absenceHistoryLength
}

// expectsAnswers reports whether the rest of the grace period may bring another answer to the session's current phase.
func (p *absencePredictor) expectsAnswers(s *coordinatedSession) bool {
	return (s.awaited &^ s.answered).Count() > slices.Min(p.getHistory(s).missingCounts[:])
}

// hasRecentAbsence reports whether a recent phase like the session's current one has lacked an answer.
func (p *absencePredictor) hasRecentAbsence(s *coordinatedSession) bool {
	return slices.Max(p.getHistory(s).missingCounts[:]) > 0
}

// observePhase takes the session's current phase, which is ending, and samples the answers that it lacks at
// graceDeadline.
func (p *absencePredictor) observePhase(s *coordinatedSession, graceDeadline time.Duration) {
	history, id, unanswered := p.getHistory(s), phaseID{s.phase, s.SessionID}, s.awaited&^s.answered
	if unanswered == 0 || graceDeadline <= p.loop.Now() {
		history.addSample(unanswered.Count())
		return
	}
	committee := s.Members
	if s.phase == phaseDealing {
		committee = s.GetDealers()
	}
	observed := &observedPhase{history: history}
	for index := range unanswered.All() {
		observed.missing = append(observed.missing, committee[index-1].SigningKey)
	}
	p.observed[id] = observed
	p.loop.Schedule(graceDeadline-p.loop.Now(), func() { p.finishObservation(id) })
}

// recordLateAnswer counts an answer to a phase that ended before its grace period, and ignores all others.
func (p *absencePredictor) recordLateAnswer(id phaseID, from signature.PublicKey) {
	if observed := p.observed[id]; observed != nil {
		observed.missing = slices.DeleteFunc(observed.missing, func(key signature.PublicKey) bool { return key == from })
		if len(observed.missing) == 0 {
			p.finishObservation(id)
		}
	}
}

func (p *absencePredictor) finishObservation(id phaseID) {
	if observed := p.observed[id]; observed != nil {
		observed.history.addSample(len(observed.missing))
		delete(p.observed, id)
	}
}
