package repair

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxEpochRetirementCount limits the RetireEpoch records in flight.
	maxEpochRetirementCount = 64
	// A term retires epochRetirementBurst epochs of one operator, and one more per epochRetirementInterval.
	// With state.MaxLiveEpochCount, this bounds the epochs that an operator adds to the ledger.
	epochRetirementBurst    = 32
	epochRetirementInterval = 24 * time.Hour
	// unrestrictedGenerationCount is how many of a key's first generations any rotation replaces at once.
	unrestrictedGenerationCount = 3
)

// isRotated reports whether an active operator has replaced the epoch. It either waits to erase the
// secret or has lost it, in which case it fails possession checks until those keys have moved.
func isRotated(registry *state.Registry, id record.EpochID) bool {
	operator := registry.Operators[id.Operator]
	return operator.IsDrawable() && operator.GetCurrentEpoch().Keys.Epoch != id.Epoch
}

// rotationPolicy decides which keys are reshared because a holder has rotated. Each reshare is a permanent record,
// so without a limit one faulty operator could fill the replicas' disks.
type rotationPolicy struct {
	view Ledger
	// majorityEpoch is the highest epoch number that more than half of the pool has reached.
	majorityEpoch uint32
	now           time.Time
	minAge        time.Duration
}

func newRotationPolicy(view Ledger, now time.Time, minAge time.Duration) rotationPolicy {
	policy := rotationPolicy{view: view, now: now, minAge: minAge}
	var epochs []uint32
	for _, operator := range view.GetRegistry().Operators {
		if operator.IsDrawable() {
			epochs = append(epochs, operator.GetCurrentEpoch().Keys.Epoch)
		}
	}
	slices.Sort(epochs)
	if len(epochs) > 0 {
		policy.majorityEpoch = epochs[(len(epochs)-1)/2]
	}
	return policy
}

func (r rotationPolicy) isReshareDue(closed *state.ClosedSession) (bool, error) {
	hasRotatedHolder := false
	for _, member := range closed.Members {
		if isRotated(r.view.GetRegistry(), member) {
			// A rotation is exempt if it reaches the majority's epoch, or if the administrators required it. Epoch 0
			// precedes the first epoch of every honest operator.
			current := r.view.GetRegistry().Operators[member.Operator].GetCurrentEpoch().Keys.Epoch
			if max(member.Epoch, 1) < r.majorityEpoch && r.majorityEpoch <= current {
				return true, nil
			}
			if isRequired, err := r.view.PrecedesPoolRotation(member); isRequired || err != nil {
				return isRequired, err
			}
			hasRotatedHolder = true
		}
	}
	if !hasRotatedHolder {
		return false, nil
	}
	session, err := r.view.GetSession(closed.OpenIndex)
	return err == nil && isWithinKeyLimit(session, r.now, r.minAge), err
}

// isWithinKeyLimit reports whether a single holder may cause a reshare of the generation that session issued.
// An opening time more than minAge in the future counts as old, so a misdated record cannot prevent reshares.
func isWithinKeyLimit(session *state.Session, now time.Time, minAge time.Duration) bool {
	return session.Generation < unrestrictedGenerationCount || session.OpenTime <= clampTimestamp(now.Add(-minAge)) ||
		session.OpenTime > clampTimestamp(now.Add(minAge))
}

// clampTimestamp converts a time that may precede 1970.
func clampTimestamp(value time.Time) record.Timestamp {
	return record.NewTimestamp(time.UnixMilli(max(value.UnixMilli(), 0)))
}

// scanOutdated reads one page of a pass for the keys that rotationPolicy selects.
func (p *planner) scanOutdated() {
	var found []state.Generation
	cursor, now, minAge := p.outdatedCursor, p.WallClock(), p.Settings.MinGenerationAge
	p.isScanning = true
	if cursor == 0 {
		p.passStartTime, p.passRepairCount = p.Now(), p.repairCount
	}
	p.offloadScan(func(view Ledger) (err error) {
		var current []*state.ClosedSession
		if cursor, err = view.ScanClosedSessions(cursor, state.MaxScanRowCount, func(closed *state.ClosedSession) bool {
			if closed.IsCurrent() {
				current = append(current, closed)
			}
			return true
		}); cursor >= view.GetSize() {
			cursor = 0
		}
		policy := newRotationPolicy(view, now, minAge)
		for _, closed := range current {
			if isDue, err := policy.isReshareDue(closed); err != nil {
				return err
			} else if isDue {
				found = append(found, state.Generation{OpenIndex: closed.OpenIndex, IssueIndex: closed.CloseIndex})
			}
		}
		return err
	}, func() {
		p.isScanning, p.outdatedCursor, p.outdated = false, cursor, append(p.outdated, found...)
		now, delay := p.Now(), minRescanDelay
		if p.repairCount == p.passRepairCount {
			delay = max(delay, idleScanFactor*(now-p.passStartTime))
		}
		p.nextPassTime = now + delay
	})
}

// retireEpochs proposes to retire each replaced epoch that nothing names, and reports whether keys still name one.
func (p *planner) retireEpochs() (hasOutdatedKeys bool) {
	registry, canPropose := p.GetView().GetRegistry(), p.retirementCount == 0
	retirementLimit := epochRetirementBurst + int((p.Now()-p.termStartTime)/epochRetirementInterval)
	for _, operator := range registry.Operators {
		if len(operator.Epochs) == 0 || len(operator.Epochs) == 1 && !operator.IsRemoved() {
			continue
		}
		oldest := operator.Epochs[0]
		hasOutdatedKeys = hasOutdatedKeys || operator.IsDrawable() &&
			slices.ContainsFunc(operator.Epochs[:len(operator.Epochs)-1], (*state.Epoch).IsReferenced)
		if canPropose && !oldest.IsReferenced() && p.retirementCount < maxEpochRetirementCount &&
			p.retiredEpochCounts[operator.ID] < retirementLimit {
			p.retirementCount++
			p.ProposeRecord(&record.RetireEpoch{EpochID: record.EpochID{Operator: operator.ID, Epoch: oldest.Keys.Epoch}},
				func(err error) {
					p.retirementCount--
					if err == nil {
						p.retiredEpochCounts[operator.ID]++
					}
				})
		}
	}
	return hasOutdatedKeys
}
