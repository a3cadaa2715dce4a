package certification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// A stream with a pinned checkpoint also receives the last resort before its first batch.
func TestOperatorThatRunsTwiceGetsTheActionsOncePerStream(t *testing.T) {
	for pinnedSize, expectedCount := range map[uint64]int{0: 2, 1: 4} {
		t.Run(fmt.Sprint("pinnedSize=", pinnedSize), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.RestoreBackup(c.TakeBackup())
			c.AcceptLoss()
			c.Loop.Advance(3 * time.Second)
			operator, replica := c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey()
			var actionCount, batchCount int
			c.Intercept = func(m *refereetest.Message) {
				if m.From != replica || m.To != operator {
					return
				}
				if batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch); isBatch && batch.Request.StreamID <= 3 {
					batchCount++
				} else if refereetest.HasType[*message.CertifiedAction](m) {
					actionCount++
				}
			}
			const pollCount = 10
			for poll := range uint64(pollCount) {
				c.SendMessage(operator, replica, &message.CertifiedOutcomeRequest{
					OutcomeRequest: message.OutcomeRequest{StreamID: 1 + 2*(poll%2), PinnedSize: pinnedSize}})
				c.Loop.Advance(10 * time.Millisecond)
			}
			c.RequireEqual("the number of batches", batchCount, pollCount)
			c.RequireEqual("the number of actions", actionCount, expectedCount)
		})
	}
}
