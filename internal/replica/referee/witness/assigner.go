package witness

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// Assigned entries are proposed once they have stayed unwitnessed for timeoutFactor times the fastest follower's mean
	// duration, within these limits, plus four times the distance.
	minAssignmentTimeout, maxAssignmentTimeout = 600 * time.Millisecond, 2400 * time.Millisecond
	timeoutFactor                              = 4
	// An assignment is slow if it takes slownessMargin more than twice the mean duration of other followers.
	slownessMargin = 200 * time.Millisecond
	// maxAssignmentCount bounds the pending assignments, whose bytes the leader does not know.
	maxAssignmentCount = 16
	// Both followers of a failed or slow assignment get none for a delay that doubles within these limits, and that starts
	// again after exclusionMemory without an exclusion.
	minExclusionDelay, maxExclusionDelay = 4 * time.Second, 2 * time.Minute
	exclusionMemory                      = 5 * time.Minute
)

var (
	assignmentsMetric = machine.NewMetric("referee_segment_assignments_total",
		"Ranges of the ledger that two followers were asked to encode, and to send through a worker.")
	failedAssignmentsMetric = machine.NewMetric("referee_failed_segment_assignments_total",
		"Those that were not witnessed in time, so that the leader proposed their entries.")
)

// assignerState is the leader's choice of the followers that encode segments in its place.
type assignerState struct {
	lastSender int
	// exclusions and meanDurations are indexed like the replicas of the genesis.
	exclusions    [protocol.RefereeCount]struct{ delay, end time.Duration }
	meanDurations [protocol.RefereeCount]time.Duration
}

// listCandidates returns the healthy followers that are not excluded, starting after the last sender.
func (w *writer) listCandidates() (candidates []int) {
	healthy := w.chooseSenders()
	for offset := range protocol.RefereeCount {
		index := (w.lastSender + 1 + offset) % protocol.RefereeCount
		if healthy.Contains(protocol.Index(index+1)) && w.Now() >= w.exclusions[index].end {
			candidates = append(candidates, index)
		}
	}
	return candidates
}

func (w *writer) hasWorker(replica int) bool {
	_, found := w.FindWorker(replica, message.DutyFanOut)
	return found
}

// chooseFollowers returns the next healthy follower with a worker for message.DutyFanOut, and another one.
func (w *writer) chooseFollowers() (sender, cosigner int, found bool) {
	candidates := w.listCandidates()
	position := slices.IndexFunc(candidates, w.hasWorker)
	if position < 0 || len(candidates) < 2 {
		return 0, 0, false
	}
	// Of four followers, the opposite one has not just encoded the previous segment.
	return candidates[position], candidates[(position+len(candidates)/2)%len(candidates)], true
}

// assignEntries gives the next entries of p to two followers. It reports false if the leader must propose them.
func (w *writer) assignEntries(p *proposer, set *witnessSet) bool {
	sender, cosigner, found := w.chooseFollowers()
	// Followers that need witnessed entries again accept only a proposal.
	if !found || p.nextIndex < w.witnessed.Size || p.nextIndex < p.proposalEnd {
		return false
	}
	if len(p.segments) >= maxAssignmentCount {
		return true
	}
	size := w.GetView().GetSize()
	assignment := &message.SegmentAssignment{Term: w.witnessed.Term, Start: p.nextIndex, Sender: uint8(sender),
		End: min(size, set.endIndex, p.nextIndex+message.MaxAssignedEntryCount)}
	s := &pendingSegment{startTime: w.Now(), assignees: []int{sender, cosigner}}
	s.header.Start.Size, s.header.End.Size = assignment.Start, assignment.End
	p.segments, p.nextIndex, w.lastSender = append(p.segments, s), assignment.End, sender
	if p.nextIndex == size {
		p.proposalTime = w.Now()
	}
	w.Send(w.Genesis.Referees[sender].Key, assignment)
	w.Send(w.Genesis.Referees[cosigner].Key, assignment)
	w.RecordMetric(assignmentsMetric, 1)
	s.assignmentTimer.RestartTimer(w, w.computeAssignmentTimeout(), func() {
		if w.proposer == p && slices.Contains(p.segments, s) {
			w.withdrawAssignments(p, s)
		}
	})
	w.proposeSegment()
	return true
}

// computeAssignmentTimeout grows only if all followers are slow, since proposals then add to their load.
func (w *writer) computeAssignmentTimeout() time.Duration {
	timeout := maxAssignmentTimeout
	for follower := range w.chooseSenders().All() {
		timeout = min(timeout, timeoutFactor*w.meanDurations[follower-1])
	}
	return max(timeout, minAssignmentTimeout) + 4*w.GetDistance()
}

// measureAssignment takes the first pending segment once it is witnessed. Later ones may only have waited for it.
func (w *writer) measureAssignment(s *pendingSegment) {
	if len(s.assignees) == 0 {
		return
	}
	duration := max(0, w.Now()-s.startTime-4*w.GetDistance())
	for _, index := range s.assignees {
		w.meanDurations[index] += (duration - w.meanDurations[index]) / 2
	}
	faster := slices.DeleteFunc(w.listCandidates(), func(index int) bool {
		return slices.Contains(s.assignees, index) || duration <= 2*w.meanDurations[index]+slownessMargin
	})
	if len(faster) >= 2 && slices.ContainsFunc(faster, w.hasWorker) {
		w.excludeAssignees(s)
	}
}

func (w *writer) excludeAssignees(s *pendingSegment) {
	for _, index := range s.assignees {
		exclusion := &w.exclusions[index]
		if w.Now() < exclusion.end { // The assignment precedes that exclusion.
			continue
		}
		if w.Now() > exclusion.end+exclusionMemory {
			exclusion.delay = 0
		}
		exclusion.delay = eventloop.ComputeBackoff(exclusion.delay, minExclusionDelay, maxExclusionDelay)
		exclusion.end = w.Now() + exclusion.delay
	}
}

// withdrawAssignments follows the timeout of s. The leader proposes all assigned entries that are not witnessed.
func (w *writer) withdrawAssignments(p *proposer, s *pendingSegment) {
	if s == p.segments[0] { // Otherwise an earlier proposal is the cause.
		w.excludeAssignees(s)
	}
	w.RecordMetric(failedAssignmentsMetric, 1)
	w.restartProposer(w.findCommonSize())
	w.proposeSegment()
}
