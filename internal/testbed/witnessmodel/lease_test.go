package witnessmodel

import (
	"fmt"
	"slices"
	"testing"
)

const (
	ruleLeaseQuorum rule = "a lease needs W reports"
	ruleLeaseSets   rule = "a lease needs a quorum of every set from the witnessed size on"
	ruleLeaseStart  rule = "a lease counts from the request"
	ruleLeaseWait   rule = "a witness waits out the lease before it stores a segment of a new term"
)

// fenceProgress is how far a witness has followed a recovery.
type fenceProgress uint8

const (
	unfenced fenceProgress = iota
	awaitingLeases
	acceptingSegments
	recoveryAcknowledged
)

// leaseLink holds one honest witness, and what a lost replica knows of it. One tick is one lease duration, and any
// number of ticks can pass between two steps, as they do for a delayed message or a paused process.
type leaseLink struct {
	progress fenceProgress
	// isRequested is set while a request awaits its report, and isRequestRecent until the next tick.
	isRequested, isRequestRecent bool
	// isReportInFlight is set once the witness has reported the replica's term.
	isReportInFlight bool
	isGranted        bool
}

// leaseState has the members of overlappingSets. The lost replica's ledger ends with the change between those, so a
// recovery can continue under either.
type leaseState [4]leaseLink

func (s *leaseState) hasQuorum(set [honestSetSize]int, quorum int, isCounted func(leaseLink) bool) bool {
	count := 1 // The liar.
	for _, member := range set {
		if isCounted(s[member]) {
			count++
		}
	}
	return count >= quorum
}

func (m *model) canServeRead(s *leaseState) bool {
	quorum, sets := writeQuorum, m.sets[:]
	if !m.hasRule(ruleLeaseQuorum) {
		quorum--
	}
	if !m.hasRule(ruleLeaseSets) {
		sets = sets[:1]
	}
	return !slices.ContainsFunc(sets, func(set [honestSetSize]int) bool {
		return !s.hasQuorum(set, quorum, func(link leaseLink) bool { return link.isGranted })
	})
}

func (m *model) isRecoveryWitnessed(s *leaseState) bool {
	return slices.ContainsFunc(m.sets[:], func(set [honestSetSize]int) bool {
		return s.hasQuorum(set, writeQuorum, func(link leaseLink) bool { return link.progress == recoveryAcknowledged })
	})
}

// visitLinkSteps calls visit with the result of each step of the replica or the witness of link.
func (m *model) visitLinkSteps(link leaseLink, visit func(leaseLink)) {
	switch next := link; {
	case !link.isRequested:
		next.isRequested, next.isRequestRecent = true, true
		visit(next)
	case link.isReportInFlight:
		visit(leaseLink{progress: link.progress, isGranted: link.isRequestRecent || !m.hasRule(ruleLeaseStart)})
	case link.progress == unfenced:
		next.isReportInFlight = true
		visit(next)
	}
	visitProgress := func(progress fenceProgress) {
		next := link
		next.progress = progress
		visit(next)
	}
	switch link.progress {
	case unfenced:
		visitProgress(awaitingLeases)
	case awaitingLeases:
		visitProgress(unfenced) // A crash loses a term that is not synced.
		if !m.hasRule(ruleLeaseWait) {
			visitProgress(acceptingSegments)
		}
	case acceptingSegments:
		visitProgress(awaitingLeases) // A restart.
		visitProgress(recoveryAcknowledged)
	case recoveryAcknowledged:
	}
}

func (s *leaseState) advanceTime() (next leaseState) {
	for index, link := range s {
		link.isRequestRecent, link.isGranted = false, false
		if link.progress == awaitingLeases {
			link.progress = acceptingSegments
		}
		next[index] = link
	}
	return next
}

// searchLeases visits every reachable state, and fails at one in which a lost replica can serve a read although a
// recovery is witnessed.
func (m *model) searchLeases() (readCount, recoveryCount int, err error) {
	queue, seen := []leaseState{{}}, map[leaseState]bool{{}: true}
	enqueue := func(s leaseState) {
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		switch canRead, isRecovered := m.canServeRead(&s), m.isRecoveryWitnessed(&s); {
		case canRead && isRecovered:
			return 0, 0, fmt.Errorf("a lost replica serves a read after the recovery: %+v", s)
		case canRead:
			readCount++
		case isRecovered:
			recoveryCount++
		}
		enqueue(s.advanceTime())
		for index, link := range s {
			m.visitLinkSteps(link, func(changed leaseLink) {
				next := s
				next[index] = changed
				enqueue(next)
			})
		}
	}
	return readCount, recoveryCount, nil
}

func TestNoLeaseOutlastsARecovery(t *testing.T) {
	t.Parallel()
	readCount, recoveryCount, err := (&model{sets: overlappingSets}).searchLeases()
	if err != nil || readCount == 0 || recoveryCount == 0 {
		t.Fatalf("%d states allow a read and %d have a recovery, with error %v", readCount, recoveryCount, err)
	}
	t.Logf("%d states allow a read, and %d others have a recovery", readCount, recoveryCount)
}

func TestRemovingAnyLeaseRuleCausesAStaleRead(t *testing.T) {
	for _, removedRule := range []rule{ruleLeaseQuorum, ruleLeaseSets, ruleLeaseStart, ruleLeaseWait} {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			if _, _, err := (&model{sets: overlappingSets, removedRule: removedRule}).searchLeases(); err == nil {
				t.Fatal("no state has a stale read")
			}
		})
	}
}
