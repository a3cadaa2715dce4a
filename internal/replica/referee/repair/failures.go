package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// urgentRepairInterval limits how often failed possession checks reshare one key beyond the per-key limit.
const urgentRepairInterval = 24 * time.Hour

// maxFailedKeyCount bounds the memory of planner.failures.
const maxFailedKeyCount = 1 << 16

// failedKey is a current generation with members that have failed a possession check and not passed one since.
type failedKey struct {
	session *state.Session
	failed  protocol.IndexSet
	// isDue is set once the limits have allowed the generation's reshare.
	isDue bool
	// checkTime is when its latest check ended, or a recheck started.
	checkTime time.Duration
}

// observeCheck counts failures against the checked key, and queues its reshare to the same members.
func (p *planner) observeCheck(check machine.KeyChecked) {
	issueIndex := check.Session.CloseIndex
	key, isKnown := p.failures[issueIndex]
	if !isKnown {
		key = &failedKey{session: check.Session}
	}
	p.rechecks.recordProofs(check, p.Now())
	key.failed, key.checkTime = key.failed&^check.Proved|check.Failed, p.Now()
	if key.failed == 0 {
		delete(p.failures, issueIndex)
		return
	}
	if !isKnown && len(p.failures) < maxFailedKeyCount {
		p.failures[issueIndex], p.rechecks.keys = key, append(p.rechecks.keys, key)
	}
	if check.Proved.Count() < int(p.Genesis.Threshold) {
		return
	}
	key.isDue = key.isDue || isWithinKeyLimit(key.session, p.WallClock(), p.Settings.MinGenerationAge) ||
		p.claimUrgentRepair(key)
	generation := state.Generation{OpenIndex: key.session.OpenIndex, IssueIndex: issueIndex}
	if key.isDue && !slices.Contains(p.rotations.outdated, generation) {
		p.rotations.outdated = slices.Insert(p.rotations.outdated, 0, generation)
	}
}

func (p *planner) forgetSupersededFailures(event machine.Committed) {
	for _, result := range event.Results {
		if result.Superseded != nil {
			delete(p.failures, result.Superseded.CloseIndex)
		}
	}
}

// claimUrgentRepair reports whether the failures take key below the margin, at most once per urgentRepairInterval.
func (p *planner) claimUrgentRepair(key *failedKey) bool {
	liveCount := 0
	for index, member := range key.session.Members {
		if p.GetView().GetRegistry().Operators[member.Operator].IsLiveHolder() &&
			!key.failed.Contains(protocol.Index(index+1)) {
			liveCount++
		}
	}
	maps.DeleteFunc(p.urgentRepairTimes, func(_ protocol.Digest, startTime time.Duration) bool {
		return p.Now()-startTime >= urgentRepairInterval
	})
	if _, isUsed := p.urgentRepairTimes[key.session.VaultHash]; isUsed || liveCount >= p.Settings.MinLiveHolders {
		return false
	}
	p.urgentRepairTimes[key.session.VaultHash] = p.Now()
	return true
}
