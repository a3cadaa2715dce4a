package replication

import (
	"cmp"
	"math/bits"
	"slices"
)

// This file is an abstract model of Raft with the rejoin rule. Its polls use the real pollTally, and
// schedule_check_test.go covers the rest of the real code.
//
// A vote or an append takes effect at the sender and the receiver in one step. Messages in
// flight are covered because the candidate or leader keeps what it has recorded when the
// voter restarts, and wins in a separate step. Polls and catch-ups take one step per
// response and per entry, so crashes interleave with them. An old disk holds any prefix of
// any log, with no vote.

// modelLog holds the terms of up to eight entries, four bits each, first entry lowest.
type modelLog uint32

func (l modelLog) getLength() int                { return (bits.Len32(uint32(l)) + 3) / 4 }
func (l modelLog) getPrefix(length int) modelLog { return l & (1<<(4*length) - 1) }
func (l modelLog) hasPrefix(prefix modelLog) bool {
	return l.getPrefix(prefix.getLength()) == prefix
}
func (l modelLog) appendEntry(term uint8) modelLog { return l | modelLog(term)<<(4*l.getLength()) }
func (l modelLog) getLastTerm() uint8              { return uint8(l >> (4 * max(l.getLength()-1, 0))) }
func (l modelLog) isAfter(other modelLog) bool {
	return cmp.Or(cmp.Compare(l.getLastTerm(), other.getLastTerm()), cmp.Compare(l.getLength(), other.getLength())) > 0
}

func (l modelLog) getLast() EntryID {
	return EntryID{Term: uint64(l.getLastTerm()), Index: uint64(l.getLength())}
}

type modelRole uint8

const (
	roleFollower modelRole = iota
	roleCandidate
	roleLeader
	roleRejoining
	roleCatchingUp
	roleTransferring
)

type modelReplica struct {
	log modelLog
	// target is the best log of a poll so far, or the log to catch up to.
	target modelLog
	// rejoinEntry is the log through this boot's rejoin entry, once a leader has appended one.
	rejoinEntry                 modelLog
	role                        modelRole
	term, targetTerm            uint8
	voted, initialized, damaged bool
	initializedCount            uint8
	// peers is a bit set: the votes of a candidate, or the responses to a poll.
	peers uint8
	// match holds the log lengths that a leader has recorded.
	match [ReplicaCount]uint8
}

func (r *modelReplica) isRunning() bool { return r.role <= roleLeader }

func (r *modelReplica) getTally() *pollTally {
	return &pollTally{last: r.target.getLast(), term: uint64(r.targetTerm), initializedCount: int(r.initializedCount)}
}

func (r *modelReplica) setRole(role modelRole) {
	*r = modelReplica{role: role, log: r.log, term: r.term, voted: r.voted, initialized: r.initialized, damaged: r.damaged}
}

func (r *modelReplica) raiseTerm(term uint8) {
	if term > r.term {
		r.term, r.voted = term, false
	}
}

type modelState struct {
	replicas [ReplicaCount]modelReplica
	// committed is the longest committed log, and electedTerms a bit set of terms with a leader.
	committed    modelLog
	electedTerms uint16
	used         modelBudget
	violation    modelViolation
}

// modelBudget bounds the events in one execution.
type modelBudget struct {
	campaigns, commands, restarts, transfers uint8
}

type modelViolation uint8

const (
	violationNone modelViolation = iota
	violationTwoLeadersInOneTerm
	violationCommittedEntryLost
)

// modelMutation removes one clause of the rejoin rule.
type modelMutation uint8

const (
	mutationNone modelMutation = iota
	mutationNoRejoin
	mutationWarmWithoutCommit
	mutationColdSkipsOnePeer
	mutationColdIgnoresNewBoots
	mutationColdKeepsOwnLog
	mutationColdDoesNotIncrementTerm
	mutationColdCountsEmptyDisks
	mutationTransferDiscardsAnyLog
)

type model struct {
	replicaCount int
	// maxDamaged bounds the disks that are damaged at once. With onlyWipes they are all empty.
	maxDamaged int
	onlyWipes  bool
	// firstBoot starts with bootstrapped disks and no running replica, not with a leader.
	firstBoot bool
	// atomicPolls and atomicCopies shrink the state space: no other step interleaves with these.
	atomicPolls, atomicCopies bool
	// onlyCold shrinks it further: leaders append no rejoin entries.
	onlyCold bool
	budget   modelBudget
	mutation modelMutation
}

type modelVisitor func(next *modelState, action string, replica, peer int)

const modelGenesis modelLog = 1

func (m *model) getQuorumSize() int { return m.replicaCount/2 + 1 }

func (m *model) buildInitialState() modelState {
	s := modelState{committed: modelGenesis}
	for i := range m.replicaCount {
		s.replicas[i] = modelReplica{log: modelGenesis, term: 1, initialized: true, role: roleRejoining}
		if !m.firstBoot {
			s.replicas[i].role, s.replicas[i].term, s.replicas[i].voted = roleFollower, 2, true
		}
	}
	if !m.firstBoot {
		m.becomeLeader(&s, 0)
	}
	return s
}

func (m *model) becomeLeader(s *modelState, i int) {
	r := &s.replicas[i]
	if s.electedTerms&(1<<r.term) != 0 {
		s.violation = violationTwoLeadersInOneTerm
	}
	s.electedTerms |= 1 << r.term
	r.setRole(roleLeader)
	r.log = r.log.appendEntry(r.term)
}

func (m *model) visitRaftSteps(s *modelState, i int, visit modelVisitor) {
	r := &s.replicas[i]
	if r.role != roleLeader && s.used.campaigns < m.budget.campaigns {
		next := *s
		next.used.campaigns++
		candidate := &next.replicas[i]
		candidate.setRole(roleCandidate)
		candidate.term, candidate.voted, candidate.peers = r.term+1, true, 1<<i
		visit(&next, "campaigns", i, i)
	}
	if r.role == roleCandidate && bits.OnesCount8(r.peers) >= m.getQuorumSize() {
		next := *s
		m.becomeLeader(&next, i)
		visit(&next, "wins", i, i)
		return
	}
	if r.role == roleLeader && s.used.commands < m.budget.commands {
		next := *s
		next.used.commands++
		next.replicas[i].log = r.log.appendEntry(r.term)
		visit(&next, "appends a command", i, i)
	}
	for j := range m.replicaCount {
		other := &s.replicas[j]
		switch {
		case j == i:
		case r.role == roleLeader && other.role == roleRejoining && other.rejoinEntry.getLastTerm() < r.term && !m.onlyCold:
			next := *s
			next.replicas[i].log = r.log.appendEntry(r.term)
			next.replicas[j].rejoinEntry = next.replicas[i].log
			visit(&next, "appends a rejoin entry for", i, j)
		case !other.isRunning() || other.term > r.term:
		case r.role == roleLeader:
			m.visitAppend(s, i, j, visit)
		case r.role == roleCandidate && (other.term < r.term || !other.voted) && !other.log.isAfter(r.log):
			next := *s
			next.replicas[j].setRole(roleFollower)
			next.replicas[j].term, next.replicas[j].voted = r.term, true
			next.replicas[i].peers |= 1 << j
			visit(&next, "gets the vote of", i, j)
		}
	}
}

func (m *model) visitAppend(s *modelState, i, j int, visit modelVisitor) {
	next := *s
	leader, follower := &next.replicas[i], &next.replicas[j]
	follower.setRole(roleFollower)
	follower.raiseTerm(leader.term)
	follower.log = leader.log
	leader.match[j] = uint8(leader.log.getLength())
	match := leader.match
	match[i] = leader.match[j]
	slices.Sort(match[:m.replicaCount])
	if prefix := leader.log.getPrefix(int(match[m.replicaCount-m.getQuorumSize()])); prefix.getLastTerm() == leader.term {
		if prefix.hasPrefix(next.committed) {
			next.committed = prefix
		} else if !next.committed.hasPrefix(prefix) {
			next.violation = violationCommittedEntryLost
		}
	}
	visit(&next, "replicates to", i, j)
}

func (m *model) visitRejoinSteps(s *modelState, i int, visit modelVisitor) {
	r := &s.replicas[i]
	startCatchUp := func(action string, target modelLog, term uint8) {
		next := *s
		next.replicas[i].setRole(roleCatchingUp)
		next.replicas[i].target, next.replicas[i].targetTerm = target, term
		visit(&next, action, i, i)
	}
	if m.mutation == mutationNoRejoin {
		startCatchUp("skips the rejoin", max(r.log, modelGenesis), 1)
	}
	if r.rejoinEntry != 0 && (s.committed.hasPrefix(r.rejoinEntry) || m.mutation == mutationWarmWithoutCommit) {
		startCatchUp("starts a warm rejoin", r.rejoinEntry, r.rejoinEntry.getLastTerm())
	}
	missingCount := m.replicaCount - bits.OnesCount8(r.peers)
	term, isAllowed := r.getTally().decideTerm(m.getQuorumSize())
	if (missingCount == 0 || missingCount == 1 && m.mutation == mutationColdSkipsOnePeer) &&
		(isAllowed || m.mutation == mutationColdCountsEmptyDisks) {
		target := r.target
		if m.mutation == mutationColdKeepsOwnLog {
			target = modelGenesis
		}
		if m.mutation == mutationColdDoesNotIncrementTerm {
			term--
		}
		startCatchUp("starts a cold rejoin", max(target, modelGenesis), uint8(term))
	}
	for j := range m.replicaCount {
		if j != i && r.peers&(1<<j) == 0 {
			m.visitPollResponse(s, i, j, visit)
			if m.atomicPolls && m.mutation != mutationColdSkipsOnePeer {
				return // The order of the responses does not matter.
			}
		}
	}
}

// visitPollResponse adds the log of j, and at first the replica's own, to the poll of i.
func (m *model) visitPollResponse(s *modelState, i, j int, visit modelVisitor) {
	next := *s
	r := &next.replicas[i]
	for _, source := range [...]int{i, j} {
		if other := &s.replicas[source]; r.peers&(1<<source) == 0 {
			r.peers |= 1 << source
			tally := r.getTally()
			response := pollResponse{initialized: other.initialized, term: uint64(other.term), last: other.log.getLast()}
			if tally.addResponse(&response) {
				r.target = other.log
			}
			r.targetTerm, r.initializedCount = uint8(tally.term), uint8(min(tally.initializedCount, m.getQuorumSize()))
		}
	}
	visit(&next, "polls", i, j)
}

func (m *model) visitCatchUpStep(s *modelState, i int, visit modelVisitor) {
	next := *s
	r := &next.replicas[i]
	switch {
	case r.role == roleTransferring:
		r.role, r.log = roleCatchingUp, s.committed
		if !r.target.hasPrefix(r.log) {
			if r.target.getLength() >= r.log.getLength() {
				r.setRole(roleRejoining)
			} else {
				r.target = r.log
			}
		}
		visit(&next, "installs the state", i, i)
	case r.log.hasPrefix(r.target):
		r.raiseTerm(max(r.targetTerm, r.log.getLastTerm()))
		r.setRole(roleFollower)
		r.initialized, r.damaged = true, false
		visit(&next, "runs", i, i)
	default:
		length := 1
		for r.log.hasPrefix(r.target.getPrefix(length)) {
			length++
		}
		r.log = r.target.getPrefix(length)
		visit(&next, "copies an entry", i, i)
	}
}

// visitTransferStart models a source that has compacted all committed entries.
func (m *model) visitTransferStart(s *modelState, i int, visit modelVisitor) {
	next := *s
	r := &next.replicas[i]
	if s.used.transfers == m.budget.transfers || r.log.hasPrefix(s.committed) &&
		m.mutation != mutationTransferDiscardsAnyLog {
		return
	}
	next.used.transfers++
	if r.isRunning() {
		r.setRole(roleTransferring)
	}
	r.role, r.log = roleTransferring, 0
	visit(&next, "discards its log and state", i, i)
}

func (m *model) visitRestarts(s *modelState, i int, visit modelVisitor) {
	restarted := *s
	restarted.used.restarts++
	restarted.replicas[i].setRole(roleRejoining)
	damagedCount := 0
	for j := range m.replicaCount {
		other := &restarted.replicas[j]
		if other.damaged && j != i {
			damagedCount++
		}
		// A poll that has the replica's response already may not learn of the new boot.
		if other.role == roleRejoining && other.peers&(1<<i) == 0 && m.mutation != mutationColdIgnoresNewBoots {
			other.peers, other.target, other.targetTerm, other.initializedCount = 0, 0, 0, 0
		}
	}
	next := restarted
	visit(&next, "restarts", i, i)
	if damagedCount >= m.maxDamaged {
		return
	}
	for j := range m.replicaCount {
		for length := range s.replicas[j].log.getLength() + 1 {
			if length == 0 || !m.onlyWipes {
				log := s.replicas[j].log.getPrefix(length)
				next = restarted
				next.replicas[i] = modelReplica{role: roleRejoining, log: log, term: log.getLastTerm(), initialized: length > 0,
					damaged: true}
				visit(&next, "restarts with an old or empty disk", i, i)
			}
		}
	}
}

func (m *model) visitSuccessors(s *modelState, visit modelVisitor) {
	for i, r := range s.replicas[:m.replicaCount] {
		if m.atomicPolls && r.role == roleRejoining && r.peers != 0 {
			m.visitRejoinSteps(s, i, visit)
			return
		}
		if m.atomicCopies && r.role == roleCatchingUp {
			m.visitCatchUpStep(s, i, visit)
			return
		}
	}
	for i := range m.replicaCount {
		switch r := &s.replicas[i]; {
		case r.isRunning():
			m.visitRaftSteps(s, i, visit)
			m.visitTransferStart(s, i, visit)
		case r.role == roleRejoining:
			m.visitRejoinSteps(s, i, visit)
		case r.role == roleCatchingUp:
			m.visitTransferStart(s, i, visit)
			fallthrough
		default:
			m.visitCatchUpStep(s, i, visit)
		}
		if s.used.restarts < m.budget.restarts {
			m.visitRestarts(s, i, visit)
		}
	}
}

func (m *model) findViolation(s *modelState) modelViolation {
	for _, r := range s.replicas {
		if r.role == roleLeader && r.term > s.committed.getLastTerm() && !r.log.hasPrefix(s.committed) {
			return violationCommittedEntryLost
		}
	}
	return s.violation
}
