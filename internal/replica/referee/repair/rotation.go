package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// minOutdatedCount is the number of listed keys from which a pass waits for repairs.
	minOutdatedCount = 4096
	// maxEpochRetirementCount limits the RetireEpoch records in flight.
	maxEpochRetirementCount = 64
	// A term retires epochRetirementBurst epochs of one operator, and one more per epochRetirementInterval.
	// With state.MaxLiveEpochCount, this bounds the epochs that an operator adds to the ledger. The limit applies neither
	// to a removed operator nor to the epochs before a rotation of the pool.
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

func (r rotationPolicy) isReshareDue(key *state.CurrentKey) (bool, error) {
	hasRotatedHolder := false
	for _, member := range key.Members {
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
	session, err := r.view.GetSession(key.OpenIndex)
	return err == nil && isWithinKeyLimit(session, r.now, r.minAge), err
}

// isWithinKeyLimit reports whether a single holder may cause a reshare of the generation that session issued.
// An opening time more than minAge in the future counts as old, so a misdated record cannot prevent reshares.
func isWithinKeyLimit(session *state.Session, now time.Time, minAge time.Duration) bool {
	return session.Generation < unrestrictedGenerationCount || session.OpenTime <= clampTimestamp(now.Add(-minAge)) ||
		session.OpenTime > clampTimestamp(now.Add(minAge))
}

// isWithinDailyLimit reports whether a lost holder's rotation may cause a reshare of the generation that session
// issued. It allows two reshares per urgentRepairInterval, so that one recent reshare does not delay the repair.
func isWithinDailyLimit(view Ledger, session *state.Session, now time.Time) (bool, error) {
	if session.Generation < unrestrictedGenerationCount {
		return true, nil
	}
	previous, err := view.GetRecord(session.Previous.OpenIndex)
	return err == nil && isWithinKeyLimit(&state.Session{Generation: session.Generation, OpenTime: previous.Time}, now,
		urgentRepairInterval), err
}

// clampTimestamp converts a time that may precede 1970.
func clampTimestamp(value time.Time) record.Timestamp {
	return record.NewTimestamp(time.UnixMilli(max(value.UnixMilli(), 0)))
}

// rotationScanner finds the keys that rotationPolicy selects, and retires the epochs that they have left.
type rotationScanner struct {
	*Context
	// outdated lists keys that name an old epoch or failed a possession check.
	outdated  []state.Generation
	isReading bool
	// cursor is the ledger index at which the pass continues, or 0 between passes.
	cursor                      uint64
	passStartTime, nextPassTime time.Duration
	// hasProgress is set if a repair has completed since passStartTime.
	hasProgress bool
	// retirementCount counts the RetireEpoch records in flight.
	retirementCount int
	// retiredEpochCounts counts the epochs that this term has retired, by operator.
	retiredEpochCounts map[protocol.OperatorID]int
	termStartTime      time.Duration
	// limitedNames lists the operators whose oldest epoch waits only for the limit on retirements.
	limitedNames []string
}

func newRotationScanner(c *Context) *rotationScanner {
	return &rotationScanner{Context: c, retiredEpochCounts: make(map[protocol.OperatorID]int), termStartTime: c.Now()}
}

func (p *rotationScanner) takeKey() (generation state.Generation, isFound bool) {
	if isFound = len(p.outdated) > 0; isFound {
		generation, p.outdated = p.outdated[0], p.outdated[1:]
	}
	return generation, isFound
}

// planScan starts or continues a pass. isIdle is set if no repair is running.
func (p *rotationScanner) planScan(isIdle bool) {
	if !p.retireEpochs() || p.isReading {
		return
	}
	if p.cursor > 0 {
		p.readNextPage()
	} else if isIdle && len(p.outdated) == 0 && p.Now() >= p.nextPassTime {
		p.passStartTime, p.hasProgress = p.Now(), false
		p.readNextPage()
	}
}

// readNextPage continues the pass outside the loop, until outdated is long enough.
func (p *rotationScanner) readNextPage() {
	if len(p.outdated) >= minOutdatedCount {
		return
	}
	var found []state.Generation
	var err error
	view, cursor, now := p.GetView(), p.cursor, p.WallClock()
	p.isReading = true
	p.Offload(func() {
		found, cursor, err = newRotationPolicy(view, now, p.Settings.MinGenerationAge).findKeys(cursor)
	},
		func() {
			if p.isReading = false; err != nil {
				p.ReportFailure(err)
				return
			}
			if p.cursor, p.outdated = cursor, append(p.outdated, found...); cursor < view.GetSize() {
				p.readNextPage()
				return
			}
			now, delay := p.Now(), minRescanDelay
			if !p.hasProgress {
				delay = max(delay, idleScanFactor*(now-p.passStartTime))
			}
			p.cursor, p.nextPassTime = 0, now+delay
		})
}

// findKeys reads one page of current keys.
func (r rotationPolicy) findKeys(startIndex uint64) (found []state.Generation, nextIndex uint64, err error) {
	var policyErr error
	nextIndex, err = r.view.ScanCurrentKeys(startIndex, r.view.GetSize(), pageRowCount, func(key *state.CurrentKey) bool {
		var isDue bool
		if isDue, policyErr = r.isReshareDue(key); isDue {
			found = append(found, key.Generation)
		}
		return policyErr == nil && len(found) < minOutdatedCount
	})
	return found, nextIndex, cmp.Or(err, policyErr)
}

// retireEpochs proposes to retire each replaced epoch that nothing names, and reports whether keys still name one.
func (p *rotationScanner) retireEpochs() (hasOutdatedKeys bool) {
	registry, canPropose := p.GetView().GetRegistry(), p.retirementCount == 0
	retirementLimit := epochRetirementBurst + int((p.Now()-p.termStartTime)/epochRetirementInterval)
	p.limitedNames = nil
	for _, operator := range registry.Operators {
		if len(operator.Epochs) == 0 || len(operator.Epochs) == 1 && !operator.IsRemoved() {
			continue
		}
		oldest := operator.Epochs[0]
		hasOutdatedKeys = hasOutdatedKeys || operator.IsDrawable() &&
			slices.ContainsFunc(operator.Epochs[:len(operator.Epochs)-1], (*state.Epoch).IsReferenced)
		if oldest.IsReferenced() {
			continue
		}
		id := record.EpochID{Operator: operator.ID, Epoch: oldest.Keys.Epoch}
		isOverLimit := p.retiredEpochCounts[operator.ID] >= retirementLimit
		if isOverLimit && !operator.IsRemoved() && !p.precedesPoolRotation(id) {
			p.limitedNames = append(p.limitedNames, operator.Name)
		} else if canPropose && p.retirementCount < maxEpochRetirementCount {
			p.retirementCount++
			p.ProposeRecord(&record.RetireEpoch{EpochID: id}, func(err error) {
				p.retirementCount--
				if err == nil && !isOverLimit {
					p.retiredEpochCounts[operator.ID]++
				}
			})
		}
	}
	return hasOutdatedKeys
}

func (p *rotationScanner) precedesPoolRotation(id record.EpochID) bool {
	isRequired, err := p.GetView().PrecedesPoolRotation(id)
	if err != nil {
		p.ReportFailure(err)
	}
	return isRequired
}

// addStatus reports a notice, because one faulty operator can cause it.
func (p *rotationScanner) addStatus(replica *status.Replica) {
	if len(p.limitedNames) > 0 {
		replica.AddProblem(status.Notice, "rotate less often; `keyforge admin rotate-pool` retires all earlier epochs",
			"%s old epoch secrets after many rotations, because the leader retires only one of its epochs a day: %s",
			protocol.FormatCount(len(p.limitedNames), "operator keeps", "operators each keep"),
			protocol.FormatNames(p.limitedNames))
	}
}
