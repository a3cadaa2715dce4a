package simulation

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestAvailabilityIsReadFromTheRecordsBeforeAnIndex(t *testing.T) {
	s := newHonestSimulation(t)
	var offlineIndex uint64
	s.clock.Schedule(4*time.Second, func() { s.restartNode(s.operators[0], 8*time.Second) })
	s.clock.Schedule(11*time.Second, func() {
		offlineIndex = s.findLeader().process.getView().Registry.FindOperatorByKey(s.operators[0].key).AvailabilityIndex
	})
	s.clock.Schedule(20*time.Second, func() {
		view := s.findLeader().process.getView()
		operator := view.Registry.FindOperatorByKey(s.operators[0].key)
		if offlineIndex == 0 || operator.AvailabilityIndex <= offlineIndex {
			t.Errorf("the operator left at index %d and returned at %d", offlineIndex, operator.AvailabilityIndex)
		}
		for index := range view.Size {
			isOffline := index > offlineIndex && index <= operator.AvailabilityIndex
			if actual := readAvailabilityAt(view, operator, index); (actual == record.AvailabilityOffline) != isOffline {
				t.Errorf("the availability at index %d is %s, expected offline: %t", index, actual, isOffline)
			}
		}
	})
	s.requirePromises(t)
}
