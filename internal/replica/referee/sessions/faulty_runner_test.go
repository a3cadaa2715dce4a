package sessions_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// One member is silent. In each dispute that it is assigned, a follower asks for justifications for two others.
func TestKeysAreIssuedAlthoughAnAssignedFollowerUsesUpRecipients(t *testing.T) {
	c := startCluster(t)
	dropAnswers, faulty := delayAnswers(c, silent), c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		if refereetest.HasType[*message.PadDelivery](m) { // Signed pads have no limit of recipients.
			m.IsDropped = true
		}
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
	if c.GetMetric(c.Leader, "referee_sessions_aborted_total") == 0 {
		t.Fatal("the follower has aborted no session")
	}
}
