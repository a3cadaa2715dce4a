package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestStatusNamesOperatorsWithWrongClocks(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for _, test := range []struct {
		fastCount int
		expected  string
		isReady   bool
	}{
		{1, "clock is wrong by more than a minute: operator-1", true},
		{2, "clocks are wrong by more than a minute: operator-1", false},
		{0, "by more than a minute", true},
	} {
		c.Intercept = func(m *refereetest.Message) {
			for _, operator := range c.Genesis.Operators[:test.fastCount] {
				if sample, isSample := m.Content.(*message.ClockSample); isSample && m.From == operator.SigningKey {
					m.Content = &message.ClockSample{Time: record.NewTimestamp(sample.Time.ToTime().Add(6 * time.Minute))}
				}
			}
		}
		c.Loop.Advance(35 * time.Second)
		if hasLeaderProblem(c, test.expected) != (test.fastCount > 0) {
			t.Fatalf("with %d fast clocks, the problems are %+v", test.fastCount, c.Leader.GetStatus().Problems)
		}
		requireReadiness(c, test.isReady)
	}
	c.CreateKeys(c.Leader, 1)
}
