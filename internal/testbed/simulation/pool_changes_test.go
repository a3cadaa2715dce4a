package simulation

import "testing"

func TestPoolChangesKeepPromises(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]poolChange{"outage": (*simulation).runPoolOutage,
		"growth": (*simulation).growPool, "replacement": (*simulation).replaceSetBesideStaleReplicas} {
		t.Run(name, func(t *testing.T) {
			s := newHonestSimulation(t)
			s.changePool = change
			if result := s.requirePromises(t); result.PoolChanges != 1 {
				t.Errorf("the run has %d changes of the pool, expected 1", result.PoolChanges)
			}
		})
	}
}
