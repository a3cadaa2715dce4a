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
	// Assigned entries are proposed once they have stayed unwitnessed for assignmentTimeout plus four times the distance.
	assignmentTimeout = 600 * time.Millisecond
	// maxAssignmentCount bounds the pending assignments, whose bytes the leader does not know.
	maxAssignmentCount = 16
	// Both followers of a failed assignment get none for a delay that doubles within these limits, and that starts again
	// after exclusionMemory without a failure.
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
	// exclusions is indexed like the replicas of the genesis.
	exclusions [protocol.RefereeCount]struct{ delay, end time.Duration }
}

// chooseFollowers returns the next healthy follower with a worker for message.DutyFanOut, and another one.
func (w *writer) chooseFollowers() (sender, cosigner int, found bool) {
	var candidates []int
	healthy := w.chooseSenders()
	for offset := range protocol.RefereeCount {
		index := (w.lastSender + 1 + offset) % protocol.RefereeCount
		if healthy.Contains(protocol.Index(index+1)) && w.Now() >= w.exclusions[index].end {
			candidates = append(candidates, index)
		}
	}
	position := slices.IndexFunc(candidates, func(index int) bool {
		_, hasWorker := w.FindWorker(index, message.DutyFanOut)
		return hasWorker
	})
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
	s := &pendingSegment{startTime: w.Now()}
	s.header.Start.Size, s.header.End.Size = assignment.Start, assignment.End
	p.segments, p.nextIndex, w.lastSender = append(p.segments, s), assignment.End, sender
	if p.nextIndex == size {
		p.proposalTime = w.Now()
	}
	w.Send(w.Genesis.Referees[sender].Key, assignment)
	w.Send(w.Genesis.Referees[cosigner].Key, assignment)
	w.RecordMetric(assignmentsMetric, 1)
	s.assignmentTimer.RestartTimer(w, assignmentTimeout+4*w.GetDistance(), func() {
		if w.proposer == p && slices.Contains(p.segments, s) {
			w.withdrawAssignments(p, s, sender, cosigner)
		}
	})
	w.proposeSegment()
	return true
}

// withdrawAssignments follows the timeout of s. The leader proposes all assigned entries that are not witnessed.
func (w *writer) withdrawAssignments(p *proposer, s *pendingSegment, followers ...int) {
	if s == p.segments[0] { // Otherwise an earlier proposal is the cause.
		for _, index := range followers {
			exclusion := &w.exclusions[index]
			if w.Now() > exclusion.end+exclusionMemory {
				exclusion.delay = 0
			}
			exclusion.delay = eventloop.ComputeBackoff(exclusion.delay, minExclusionDelay, maxExclusionDelay)
			exclusion.end = w.Now() + exclusion.delay
		}
	}
	w.RecordMetric(failedAssignmentsMetric, 1)
	w.restartProposer(w.findCommonSize())
	w.proposeSegment()
}
