package state

import (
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
	// ReplacesSmallSets is set if Members also witness the entries of each earlier set below the minimum size. The
	// selection of Rules.FillsWitnessSets starts such a set, because a small one may never reach its quorum.
	ReplacesSmallSets bool
}

// Transcode implements wire.Value.
func (s *WitnessSet) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.StartIndex)
	wire.UintList(c, &s.Members, segment.MaxWitnessCount)
	if c.HasSuffix(s.ReplacesSmallSets) {
		c.Bool(&s.ReplacesSmallSets)
	}
}

// GetMinWitnessCount returns the size that Rules.FillsWitnessSets maintains. It tolerates as many faulty operators as a
// committee does.
func GetMinWitnessCount(genesis *protocol.Genesis) int {
	return min(int(genesis.CommitteeSize), segment.MaxWitnessCount)
}

// HasSmallWitnessSet reports whether fewer than GetMinWitnessCount operators witness the next entry.
func (v *View) HasSmallWitnessSet() bool {
	return len(v.GetWitnessSet().Members) < GetMinWitnessCount(v.Genesis)
}

// GetWitnessSet returns the set that witnesses the next entry. Without Rules.WitnessesEntries, it returns the one that
// a selection of that rule at the next index would start, which is empty if no operator is eligible.
func (v *View) GetWitnessSet() *WitnessSet {
	if len(v.witnessSets) == 0 {
		return &WitnessSet{StartIndex: v.Size, Members: v.Registry.selectWitnesses()}
	}
	return v.witnessSets[len(v.witnessSets)-1]
}

// GetWitnessSetAt returns the set that witnesses the entry at index, or nil if that precedes every set. endIndex is the
// StartIndex of the following set, or math.MaxUint64.
func (v *View) GetWitnessSetAt(index uint64) (set *WitnessSet, endIndex uint64) {
	startedCount := v.countStartedWitnessSets(index)
	later := v.witnessSets[startedCount:]
	if startedCount > 0 {
		set = v.witnessSets[startedCount-1]
	}
	if len(later) == 0 {
		return set, math.MaxUint64
	}
	if set != nil && len(set.Members) < GetMinWitnessCount(v.Genesis) {
		if number := slices.IndexFunc(later, func(s *WitnessSet) bool { return s.ReplacesSmallSets }); number >= 0 {
			set = &WitnessSet{StartIndex: set.StartIndex, Members: later[number].Members}
		}
	}
	return set, later[0].StartIndex
}

// ListOriginalWitnessSets returns the sets from that of the entry at index to the latest one, with the members that a
// restore derives for them, whatever has replaced those since. The caller must not modify the result.
func (v *View) ListOriginalWitnessSets(index uint64) []*WitnessSet {
	return v.witnessSets[max(v.countStartedWitnessSets(index)-1, 0):]
}

func (v *View) countStartedWitnessSets(index uint64) int {
	return sort.Search(len(v.witnessSets), func(number int) bool { return v.witnessSets[number].StartIndex > index })
}

// GetWitnessBaseSize returns the number of entries that count as witnessed without an acknowledgement: the genesis, and
// all entries before the selection of Rules.WitnessesEntries or before the latest lossy recovery.
func (v *View) GetWitnessBaseSize() uint64 {
	if len(v.witnessSets) == 0 {
		return v.Size
	}
	return max(v.witnessSets[0].StartIndex, v.GetLatestLoss().Index)
}

// checkFirstWitnessSet rejects a record that would start witnessing with registry, if that has no eligible operator.
func (v *View) checkFirstWitnessSet(registry *Registry) error {
	if len(v.witnessSets) == 0 && !slices.ContainsFunc(registry.Operators, registry.isEligibleWitness) {
		return newRejection(ErrNoCommittee, "no operator can witness the ledger, because all are lost, retiring or removed")
	}
	return nil
}

// updateWitnessSet follows a record that has changed an operator. The previous set witnesses that record.
func (t *transaction) updateWitnessSet() {
	view := t.view
	members := view.Registry.selectWitnesses()
	if view.Rules.FillsWitnessSets {
		previous := view.GetWitnessSet().Members
		members = view.Registry.fillWitnesses(members, previous, func(operator *Operator) bool {
			return !operator.IsRemoved() || slices.Contains(previous, operator.ID)
		})
	}
	t.startWitnessSet(&WitnessSet{StartIndex: t.index + 1, Members: members})
}

// restartWitnessSet follows the first selection of Rules.WitnessesEntries, and a last resort. The new set witnesses
// that record.
func (t *transaction) restartWitnessSet() {
	members := t.view.Registry.selectWitnesses()
	if t.view.Rules.FillsWitnessSets {
		members = t.view.SelectFullWitnessSet()
	}
	t.startWitnessSet(&WitnessSet{StartIndex: t.index, Members: members})
}

// replaceSmallWitnessSets follows the selection of Rules.FillsWitnessSets in a ledger that has witness sets.
func (t *transaction) replaceSmallWitnessSets() {
	view := t.view
	t.startWitnessSet(&WitnessSet{StartIndex: t.index + 1, Members: view.SelectFullWitnessSet(),
		ReplacesSmallSets: slices.ContainsFunc(view.witnessSets, func(set *WitnessSet) bool {
			return len(set.Members) < GetMinWitnessCount(view.Genesis)
		})})
}

// startWitnessSet ignores a set that has no member, or that changes nothing.
func (t *transaction) startWitnessSet(set *WitnessSet) {
	view := t.view
	t.changesWitnessEligibility = false
	if len(set.Members) == 0 ||
		len(view.witnessSets) > 0 && slices.Equal(set.Members, view.GetWitnessSet().Members) && !set.ReplacesSmallSets {
		return
	}
	t.writeRow(table.WitnessSets.NewIndexKey(set.StartIndex), set)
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
