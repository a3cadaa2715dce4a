package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestBatchSizeFollowsTheSpeedOfTheLink(t *testing.T) {
	const keyCount = 240
	c := refereetest.StartCluster(t, refereetest.Options{})
	for range keyCount / 40 {
		c.CreateKeys(c.Leader, 40)
	}
	c.Loop.Advance(5 * time.Second)
	operator, replica := c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey()
	// readBacklog returns the size of each batch of a stream whose requests are roundTrip apart.
	readBacklog := func(streamID uint64, roundTrip time.Duration) (byteCounts []int) {
		var batch *message.CertifiedOutcomeBatch
		c.Intercept = func(m *refereetest.Message) {
			if sent, isBatch := m.Content.(*message.CertifiedOutcomeBatch); isBatch && sent.Request.StreamID == streamID {
				batch = sent
			}
		}
		request := message.OutcomeRequest{StreamID: streamID}
		for outcomeCount := 0; outcomeCount < keyCount; batch = nil {
			c.SendMessage(operator, replica, &message.CertifiedOutcomeRequest{OutcomeRequest: request})
			c.WaitUntil("a batch", time.Second, func() bool { return batch != nil })
			byteCounts, request.After = append(byteCounts, len(wire.Encode(batch))), batch.Through
			outcomeCount += len(batch.Claims)
			c.Loop.Advance(roundTrip)
		}
		return byteCounts
	}
	const maxSlowBytes = 48 << 10
	slow, fast := readBacklog(2, 5*time.Second), readBacklog(4, 0)
	if slices.Max(slow) > maxSlowBytes || fast[0] > maxSlowBytes || slices.Max(fast) <= maxSlowBytes {
		t.Fatalf("the batches have %v bytes on a slow link and %v on a fast one, expected only the later fast ones above %d",
			slow, fast, maxSlowBytes)
	}
}
