package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// WitnessSet lists the operators that store the entries from StartIndex to the StartIndex of the next set.
// It is immutable.
type WitnessSet struct {
	StartIndex uint64
	// Members is in ticket order, and has at most segment.MaxWitnessCount elements.
	Members []protocol.OperatorID
}

// Transcode implements wire.Value.
func (s *WitnessSet) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.StartIndex)
	wire.UintList(c, &s.Members, segment.MaxWitnessCount)
}

// GetWitnessSet returns the set that witnesses the next entry. Without Rules.WitnessesEntries, it returns the one that
// a selection at the next index would start, which is empty if no operator is eligible.
func (v *View) GetWitnessSet() *WitnessSet {
	if len(v.witnessSets) == 0 {
		return &WitnessSet{StartIndex: v.Size, Members: v.Registry.selectWitnesses()}
	}
	return v.witnessSets[len(v.witnessSets)-1]
}

// GetWitnessSetAt returns the set that witnesses the entry at index, or nil if that precedes every set. endIndex is the
// StartIndex of the following set, or math.MaxUint64.
func (v *View) GetWitnessSetAt(index uint64) (set *WitnessSet, endIndex uint64) {
	startedCount := sort.Search(len(v.witnessSets), func(number int) bool {
		return v.witnessSets[number].StartIndex > index
	})
	if startedCount > 0 {
		set = v.witnessSets[startedCount-1]
	}
	if startedCount == len(v.witnessSets) {
		return set, math.MaxUint64
	}
	return set, v.witnessSets[startedCount].StartIndex
}

// GetWitnessBaseSize returns the number of entries that count as witnessed without an acknowledgement: the genesis, and
// all entries before the selection of Rules.WitnessesEntries or before the latest lossy recovery.
func (v *View) GetWitnessBaseSize() uint64 {
	if len(v.witnessSets) == 0 {
		return v.Size
	}
	return max(v.witnessSets[0].StartIndex, v.GetLatestLoss().Index)
}

// isEligibleWitness counts an admitted operator only from its first epoch, because it may start long after its
// admission. It counts an operator of the genesis at once, so that first epochs have witnesses and change no set.
func (r *Registry) isEligibleWitness(operator *Operator) bool {
	return operator.IsLiveHolder() && (len(operator.Epochs) > 0 || int(operator.ID) < len(r.genesis.Operators))
}

// selectWitnesses takes eligible operators in ticket order, under the smallest domain limit that fills the set.
func (r *Registry) selectWitnesses() []protocol.OperatorID {
	var eligible []*Operator
	sizes := domainSizes{}
	for _, operator := range r.Operators {
		if r.isEligibleWitness(operator) {
			eligible = append(eligible, operator)
			sizes[operator.FailureDomain]++
		}
	}
	maxDomainLimit := GetDomainLimit(r.genesis)
	if r.genesis.AcceptFailureDomainRisk {
		maxDomainLimit = segment.MaxWitnessCount
	}
	witnessCount, domainLimit := min(sizes.computeCapacity(maxDomainLimit), segment.MaxWitnessCount), 1
	for sizes.computeCapacity(domainLimit) < witnessCount {
		domainLimit++
	}
	slices.SortFunc(eligible, func(a, b *Operator) int {
		return cmp.Or(bytes.Compare(a.Ticket[:], b.Ticket[:]), cmp.Compare(a.ID, b.ID))
	})
	members := make([]protocol.OperatorID, 0, witnessCount)
	clear(sizes)
	for _, operator := range eligible {
		if len(members) < witnessCount && sizes[operator.FailureDomain] < domainLimit {
			sizes[operator.FailureDomain]++
			members = append(members, operator.ID)
		}
	}
	return members
}

// checkFirstWitnessSet rejects a record that would start witnessing with registry, if that has no eligible operator.
func (v *View) checkFirstWitnessSet(registry *Registry) error {
	if len(v.witnessSets) == 0 && !slices.ContainsFunc(registry.Operators, registry.isEligibleWitness) {
		return newRejection(ErrNoCommittee, "no operator can witness the ledger, because all are lost, retiring or removed")
	}
	return nil
}

// updateWitnessSet starts a set at startIndex if the registry yields other members, and at least one.
func (t *transaction) updateWitnessSet(startIndex uint64) {
	view, members := t.view, t.view.Registry.selectWitnesses()
	t.changesWitnessEligibility = false
	if len(members) == 0 || len(view.witnessSets) > 0 && slices.Equal(members, view.GetWitnessSet().Members) {
		return
	}
	set := &WitnessSet{StartIndex: startIndex, Members: members}
	t.writeRow(table.WitnessSets.NewIndexKey(startIndex), set)
	view.witnessSets = appendWitnessSet(slices.Clone(view.witnessSets), set)
}

// appendWitnessSet replaces the last of sets if that has witnessed no entry.
func appendWitnessSet(sets []*WitnessSet, set *WitnessSet) []*WitnessSet {
	if len(sets) > 0 && sets[len(sets)-1].StartIndex == set.StartIndex {
		sets = sets[:len(sets)-1]
	}
	return append(sets, set)
}

// loadWitnessSets requires the registry of the genesis.
func (v *View) loadWitnessSets() error {
	if GetRules(v.Genesis.ProtocolVersion).WitnessesEntries {
		v.witnessSets = []*WitnessSet{{StartIndex: 1, Members: v.Registry.selectWitnesses()}}
	}
	err := table.ScanTable(v.Rows, table.WitnessSets, func(set *WitnessSet) {
		v.witnessSets = appendWitnessSet(v.witnessSets, set)
	})
	if err == nil && v.Rules.WitnessesEntries && len(v.witnessSets) == 0 {
		return fmt.Errorf("%w: a ledger of protocol version %d has no witness set", table.ErrRow, v.highestVersion)
	}
	return err
}
