package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestOperatorFollowsARefusedLeaderAfterAValidBatch(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	operator, leader := c.Genesis.Operators[0].SigningKey, c.Leader.GetIdentityKey()
	isLeaderFaulty, invalidBatchCount, heartbeatCount := true, 0, 0
	c.Intercept = func(m *refereetest.Message) {
		if m.From != operator {
			return
		}
		if m.To == leader && refereetest.HasType[*message.Heartbeat](m) {
			heartbeatCount++
		}
		// The followers' batches lack a checkpoint too, until the stream has reached the leader.
		request, isRequest := m.Content.(*message.CertifiedOutcomeRequest)
		if isRequest && (invalidBatchCount == 0 || isLeaderFaulty && m.To == leader) {
			m.IsDropped = true
			c.SendMessage(m.To, operator, &message.CertifiedOutcomeBatch{Request: request.OutcomeRequest})
			if m.To == leader {
				invalidBatchCount++
			}
		}
	}
	c.WaitUntil("the leader sends an invalid batch", time.Minute, func() bool { return invalidBatchCount > 0 })
	corruptBatches := c.Intercept
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.HeartbeatRequest](m) // A refused replica also gets a response to this.
		corruptBatches(m)
	}
	c.Loop.Advance(time.Second)
	heartbeatCount = 0
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the heartbeat count while the leader's batches are invalid", heartbeatCount, 0)
	isLeaderFaulty = false
	c.WaitUntil("the leader receives a heartbeat", 20*time.Second, func() bool { return heartbeatCount > 0 })
	c.CreateKeys(c.Leader, 1)
}
