package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestJointRetirementResharesAKeyOnce(t *testing.T) {
	for name, interrupt := range map[string]func(*refereetest.Cluster){
		"one leader": func(*refereetest.Cluster) {},
		"change of leader": func(c *refereetest.Cluster) {
			c.RestartReplica(c.Leader)
			c.WaitForLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 14, CommitteeSize: 7, Threshold: 5})
			createGenerations(c, 1, 1)
			members := c.GetKey(c.Leader, "0").Session.Members
			var names []string
			for _, member := range members {
				names = append(names, c.Genesis.Operators[member.Operator].Name)
			}
			c.RequireSuccess(c.SubmitAction(record.NewRetirement(names, false)))
			interrupt(c)
			c.WaitUntil("every member is retired", time.Minute, func() bool {
				return !slices.ContainsFunc(members, func(member record.EpochID) bool {
					return !c.Leader.GetView().Registry.Operators[member.Operator].IsRemoved()
				})
			})
			c.RequireEqual("the generation", int(c.GetKey(c.Leader, "0").Session.Generation), 1)
		})
	}
}
