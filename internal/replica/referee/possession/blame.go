package possession

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// lostKeyCount is the number of different keys on which an operator must fail to be lost.
const lostKeyCount = 3

// operatorState is what the checks have shown about one operator.
type operatorState struct {
	// epochs is by epoch number. An epoch's secret derives all of its shares, so one proof speaks for the epoch.
	epochs        map[uint32]epochState
	nextProbeTime time.Duration
}

type epochState struct {
	// isCleared is set if the last check of one of the epoch's keys left no blame on the operator.
	isCleared bool
	// failedVaults lists at most lostKeyCount keys on which the operator has failed since its last proof.
	failedVaults []protocol.Digest
}

func (p *checker) getState(operator protocol.OperatorID) *operatorState {
	if p.operators[operator] == nil {
		p.operators[operator] = &operatorState{epochs: make(map[uint32]epochState)}
	}
	return p.operators[operator]
}

// computeStatus judges the operator by the epochs that keys still name, and forgets the others.
func (s *operatorState) computeStatus(operator *state.Operator) machine.PossessionStatus {
	maps.DeleteFunc(s.epochs, func(number uint32, _ epochState) bool {
		epoch := operator.FindEpoch(number)
		return epoch == nil || epoch.GetKeyCount() == 0
	})
	status, failureCount := machine.PossessionProven, 0
	for _, epoch := range operator.Epochs {
		if tracked := s.epochs[epoch.Keys.Epoch]; epoch.GetKeyCount() > 0 && !tracked.isCleared {
			status = machine.PossessionUnknown
			failureCount += len(tracked.failedVaults)
		}
	}
	if failureCount >= lostKeyCount {
		return machine.PossessionFailed
	}
	return status
}

// recordResults returns the members that have failed check. It blames them only if t others have proved the key.
// Silence is no failure, because a leader can keep an operator from learning its share.
func (p *checker) recordResults(check *possessionCheck) (failed protocol.IndexSet) {
	session, failed := check.session, check.result.Failed
	isProvable := check.result.Proved.Count() >= int(p.Genesis.Threshold)
	isUnprovable := failed.Count() > int(p.Genesis.CommitteeSize-p.Genesis.Threshold)
	for sliceIndex, member := range session.Members {
		index, operator := protocol.Index(sliceIndex+1), p.GetView().GetRegistry().FindOperator(member.Operator)
		if operator == nil { // A state transfer is replacing this follower's ledger.
			continue
		}
		tracked := p.getState(operator.ID)
		epoch := tracked.epochs[member.Epoch]
		switch {
		case check.result.Proved.Contains(index):
			if !epoch.isCleared { // The operator's next epoch can be checked at once.
				tracked.nextProbeTime = 0
			}
			epoch = epochState{isCleared: true}
		case !failed.Contains(index):
		case isUnprovable:
			epoch.isCleared = len(epoch.failedVaults) == 0
		case isProvable && len(epoch.failedVaults) < lostKeyCount && !slices.Contains(epoch.failedVaults, session.VaultHash):
			p.Logger.Warn("an operator failed a possession check", "operator", operator.Name, "session", session.ID)
			tracked.nextProbeTime, epoch = 0, epochState{failedVaults: append(epoch.failedVaults, session.VaultHash)}
		}
		tracked.epochs[member.Epoch] = epoch
	}
	p.RecordMetric(possessionFailuresMetric, failed.Count())
	return failed
}
