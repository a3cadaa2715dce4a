package erasure_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// takeBackupWithoutLinks drops all messages between the leader and blocked from then on.
func takeBackupWithoutLinks(c *refereetest.Cluster, blocked ...signature.PublicKey) {
	leader := c.Leader.GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == leader && slices.Contains(blocked, m.From) ||
			m.From == leader && slices.Contains(blocked, m.To)
	}
	c.TakeBackup()
	c.Loop.Advance(2 * time.Minute)
}

func TestOperatorErasesWithoutALinkToTheLeader(t *testing.T) {
	c, _ := startRotatedCluster(t, nil)
	takeBackupWithoutLinks(c, c.Genesis.Operators[0].SigningKey)
	c.RequireEqual("the epochs in the key file", len(c.KeyFiles[c.Genesis.Operators[0].Name].Epochs), 1)
	requireErasure(c)
}

func TestKnownIssueErasureNeedsLinksToTheLeader(t *testing.T) {
	c, _ := startRotatedCluster(t, nil)
	takeBackupWithoutLinks(c, c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey())
	knownissue.Bug{Name: "erasure-needs-links-to-the-leader"}.ExpectFailure(t, func() error {
		if epochCount := len(c.KeyFiles[c.Genesis.Operators[0].Name].Epochs); epochCount != 1 {
			return fmt.Errorf("the key file holds %d epochs, expected 1", epochCount)
		}
		return nil
	})
	requireErasure(c)
}
