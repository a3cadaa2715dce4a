package simulation

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestRollbackBesideEmptiedStoresAnswersNothingAndLosesNoKey(t *testing.T) {
	s := newHonestSimulation(t)
	s.ending, s.isSimple, s.rollsBack, s.emptiesStores = endingDisaster, true, true, true
	if result := s.requirePromises(t); result.EmptiedRollbacks != 1 || result.LastResorts != 0 {
		t.Fatalf("result is %+v, expected one rollback beside emptied stores and no last resort", result)
	}
}

func TestDisksFromBeforeTheUpgradeAnswerNothingAndLoseNoKey(t *testing.T) {
	t.Parallel()
	s := newSimulationWithoutCheaters(Options{genesisVersion: protocol.Version5})
	s.ending, s.isSimple, s.rollsBack = endingDisaster, true, true
	if result := s.requirePromises(t); result.UpgradeRollbacks != 1 || result.LastResorts != 0 {
		t.Fatalf("result is %+v, expected one rollback to version 5 and no last resort", result)
	}
}
