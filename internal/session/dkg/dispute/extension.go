package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// On saturated processors, a member that has other work to finish answers 10 to 50 times later than most. In a busy
// cluster, the session of a new key therefore extends its waits for operators that are rarely late. See
// journal/extended-waits.md.
const (
	// extensionFactor multiplies the time that most members take to deal, which faulty ones cannot lengthen.
	extensionFactor = 16
	maxExtension    = time.Second
	// busyRetention bridges the gaps in the leader's reports of a busy cluster, to which the waits themselves contribute.
	busyRetention = 3 * time.Second

	// An operator is punctual below maxPunctualScore. Its score falls by 1 with each session in which it meets the
	// ordinary timers, and rises by lateScore otherwise. longDelayScore applies if its dealing takes half of maxExtension,
	// as all of a slow machine's do. The others apply if more than f/2 operators do the same: refusalScore if it answers
	// in time and must justify as a recipient, and exclusionScore if the key omits it although it is punctual.
	lateScore        = 4
	refusalScore     = 16
	longDelayScore   = 32
	exclusionScore   = 40
	maxPunctualScore = 64
	maxLatenessScore = 128

	// Each extended session adds extensionCost to its runner's debt, until it has qualified every punctual dealer. Any
	// session repays 1. So after a burst of 16, at most one session in 32 waits in vain.
	extensionCost    = 32
	maxExtensionDebt = 16 * extensionCost
)

// latenessScores holds the scores above 0.
type latenessScores map[signature.PublicKey]int

func (s latenessScores) isPunctual(operator signature.PublicKey) bool {
	return s[operator] < maxPunctualScore
}

func (s latenessScores) addScore(operator signature.PublicKey, change int) {
	if score := min(s[operator]+change, maxLatenessScore); score > 0 {
		s[operator] = score
	} else {
		delete(s, operator)
	}
}

// getExtension takes a session that has t dealings.
func (d *dispute) getExtension() time.Duration {
	delay := max(d.runner.majorityDealings.GetUpperBound(), d.dealingGrace.majorityTime-d.startTime)
	return min(extensionFactor*delay, maxExtension)
}

// wasRecentlyBusy reports whether any of its calls has found the cluster busy within busyRetention.
func (r *Runner) wasRecentlyBusy() bool {
	now := r.config.Loop.Now()
	if r.config.Host.IsBusy() {
		r.busyEndTime = now + busyRetention
	}
	return now < r.busyEndTime
}

// selectExtended returns those of dealers for which the session may extend its waits.
func (d *dispute) selectExtended(dealers protocol.IndexSet) protocol.IndexSet {
	if dealers &= d.punctualDealers; dealers == 0 {
		return 0
	}
	if d.wasBusy = d.wasBusy || d.runner.wasRecentlyBusy(); !d.wasBusy {
		return 0
	}
	dealers &^= d.ejectedDealers | d.unresponsiveDealers | d.status.OfflineDealers
	return dealers &^ d.runner.selectDisconnected(d.session.Session, dealers)
}

// selectStragglers is selectExtended for all operators that have missed one timer. If those are f, they are more likely
// faulty than slow.
func (d *dispute) selectStragglers(missing protocol.IndexSet) protocol.IndexSet {
	if missing.Count() >= d.session.GetFaultLimit() {
		return 0
	}
	return d.selectExtended(missing)
}

// extendWait reports whether the session still waits for one of missing, after an ordinary timer has expired. All
// rounds share the extension. It is twice as long for an operator that has dealt, which may have taken half for that.
func (d *dispute) extendWait(missing protocol.IndexSet) bool {
	missing = d.selectStragglers(missing) &^ d.lateDealers
	endTime := d.startTime + d.getExtension()
	if missing&d.arrived != 0 {
		endTime += d.getExtension()
	}
	if missing == 0 || !d.isExtended && d.runner.extensionDebt+extensionCost > maxExtensionDebt || d.hasPassed(endTime) {
		return false
	}
	if !d.isExtended {
		d.isExtended = true
		d.runner.extensionDebt += extensionCost
	}
	return true
}

// settleExtension follows the end of a session.
func (d *dispute) settleExtension() {
	repayment := 1
	if d.isClosing && !d.session.IsReshare() {
		d.updateLatenessScores()
		if d.isExtended && d.punctualDealers&^(d.draft.Qualified|d.trimmed|d.ejectedDealers) == 0 {
			repayment += extensionCost
		}
	}
	d.runner.extensionDebt = max(d.runner.extensionDebt-repayment, 0)
}

// updateLatenessScores takes the session of a new key whose draft is final.
func (d *dispute) updateLatenessScores() {
	omitted := d.session.GetAllIndices() &^ (d.draft.Qualified | d.trimmed)
	isCollusion := 2*omitted.Count() > d.session.GetFaultLimit()
	for dealer := range d.session.GetAllIndices().All() {
		state, change := &d.dealers[dealer-1], -1
		isAnswerLate := d.members[dealer-1].answerTime > d.headerGrace.deadline
		switch isOmitted := omitted.Contains(dealer); {
		case isOmitted && isCollusion && d.punctualDealers.Contains(dealer):
			change = exclusionScore
		case !isOmitted && state.arrivalTime > max(d.startTime+maxExtension/2, d.ordinaryGraceEnd):
			change = longDelayScore
		case state.recipients.Contains(dealer) && !isAnswerLate && 2*state.recipients.Count() > d.session.GetFaultLimit():
			change = refusalScore
		case isOmitted || isAnswerLate || state.arrivalTime > d.ordinaryGraceEnd ||
			state.answerTime > d.computeAnswerDeadline(dealer):
			change = lateScore
		}
		d.runner.latenessScores.addScore(d.session.GetDealer(dealer).SigningKey, change)
	}
}
