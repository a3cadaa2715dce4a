package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestInvalidResultDelaysNoOtherResultOfItsBatch(t *testing.T) {
	const keyCount = 12
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.AddWorkersAtHighRate()
	c.MinSessionRate = 1000
	var results []*refereetest.Message
	c.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = refereetest.HasType[*message.SessionResult](m); m.IsDropped {
			results = append(results, m)
		}
	}
	for index := range keyCount {
		c.StartCreate(c.Leader, fmt.Sprint("vault-", index))
	}
	c.WaitUntil("all runners have sent their results", time.Second, func() bool { return len(results) >= keyCount })
	c.Intercept = nil
	forged := results[keyCount/2].Content.(*message.SessionResult)
	forged.Verifications[protocol.VerificationQuorum-1].Signature[40]++
	for _, m := range results {
		c.SendMessage(m.From, m.To, m.Content)
	}
	countKeys := func() int { return int(c.Leader.GetView().Counters.Keys) }
	c.WaitUntil("the batch is applied", time.Second, func() bool { return countKeys() > 0 })
	c.RequireEqual("the keys of the first batch", countKeys(), keyCount-1)
	c.WaitUntil("another runner has issued the last key", 5*time.Second, func() bool { return countKeys() == keyCount })
}
