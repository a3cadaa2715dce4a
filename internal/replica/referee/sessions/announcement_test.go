package sessions_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestRunnerResendsResultsOnlyForTheLeadersAnnouncement(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	var runner signature.PublicKey
	resultCount := 0
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == c.Genesis.Operators[0].SigningKey
		if refereetest.HasType[*message.SessionResult](m) {
			m.IsDropped, runner, resultCount = true, m.From, resultCount+1
		}
	}
	for index := range 8 {
		c.StartCreate(c.Leader, "vault-"+strconv.Itoa(index))
	}
	c.WaitUntil("a follower sends a result", 5*time.Second, func() bool { return resultCount > 0 })
	c.Loop.Advance(20 * time.Millisecond)
	target := c.Replicas[protocol.FindParty(c.Genesis.Referees, runner)]
	for index, sender := range append(slices.Clone(c.Followers), c.Leader) {
		resultCount = 0
		target.HandleMessage(sender.GetIdentityKey(), &message.LeaderAnnouncement{Term: 1000 + uint64(index)})
		c.Loop.Advance(0)
		if (resultCount > 0) != (sender == c.Leader) {
			t.Errorf("announcement %d caused %d results, expected some only for the leader's", index, resultCount)
		}
	}
}
