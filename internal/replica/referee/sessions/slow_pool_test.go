package sessions_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// One member is silent, and the others suddenly need nearly 2 s or 3 s for each answer.
func TestPoolThatBecomesSlowAbortsNoDispute(t *testing.T) {
	for _, delay := range []time.Duration{1900 * time.Millisecond, 2900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t)
			dropAnswers := delayAnswers(c, silent)
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				switch m.Content.(type) {
				case *message.DealResponse, *message.AcknowledgementSubmission,
					*message.JustificationSubmission:
					m.Delay += delay
				}
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
			c.RequireEqual("the number of disputed keys", int(c.Leader.GetView().Counters.DisputedSessions), 1)
			c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
		})
	}
}

// One member is silent. The others acknowledge at once, but each justification waits for two syncs.
func TestSlowSyncsDelayDisputedKeys(t *testing.T) {
	for syncDuration, maxAbortCount := range map[time.Duration]int{2 * time.Second: 0, 4 * time.Second: 0,
		8 * time.Second: 1} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			c := startCluster(t)
			dropAnswers := delayAnswers(c, silent)
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				if refereetest.HasType[*message.JustificationSubmission](m) {
					m.Delay += 2 * syncDuration
				}
			}
			for _, vaultID := range []string{"first", "second"} {
				startTime := c.Loop.Now()
				c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 3*time.Minute))
				if elapsed := c.Loop.Now() - startTime; elapsed < 2*syncDuration ||
					maxAbortCount == 0 && elapsed > 2*syncDuration+3*time.Second {
					t.Fatalf("the create took %v, expected two syncs of %v", elapsed, syncDuration)
				}
			}
			c.RequireEqual("the number of disputed keys", int(c.Leader.GetView().Counters.DisputedSessions), 2)
			if count := c.GetMetric(c.Leader, "referee_sessions_aborted_total"); count > maxAbortCount {
				t.Fatalf("the number of aborts is %d, expected at most %d", count, maxAbortCount)
			}
		})
	}
}

func TestAbortNamesDealersWithoutJustification(t *testing.T) {
	c := startCluster(t)
	dropAnswers := delayAnswers(c, silent)
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		m.IsDropped = m.IsDropped || refereetest.HasType[*message.JustificationSubmission](m)
	}
	err := c.WaitForCall(c.StartCreate(c.Leader, "vault"), 30*time.Minute)
	expected := fmt.Sprintf("%d operators did not respond", c.Genesis.CommitteeSize)
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
	c.Intercept = dropAnswers
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
}
