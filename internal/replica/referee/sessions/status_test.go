package sessions_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

// findLatenessProblem returns the names in the status problem about late dealings, or "".
func findLatenessProblem(c *refereetest.Cluster) string {
	for _, problem := range c.Leader.GetStatus().Problems {
		if _, names, found := strings.Cut(problem.Description, "dealt too late, which causes disputes: "); found {
			return names
		}
	}
	return ""
}

func TestSessionsWithinTheirGracePeriodAreNeitherDisputedNorLate(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	c.Intercept = delayAnswers(c, answerDelays{dealing: 70 * time.Millisecond})
	var calls []*refereetest.Call
	for index := range 20 {
		calls = append(calls, c.StartCreate(c.Leader, fmt.Sprint(index)))
	}
	c.Loop.Advance(70 * time.Millisecond)
	c.RequireEqual("OpenSessionCount", c.Leader.GetStatus().OpenSessionCount, len(calls))
	c.RequireEqual("DisputedSessionCount", c.Leader.GetStatus().DisputedSessionCount, 0)
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, 5*time.Second))
	}
	if names := findLatenessProblem(c); names != "" {
		t.Fatalf("the status calls %s late, expected nobody", names)
	}
}

func TestStatusNamesOnlyAnOperatorThatIsOftenLate(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for range 4 {
		c.Intercept = delayAnswers(c, answerDelays{}, answerDelays{dealing: 100 * time.Millisecond})
		offerLoad(c, 1, 0)
		c.Intercept = nil
		offerLoad(c, 8, 0)
	}
	c.Intercept = delayAnswers(c, answerDelays{dealing: 100 * time.Millisecond})
	offerLoad(c, 3, time.Second)
	if names := findLatenessProblem(c); names != "operator-1" {
		t.Fatalf("the status calls %q late, expected only operator-1", names)
	}
}
