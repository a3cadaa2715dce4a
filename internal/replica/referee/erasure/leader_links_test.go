package erasure_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"slices"
)

func TestKnownIssueErasureNeedsLinksToTheLeader(t *testing.T) {
	for name, listBlocked := range map[string]func(*refereetest.Cluster) []signature.PublicKey{
		"an operator": func(c *refereetest.Cluster) []signature.PublicKey {
			return []signature.PublicKey{c.Genesis.Operators[0].SigningKey}
		},
		"two followers": func(c *refereetest.Cluster) []signature.PublicKey {
			return []signature.PublicKey{c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startRotatedCluster(t, nil)
			leader, blocked := c.Leader.GetIdentityKey(), listBlocked(c)
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.To == leader && slices.Contains(blocked, m.From) ||
					m.From == leader && slices.Contains(blocked, m.To)
			}
			c.TakeBackup()
			c.Loop.Advance(2 * time.Minute)
			knownissue.Bug{Name: "erasure-needs-links-to-the-leader"}.ExpectFailure(t, func() error {
				if epochCount := len(c.KeyFiles[c.Genesis.Operators[0].Name].Epochs); epochCount != 1 {
					return fmt.Errorf("the key file holds %d epochs, expected 1", epochCount)
				}
				return nil
			})
			requireErasure(c)
		})
	}
}
