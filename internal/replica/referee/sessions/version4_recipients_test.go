package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestFollowerAbortsNoSessionWithAnAbsentMemberAtVersion4(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version4})
	absent, faulty := c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == absent || m.To == absent }
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "control"), 10*time.Second))
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == absent || m.To == absent
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment {
			members := assignment.Signed.Descriptor.Members
			update := &message.DisputeUpdate{Signed: assignment.Signed}
			update.Recipients.Add(protocol.FindIndex(members, c.Genesis.Operators[1].SigningKey))
			for _, dealer := range members {
				c.SendMessage(faulty, dealer.SigningKey, update)
			}
		}
	}
	c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(20 * time.Second)
	knownissue.Bug{Name: "known-19-recipient-limit"}.ExpectFailure(t, func() error {
		count := c.GetMetric(c.Leader, "referee_sessions_aborted_total")
		if count > 0 && c.Leader.GetView().Counters.Keys == 1 {
			return fmt.Errorf("%d sessions have aborted, and the vault has no key", count)
		}
		return nil
	})
}
