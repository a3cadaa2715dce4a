package sessions_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Signed pads have no limit of recipients, so this test delivers none.
func TestKeysAreIssuedAlthoughAnAssignedFollowerUsesUpRecipients(t *testing.T) {
	if issueBesideFaultyFollower(t, false) == 0 {
		t.Fatal("the follower has aborted no session")
	}
}

func TestKeysAreIssuedAlthoughAnAssignedFollowerUsesUpPads(t *testing.T) {
	issueBesideFaultyFollower(t, true)
}

// issueBesideFaultyFollower requires 16 keys while one member is silent. In each session that it is assigned, a
// follower asks for justifications for two others.
func issueBesideFaultyFollower(t *testing.T, hasPads bool) (abortedCount int) {
	c := startCluster(t)
	dropAnswers, faulty := delayAnswers(c, silent), c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		m.IsDropped = m.IsDropped || !hasPads && refereetest.HasType[*message.PadDelivery](m)
		assignment, isAssignment := m.Content.(*message.Assignment)
		if !isAssignment || m.To != faulty {
			return
		}
		m.IsDropped = true
		members := assignment.Signed.Descriptor.Members
		update := &message.DisputeUpdate{Signed: assignment.Signed, Approval: assignment.Approval}
		for _, operator := range c.Genesis.Operators[1:3] {
			update.Recipients.Add(protocol.FindIndex(members, operator.SigningKey))
		}
		for _, dealer := range members {
			c.SendMessage(faulty, dealer.SigningKey, update)
		}
	}
	var calls []*refereetest.Call
	for index := range 16 {
		calls = append(calls, c.StartCreate(c.Leader, strconv.Itoa(index)))
	}
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, time.Minute))
	}
	return c.GetMetric(c.Leader, "referee_sessions_aborted_total")
}
