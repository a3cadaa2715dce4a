package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newWitnessedFixture(cluster *protocoltest.Cluster) fixture {
	cluster.Genesis.ProtocolVersion = protocol.Version6
	return fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

// listWitnessSets returns every set of view in ledger order.
func listWitnessSets(view *ledger.View) (sets []*state.WitnessSet) {
	for index := uint64(0); index != math.MaxUint64; {
		set, endIndex := view.GetWitnessSetAt(index)
		if index = endIndex; set != nil {
			sets = append(sets, set)
		}
	}
	return sets
}

// requireSameStateAfterRestart compares the witness sets and recoveries with those of a Load and of a rebuild.
func (f fixture) requireSameStateAfterRestart(t *testing.T) {
	t.Helper()
	describeView := func(view *ledger.View) string {
		description := fmt.Sprint(view.GetWitnessBaseSize(), view.GetLatestRecovery(), view.GetLatestLoss())
		for _, set := range listWitnessSets(view) {
			description += fmt.Sprint(*set)
		}
		return description
	}
	rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), f.Genesis, new(protocol.Secret)))
	requireEqual(t, "error of the rebuild", rebuilder.AddStore(t.Context(), f.Store), nil)
	for _, view := range []*ledger.View{rebuilder.GetView(), protocoltest.Require(ledger.Load(f.Store,
		f.Genesis)).GetView()} {
		requireEqual(t, "state after a restart", describeView(view), describeView(f.GetView()))
	}
}

func TestWitnessSetTakesTheLowestTicketsUnderTheSmallestDomainLimit(t *testing.T) {
	for name, test := range map[string]struct {
		domainSizes               []int
		acceptsRisk               bool
		witnessCount, domainLimit int
	}{
		"31 operators":         {[]int{8, 8, 8, 7}, false, 31, 8},
		"four large domains":   {[]int{20, 20, 20, 20}, false, 40, 10},
		"seven domains":        {slices.Repeat([]int{12}, 7), false, 63, 9},
		"one dominant domain":  {append(slices.Repeat([]int{2}, 30), 40), false, 63, 3},
		"accepted domain risk": {[]int{70}, true, 63, 63},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := newClusterInDomains(31, 21, test.domainSizes...).Genesis
			genesis.ProtocolVersion, genesis.AcceptFailureDomainRisk = protocol.Version6, test.acceptsRisk
			view := protocoltest.Require(ledger.Load(kvtest.NewMemory(), genesis)).GetView()
			var expected []protocol.OperatorID
			countByDomain := make(map[string]int)
			for _, operator := range slices.SortedFunc(slices.Values(view.Registry.Operators), func(a, b *state.Operator) int {
				return bytes.Compare(a.Ticket[:], b.Ticket[:])
			}) {
				if countByDomain[operator.FailureDomain]++; countByDomain[operator.FailureDomain] <= test.domainLimit {
					expected = append(expected, operator.ID)
				}
			}
			requireEqual(t, "members", fmt.Sprint(view.GetWitnessSet().Members), fmt.Sprint(expected[:test.witnessCount]))
		})
	}
}

func TestPreviousSetWitnessesTheRecordThatChangesIt(t *testing.T) {
	f := newWitnessedFixture(ledgertest.NewCluster(8, 4, 3))
	initial := f.GetView()
	requireEqual(t, "set count after the first epochs", len(listWitnessSets(initial)), 1)
	requireEqual(t, "base size", initial.GetWitnessBaseSize(), 1)
	genesisSet, _ := initial.GetWitnessSetAt(0)
	requireEqual(t, "set of the genesis entry", genesisSet, nil)
	witness := initial.GetWitnessSet().Members[0]

	f.CommitBody(f.newObservedTransition(witness, record.AvailabilityOffline))
	requireEqual(t, "set after an absence", f.GetView().GetWitnessSet(), initial.GetWitnessSet())
	for _, change := range []struct {
		availability record.Availability
		isWitness    bool
	}{{record.AvailabilityLost, false}, {record.AvailabilityOnline, true}} {
		previous := f.GetView().GetWitnessSet()
		index := f.CommitBody(f.newObservedTransition(witness, change.availability)).Index
		set, endIndex := f.GetView().GetWitnessSetAt(index)
		requireEqual(t, "set of the change", set, previous)
		requireEqual(t, "its end index", endIndex, index+1)
		set, endIndex = f.GetView().GetWitnessSetAt(index + 1)
		requireEqual(t, "set after the change", set, f.GetView().GetWitnessSet())
		requireEqual(t, "its end index", endIndex, math.MaxUint64)
		requireEqual(t, "membership", slices.Contains(set.Members, witness), change.isWitness)
	}
	requireEqual(t, "set count of the earlier view", len(listWitnessSets(initial)), 1)
	f.requireSameStateAfterRestart(t)
}

func TestAdmittedOperatorWitnessesFromItsFirstEpoch(t *testing.T) {
	f := newWitnessedFixture(ledgertest.NewCluster(4, 4, 3))
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "admitted", "new-domain")}
	f.CommitBody(admit.ProveTicket(f.Genesis.ClusterID, f.VRFKey))
	requireEqual(t, "witness count after the admission", len(f.GetView().GetWitnessSet().Members), 4)
	f.CommitBody(&record.RegisterEpoch{Operator: 4, Keys: protocol.NewKeyring(f.Genesis.ClusterID,
		protocoltest.NewKey("admitted"), 1, protocol.Secret{1}).GetEpochKeys()})
	requireEqual(t, "witness count after its first epoch", len(f.GetView().GetWitnessSet().Members), 5)
	f.requireSameStateAfterRestart(t)
}

func TestWitnessSetStaysIfNobodyIsEligible(t *testing.T) {
	f := newWitnessedFixture(ledgertest.NewCluster(4, 4, 3))
	for id := range protocol.OperatorID(4) {
		f.retireOperator(id, true)
	}
	requireEqual(t, "members", fmt.Sprint(f.GetView().GetWitnessSet().Members), "[3]")
	f.requireSameStateAfterRestart(t)
}

func TestSelectionOfWitnessingFromEachVersion(t *testing.T) {
	for version := protocol.VersionFullCheck; version < protocol.Version6; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			cluster := ledgertest.NewCluster(5, 4, 3)
			cluster.Genesis.ProtocolVersion = version
			f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
			f.retireOperator(0, true)
			session := f.commitOpen("vault")
			before := f.GetView()
			requireEqual(t, "base size before the selection", before.GetWitnessBaseSize(), before.Size)

			index := f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version6})).Index
			set, _ := f.GetView().GetWitnessSetAt(index)
			requireEqual(t, "set of the selection", fmt.Sprint(*set), fmt.Sprint(*before.GetWitnessSet()))
			requireEqual(t, "witness count", len(set.Members), 4)
			f.requireRejection(t, f.newUnsignedIssue(session), state.ErrStale)
			f.CommitBody(&record.Abort{SessionID: session.ID})
			f.IssueKey("vault", group.Ed25519)
			f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version6}))
			requireEqual(t, "base size", f.GetView().GetWitnessBaseSize(), index)
			f.requireSameStateAfterRestart(t)
		})
	}
}

func TestSelectionOfWitnessingNeedsAnEligibleOperator(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.setAvailability(record.AvailabilityLost, 0, 1, 2, 3)
	selection := f.SignAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	f.requireRejection(t, selection, state.ErrNoCommittee)
	f.setAvailability(record.AvailabilityOnline, 2)
	f.CommitBody(selection)
}
