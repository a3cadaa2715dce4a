package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestKeyWithTooFewEpochSecretsIsReportedAndWaitsWithoutSessions(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 1, 1)
	name := c.Genesis.Operators[0].Name
	originalEpochs := slices.Clone(c.KeyFiles[name].Epochs)
	for id := range protocol.OperatorID(3) {
		c.KeyFiles[c.Genesis.Operators[id].Name].Epochs = nil
		c.RestartOperator(id)
	}
	c.Loop.Advance(2 * time.Minute)
	abortCount := int(c.Leader.GetView().Counters.AbortedSessions)
	if abortCount == 0 {
		t.Fatal("no reshare was aborted")
	}
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	c.Loop.Advance(2 * time.Minute)
	c.RequireEqual("the aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), abortCount)
	c.WaitUntil("status reports the key", 0, func() bool { return hasLeaderProblem(c, "can prove a share") })

	c.KeyFiles[name].Epochs = append(originalEpochs, c.KeyFiles[name].Epochs...)
	c.RestartOperator(0)
	c.WaitUntil("the key is reshared", time.Minute, func() bool { return c.GetKey(c.Leader, "0").Session.Generation > 0 })
}
