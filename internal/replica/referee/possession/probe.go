package possession

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// selectEpoch returns the first of epochs that has failures, or else the first that keys name and that is not
// cleared, or nil.
func (s *operatorState) selectEpoch(epochs []*state.Epoch) (selected *state.Epoch) {
	for _, epoch := range epochs {
		switch tracked := s.epochs[epoch.Keys.Epoch]; {
		case epoch.GetKeyCount() == 0 || tracked.isCleared:
		case len(tracked.failedVaults) > 0:
			return epoch
		case selected == nil:
			selected = epoch
		}
	}
	return selected
}

// probeEpoch checks a random key that names the operator's epoch. The operator's next probe is due after interval,
// or after a new failure.
func (p *checker) probeEpoch(operator protocol.OperatorID, epoch *state.Epoch, interval time.Duration) {
	var random [8]byte
	if err := p.ReadRandom(random[:]); err != nil {
		p.ReportFailure(err)
		return
	}
	tracked, id := p.getState(operator), record.EpochID{Operator: operator, Epoch: epoch.Keys.Epoch}
	tracked.nextProbeTime = p.Now() + interval
	failedVaults := slices.Clone(tracked.epochs[id.Epoch].failedVaults)
	var found *state.Session
	var err error
	view, startIndex := p.GetView(), binary.BigEndian.Uint64(random[:])
	p.Offload(func() { found, err = findCurrentKey(view, startIndex, id, failedVaults) }, func() {
		if err != nil {
			p.onReadError(err)
		} else if found != nil {
			p.handleRequest(machine.CheckRequested{Requester: samplingRequester,
				Generation: state.Generation{OpenIndex: found.OpenIndex, IssueIndex: found.CloseIndex}})
		}
	})
}

// findCurrentKey searches cyclically from index on for a current generation that names epoch, and returns nil if it
// finds none. It returns one of failedVaults only if it finds no other.
func findCurrentKey(
	view Ledger, index uint64, epoch record.EpochID, failedVaults []protocol.Digest,
) (found *state.Session, err error) {
	var openIndices []uint64
	for pageCount := 0; pageCount < maxSearchPageCount && len(openIndices) <= len(failedVaults); pageCount++ {
		index, err = view.ScanCurrentKeys(index%view.GetSize(), view.GetSize(), state.MaxScanRowCount,
			func(key *state.CurrentKey) bool {
				if slices.Contains(key.Members, epoch) {
					openIndices = append(openIndices, key.OpenIndex)
				}
				return len(openIndices) <= len(failedVaults)
			})
		if err != nil {
			return nil, err
		}
	}
	for _, openIndex := range openIndices {
		if found, err = view.GetSession(openIndex); err != nil || !slices.Contains(failedVaults, found.VaultHash) {
			break
		}
	}
	return found, err
}
