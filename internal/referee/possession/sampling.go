package possession

import (
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

// sampleKeys checks a random key once per interval, and challenges the lost operators that are reachable again.
func (p *checker) sampleKeys(machine.MaintenanceDue) {
	now := p.Now()
	if now >= p.nextSampleTime {
		p.nextSampleTime = now + p.Settings.SampleInterval
		p.checkRandomKey()
	}
	probeCount := 0
	for _, operator := range p.GetView().Registry.Operators {
		if operator.Availability != record.AvailabilityLost || operator.IsRemoved() ||
			p.reachability[operator.ID] != liveness.Online {
			continue
		}
		state := p.getState(operator.ID)
		if !slices.ContainsFunc(operator.Epochs, func(epoch *ledger.Epoch) bool { return epoch.GetKeyCount() > 0 }) {
			*state = operatorState{status: state.status}
			p.setStatus(operator.ID, machine.PossessionProven)
		} else if state.status != machine.PossessionProven && now >= state.nextProbeTime && probeCount < maxProbeCount {
			probeCount++
			state.nextProbeTime = now + max(p.Settings.SampleInterval, possessionTimeout)
			p.probeOperator(operator.ID, state)
		}
	}
}

func (p *checker) checkRandomKey() {
	var start protocol.Digest
	if err := p.ReadRandom(start[:]); err != nil {
		p.StopOnError(err)
		return
	}
	var vault *ledger.Vault
	p.OffloadRead(func(view *ledger.View) (err error) {
		vault, err = view.FindNextVault(start)
		return err
	}, func() {
		if vault != nil {
			p.handleRequest(machine.CheckRequested{Requester: samplingRequester, Generation: vault.GetCurrentGeneration()})
		}
	})
}

// probeOperator challenges a lost operator for the generation that it failed, or else for another one that it holds.
func (p *checker) probeOperator(operator protocol.OperatorID, state *operatorState) {
	startIndex := state.failedIndex
	if startIndex == 0 {
		var random [8]byte
		if err := p.ReadRandom(random[:]); err != nil {
			p.StopOnError(err)
			return
		}
		startIndex = binary.BigEndian.Uint64(random[:]) % p.GetView().Size
	}
	var found *ledger.ClosedSession
	p.OffloadRead(func(view *ledger.View) (err error) {
		found, err = findCurrentKey(view, startIndex, operator)
		return err
	}, func() {
		if state.failedIndex == startIndex && (found == nil || found.CloseIndex != startIndex) {
			state.failedIndex = 0 // That generation is superseded, so any other one decides.
		}
		if found != nil {
			p.handleRequest(machine.CheckRequested{Requester: samplingRequester, Operators: []protocol.OperatorID{operator},
				Generation: ledger.Generation{OpenIndex: found.OpenIndex, IssueIndex: found.CloseIndex}})
		}
	})
}

// findCurrentKey searches cyclically from index on, and returns nil if it finds no current generation that operator
// holds.
func findCurrentKey(
	view *ledger.View, index uint64, operator protocol.OperatorID,
) (found *ledger.ClosedSession, err error) {
	for pageCount := 0; pageCount < maxSearchPageCount && found == nil && err == nil; pageCount++ {
		index, err = view.ScanClosedSessions(index%view.Size, ledger.MaxScanRowCount,
			func(closed *ledger.ClosedSession) bool {
				if closed.IsCurrent() && ledger.FindMember(closed.Members, operator) != 0 {
					found = closed
				}
				return found == nil
			})
	}
	return found, err
}
