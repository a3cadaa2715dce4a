package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestStatusNamesOperatorsThatReachNoCoordinator(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	requireProblem := func(text string, isExpected bool) {
		t.Helper()
		if hasLeaderProblem(c, text) != isExpected {
			t.Fatalf("the problems are %+v; expected %q: %t", c.Leader.GetStatus().Problems, text, isExpected)
		}
	}
	for index, expected := range []string{"1 operator reaches", "2 operators reach"} {
		for _, coordinator := range c.Genesis.Coordinators {
			c.Operators[index].HandleDisconnect(coordinator.Key)
		}
		c.Loop.Advance(15 * time.Second)
		requireProblem(expected+" no coordinator, and cannot sign: operator-1", true)
	}
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	c.Loop.Advance(15 * time.Second)
	requireProblem("2 operators reach no coordinator", true)

	for _, operator := range c.Operators[:2] {
		operator.HandleConnect(c.Genesis.Coordinators[0].Key)
	}
	c.Loop.Advance(time.Second)
	requireProblem("no coordinator", false)
}

func TestStatusNamesAPoolThatIsSplitBetweenTheCoordinators(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for _, isSplit := range []bool{false, true, false} {
		for index, operator := range c.Operators {
			for coordinatorIndex, coordinator := range c.Genesis.Coordinators {
				if isSplit && coordinatorIndex == index%2 || !isSplit && coordinatorIndex == 0 {
					operator.HandleConnect(coordinator.Key)
				} else {
					operator.HandleDisconnect(coordinator.Key)
				}
			}
		}
		c.Loop.Advance(15 * time.Second)
		if hasLeaderProblem(c, "every coordinator lacks links") != isSplit {
			t.Errorf("the problems are %+v with isSplit %t", c.Leader.GetStatus().Problems, isSplit)
		}
	}
}
