package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newFixtureOfVersion(version protocol.Version, cluster *protocoltest.Cluster) fixture {
	cluster.Genesis.ProtocolVersion = version
	return fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

func (f fixture) loseOperators(ids ...protocol.OperatorID) {
	for _, id := range ids {
		f.CommitBody(f.newObservedTransition(id, record.AvailabilityLost))
	}
}

func (f fixture) requireWitnessesAt(t *testing.T, index uint64, expected string) {
	t.Helper()
	set, _ := f.GetView().GetWitnessSetAt(index)
	requireEqual(t, fmt.Sprint("witnesses of index ", index), fmt.Sprint(slices.Sorted(slices.Values(set.Members))),
		expected)
}

func (f fixture) requireWitnesses(t *testing.T, expected string) {
	t.Helper()
	f.requireWitnessesAt(t, f.GetView().Size, expected)
}

func TestIneligibleOperatorsFillTheWitnessSetByRank(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version7, ledgertest.NewCluster(6, 4, 3))
	f.retireOperator(0, false)
	f.loseOperators(1)
	f.requireWitnesses(t, "[2 3 4 5]")
	f.loseOperators(2) // A retiring operator still runs.
	f.requireWitnesses(t, "[0 3 4 5]")
	f.loseOperators(3, 4, 5, 0) // Members stay.
	f.requireWitnesses(t, "[0 3 4 5]")
	f.retireOperator(3, true) // A lost operator may return.
	f.retireOperator(4, true)
	f.requireWitnesses(t, "[0 1 2 5]")
	f.retireOperator(5, true)
	f.requireWitnesses(t, "[0 1 2 5]")
	f.admitWitness("admitted")
	f.requireWitnesses(t, "[0 1 2 6]")
	f.requireSameStateAfterRestart(t)
}

func (f fixture) admitWitness(name string) {
	id := protocol.OperatorID(len(f.GetView().Registry.Operators))
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, name, name)}
	f.CommitBody(admit.ProveTicket(f.Genesis.ClusterID, f.VRFKey))
	f.CommitBody(&record.RegisterEpoch{Operator: id, Keys: protocol.NewKeyring(f.Genesis.ClusterID,
		protocoltest.NewKey(name), 1, protocol.Secret{byte(id)}).GetEpochKeys()})
}

func TestNoLossOrRetirementShrinksTheWitnessSetOrExceedsTheDomainLimit(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixtureOfVersion(protocol.Version7, newClusterInDomains(7, 5, 5, 3, 2, 1))
		for range 40 {
			operator := f.GetView().Registry.Operators[random.IntN(11)]
			switch {
			case operator.IsRemoved():
			case random.IntN(4) == 0:
				f.retireOperator(operator.ID, true)
			case operator.Availability == record.AvailabilityLost:
				f.CommitBody(f.newObservedTransition(operator.ID, record.AvailabilityOnline))
			default:
				f.loseOperators(operator.ID)
			}
			view, countByDomain := f.GetView(), make(map[string]int)
			requireEqual(t, "witness count", len(view.GetWitnessSet().Members), 7)
			for _, id := range view.GetWitnessSet().Members {
				domain := view.Registry.Operators[id].FailureDomain
				if countByDomain[domain]++; countByDomain[domain] > 2 {
					t.Fatalf("with seed %d, domain %s has over 2 witnesses", seed, domain)
				}
			}
		}
		f.requireSameStateAfterRestart(t)
	}
}

func TestSelectionOfVersion7ReplacesOnlySmallWitnessSets(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version6, ledgertest.NewCluster(5, 4, 3))
	f.loseOperators(0)
	fullIndex := f.GetView().Size
	f.loseOperators(1, 2, 3)
	smallIndex := f.GetView().Size
	f.CommitBody(f.newObservedTransition(0, record.AvailabilityOnline))
	f.requireWitnessesAt(t, smallIndex, "[4]")
	f.retireOperator(1, true)

	index := f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version7}).Index
	f.requireWitnessesAt(t, fullIndex, "[1 2 3 4]")
	for _, replacedIndex := range []uint64{fullIndex + 1, smallIndex, index, index + 1} {
		f.requireWitnessesAt(t, replacedIndex, "[0 2 3 4]")
	}
	requireEqual(t, "original members", fmt.Sprint(f.GetView().ListOriginalWitnessSets(smallIndex)[0].Members), "[4]")
	requireEqual(t, "base size", f.GetView().GetWitnessBaseSize(), 1)
	f.requireSameStateAfterRestart(t)
}

func TestSelectionOfVersion7KeepsFullWitnessSets(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version6, ledgertest.NewCluster(5, 4, 3))
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version7})
	requireEqual(t, "set count", len(listWitnessSets(f.GetView())), 1)
}

func TestLastResortFillsTheWitnessSetOfALostPool(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version6, ledgertest.NewCluster(4, 4, 3))
	f.loseOperators(0, 1, 2, 3)
	f.requireWitnesses(t, "[3]")
	recovery := ledgertest.NewRecovery(f.GetView(), 1, true)
	recovery.RetiredOperators = []string{f.Genesis.Operators[3].Name}
	f.requireWitnessesAt(t, f.CommitAction(recovery).Index, "[0 1 2 3]")
	f.requireSameStateAfterRestart(t)
}

func TestLastResortThatLeavesNoQuorumResumesNoTenantUntilTheSetIsFull(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version7, ledgertest.NewCluster(4, 4, 3))
	recovery := ledgertest.NewRecovery(f.GetView(), 1, true)
	recovery.RetiredOperators = []string{f.Genesis.Operators[0].Name, f.Genesis.Operators[1].Name}
	f.requireWitnessesAt(t, f.CommitAction(recovery).Index, "[2 3]")
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	for _, name := range []string{"first", "second"} {
		f.requireRejection(t, ledgertest.NewResumption(f.GetView(), f.Genesis.Tenants[0].Name), state.ErrNoCommittee)
		f.admitWitness(name)
	}
	f.requireWitnesses(t, "[2 3 4 5]")
	f.CommitBody(ledgertest.NewResumption(f.GetView(), f.Genesis.Tenants[0].Name))
}

func TestRetirementLeavesAQuorumOfWitnessesThatAreNotLost(t *testing.T) {
	f := newFixtureOfVersion(protocol.Version7, ledgertest.NewCluster(6, 4, 3))
	f.loseOperators(0, 1, 2)
	retirement := &record.Retire{Operator: f.Genesis.Operators[3].Name}
	f.requireRejection(t, f.SignAction(retirement), state.ErrNoCommittee)
	f.retireOperator(0, false)
	f.admitWitness("admitted")
	f.CommitAction(retirement)
}
