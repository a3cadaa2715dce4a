package inventory

import "github.com/fuller-keyforge/keyforge/internal/spec/record"

// responseTally compares the operators of one pool that have returned all their records with its quorum.
type responseTally struct {
	responseCount, requiredCount int
	// expectedCount omits the operators that were told to leave.
	expectedCount int
}

// countResponses returns the tally of the ledger's own pool if that lacks its quorum, and otherwise the tally of the
// pool after the returned admissions and removals. Every operator counts, however long it has been unreachable.
func (c *collection) countResponses() (tally responseTally, totalResponseCount int) {
	var restored, latest responseTally
	restoredSize := 0
	for _, member := range c.listPool() {
		if member.isQuorumMember {
			restoredSize++
		}
		if !member.isExpected {
			continue
		}
		hasResponded := c.hasReturnedRecords(member)
		latest.addOperator(hasResponded)
		if member.isQuorumMember {
			restored.addOperator(hasResponded)
		}
	}
	// A removed operator may have confirmed a record, so its removal does not lower this quorum.
	restored.requiredCount = min(c.computeResponseQuorum(restoredSize), restored.expectedCount)
	latest.requiredCount = min(c.computeResponseQuorum(latest.expectedCount), latest.expectedCount)
	if restored.responseCount < restored.requiredCount {
		return restored, latest.responseCount
	}
	return latest, latest.responseCount
}

// computeResponseQuorum is ComputePoolQuorum from protocol version 4. Until a response shows that version, it only
// exceeds the number of faulty operators, because a cluster that has never selected it has no records to wait for.
func (c *collection) computeResponseQuorum(poolSize int) int {
	if c.isBeforeVersion4() {
		return int(c.Genesis.CommitteeSize-c.Genesis.Threshold) + 1
	}
	return c.Genesis.ComputePoolQuorum(poolSize)
}

func (t *responseTally) addOperator(hasResponded bool) {
	t.expectedCount++
	if hasResponded {
		t.responseCount++
	}
}

// hasReturnedRecords also accepts the silence of a connected operator before protocol version 4, because it may run a
// release that retains nothing. One that is not connected may hold the selection of that version.
func (c *collection) hasReturnedRecords(member poolMember) bool {
	s := c.sources[member.key]
	return s != nil && (s.isComplete ||
		c.isBeforeVersion4() && c.IsConnected(member.key) && c.Now()-s.startTime >= collectionTimeout)
}

// isSettled reports whether recovery may continue with the records so far.
func (c *collection) isSettled(recovery *record.RecoverReferee) bool {
	if c.isAwaitingErasedClosings() {
		return false
	}
	tally, totalResponseCount := c.countResponses()
	acceptedCount, hasOverride := recovery.GetAcceptedResponseCount()
	hasQuorum := tally.responseCount >= tally.requiredCount || hasOverride && totalResponseCount >= acceptedCount
	return tally.responseCount == tally.expectedCount || hasQuorum && c.Now()-c.startTime >= collectionTimeout
}
