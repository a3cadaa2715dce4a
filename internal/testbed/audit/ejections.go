package audit

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// deliveryMargin widens the time of a delivered cheat in both directions. A victim that has an
// outage within the margin may never have received the cheat, or may have lost its evidence.
const deliveryMargin = 2 * time.Second

// Outage is a period in which a node was killed, paused, partitioned, slowed or catching up.
type Outage struct {
	Start time.Time
	// FaultEnd is when the testbed undid the fault. It is zero if RefereeService recovered before that.
	FaultEnd time.Time
	// End is when the testbed saw that the node had recovered.
	End time.Time
}

// Outages maps a node's name to its outages.
type Outages map[string][]Outage

// RefereeService is the name under which Outages lists the periods without a referee quorum or leader.
const RefereeService = "referee service"

// HasOutage reports whether the node has an outage that overlaps [start, end].
func (o Outages) HasOutage(node string, start, end time.Time) bool {
	return slices.ContainsFunc(o[node], func(outage Outage) bool {
		return !outage.Start.After(end) && !outage.End.Before(start)
	})
}

// findRecoveryTime returns the latest end of an outage of the node in (start, end], or else start.
// A verdict can precede the testbed's observation of the recovery, so the end of the fault counts too.
func (o Outages) findRecoveryTime(node string, start, end time.Time) time.Time {
	for _, outage := range o[node] {
		for _, candidate := range []time.Time{outage.FaultEnd, outage.End} {
			if candidate.After(start) && !candidate.After(end) {
				start = candidate
			}
		}
	}
	return start
}

// EjectionAudit compares the verdicts with the cheats that were injected.
type EjectionAudit struct {
	// Keys are of generation 0, whose dealers are the committee.
	Keys     []*client.Key
	Verdicts []client.Verdict
	// ObservedTimes maps an ejected operator to when a client that follows the verdicts received its verdict.
	ObservedTimes map[string]time.Time
	Events        []cheat.Event
	Outages       Outages
}

// EjectionResult is the outcome of an EjectionAudit.
type EjectionResult struct {
	Violations []string
	// EjectedHonestCount includes cheaters that did nothing provable.
	EjectedHonestCount  int
	EjectedCheaterCount int
	// NotEjected names the cheaters whose provable cheat reached an honest member and that have no verdict.
	NotEjected []string
	// Latencies run from each cheater's first such cheat, or from the end of the last outage of the
	// referee or of all victims after it, to the observed verdict.
	Latencies []time.Duration
	// QualifiedPoisonerKeyCount is the number of keys with a qualified dealer that poisoned an absent member's share.
	QualifiedPoisonerKeyCount int
}

// Run checks that exactly the provable cheaters are ejected, and that they are kept out of qualified sets.
func (a *EjectionAudit) Run() *EjectionResult {
	var violations violationList
	result := new(EjectionResult)
	firstCheats := a.findFirstDetectableCheats(&violations, result)
	hasCheated := make(map[string]bool)
	for _, event := range a.Events {
		hasCheated[event.Node] = hasCheated[event.Node] || event.Behavior.IsProvable()
	}
	verdictIndices := make(map[string]uint64)
	for _, verdict := range a.Verdicts {
		if _, isRepeated := verdictIndices[verdict.Operator]; isRepeated {
			violations.addViolation("operator %s has a second verdict at ledger index %d", verdict.Operator, verdict.LedgerIndex)
			continue
		}
		verdictIndices[verdict.Operator] = verdict.LedgerIndex
		if hasCheated[verdict.Operator] {
			result.EjectedCheaterCount++
			continue
		}
		result.EjectedHonestCount++
		violations.addViolation("operator %s did nothing provable, and was ejected for %s at ledger index %d",
			verdict.Operator, verdict.Offense, verdict.LedgerIndex)
	}
	for cheater, event := range firstCheats {
		if _, isEjected := verdictIndices[cheater]; !isEjected {
			result.NotEjected = append(result.NotEjected, cheater)
			violations.addViolation("operator %s was not ejected for %s in session %s", cheater, event.Behavior, event.SessionID)
		} else if observedTime, isObserved := a.ObservedTimes[cheater]; isObserved {
			result.Latencies = append(result.Latencies, a.computeLatency(&event, observedTime))
		}
	}
	for _, key := range a.Keys {
		for sliceIndex, name := range key.Committee {
			if index, isEjected := verdictIndices[name]; isEjected && index < key.LedgerIndex && isQualified(key, sliceIndex) {
				violations.addViolation(
					"operator %s was ejected at ledger index %d, and is qualified in the key at ledger index %d", name, index,
					key.LedgerIndex)
			}
		}
	}
	result.Violations = violations.listSorted()
	return result
}

// computeLatency starts when the referee and the first of the victims were available.
func (a *EjectionAudit) computeLatency(event *cheat.Event, observedTime time.Time) (latency time.Duration) {
	start := a.Outages.findRecoveryTime(RefereeService, event.Time, observedTime)
	if len(event.Victims) == 0 {
		return max(observedTime.Sub(start), 0)
	}
	for _, victim := range event.Victims {
		latency = max(latency, observedTime.Sub(a.Outages.findRecoveryTime(victim, start, observedTime)))
	}
	return latency
}

// findFirstDetectableCheats returns, per cheater, the first provable cheat that an honest party must
// have seen. It also reports dealers that are qualified although a connected honest member saw their cheat.
func (a *EjectionAudit) findFirstDetectableCheats(
	violations *violationList, result *EjectionResult,
) map[string]cheat.Event {
	keyBySession := make(map[string]*client.Key, len(a.Keys))
	for _, key := range a.Keys {
		keyBySession[key.SessionID] = key
	}
	firstCheats, poisonedSessions := make(map[string]cheat.Event), make(map[string]bool)
	for _, event := range a.Events {
		if !event.Behavior.IsProvable() {
			continue
		}
		key := keyBySession[event.SessionID]
		// A false accusation is sent to the referee and leaves the accuser's own dealing valid.
		isDealingQualified := key != nil && event.Behavior != cheat.FalseAccusation && isQualified(key,
			slices.Index(key.Committee, event.Node))
		isDelivered := event.Stage == cheat.StageDelivered
		wasReceived := isDelivered && a.wasReceived(&event)
		if wasReceived && isDealingQualified && !a.wasEvidenceWithheld(&event) {
			violations.addViolation("operator %s is qualified in session %s although its %s reached a connected honest member",
				event.Node, event.SessionID, event.Behavior)
		}
		if isDealingQualified && event.Behavior == cheat.PoisonAbsent {
			poisonedSessions[event.SessionID] = true
		}
		// A victim that was absent finds the cheat of a qualified dealer in the key record.
		if first, isKnown := firstCheats[event.Node]; (wasReceived || isDelivered && isDealingQualified) &&
			(!isKnown || event.Time.Before(first.Time)) {
			firstCheats[event.Node] = event
		}
	}
	result.QualifiedPoisonerKeyCount = len(poisonedSessions)
	return firstCheats
}

func (a *EjectionAudit) wasReceived(event *cheat.Event) bool {
	isConnected := func(node string) bool {
		return !a.Outages.HasOutage(node, event.Time.Add(-deliveryMargin), event.Time.Add(deliveryMargin))
	}
	if event.Behavior == cheat.FalseAccusation || event.Behavior == cheat.InvalidJustification {
		return isConnected(RefereeService)
	}
	return len(event.Victims) == 0 || slices.ContainsFunc(event.Victims, isConnected)
}

// isQualified reports whether the member at index, counted from 0, is a qualified dealer.
func isQualified(key *client.Key, index int) bool {
	return slices.Contains(key.Qualified, index+1)
}

// ExclusionCount counts honest members in committees.
type ExclusionCount struct{ DrawnCount, ExcludedCount int }

// CountExclusions counts the honest members of one key. A member is excluded only if it was running.
func CountExclusions(key *client.Key, isHonest, isRunning func(operator string) bool) (count ExclusionCount) {
	if key.Generation > 0 {
		return count // Its qualified set refers to the previous committee.
	}
	for index, name := range key.Committee {
		if isHonest(name) {
			count.DrawnCount++
			if !isQualified(key, index) && isRunning(name) {
				count.ExcludedCount++
			}
		}
	}
	return count
}

// wasEvidenceWithheld reports whether a lying replica withheld evidence against the cheater at the time of event.
// The cheater can then qualify, and must still be ejected.
func (a *EjectionAudit) wasEvidenceWithheld(event *cheat.Event) bool {
	return slices.ContainsFunc(a.Events, func(attack cheat.Event) bool {
		return attack.Attack == cheat.DeleteEvidenceAttack && slices.Contains(attack.Victims, event.Node) &&
			attack.Time.Sub(event.Time).Abs() <= deliveryMargin
	})
}
