package referee_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestStatusNamesAMissingLinkBetweenFollowers(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	first, second := c.Followers[0], c.Followers[1]
	requireLinkProblem := func(delay time.Duration, expected string) {
		t.Helper()
		c.Loop.Advance(delay)
		var descriptions []string
		for _, problem := range c.Leader.GetStatus().Problems {
			if strings.Contains(problem.Description, "has no link to") {
				descriptions = append(descriptions, problem.Description)
			}
		}
		if actual := strings.Join(descriptions, "; "); actual != expected {
			t.Fatalf("the leader reports %q, expected %q", actual, expected)
		}
	}
	first.HandleDisconnect(second.GetIdentityKey())
	requireLinkProblem(10*time.Second, "")
	second.HandleDisconnect(first.GetIdentityKey())
	requireLinkProblem(2*time.Second, "")
	requireLinkProblem(8*time.Second, first.GetStatus().Name+" has no link to "+second.GetStatus().Name)
	first.HandleConnect(second.GetIdentityKey())
	second.HandleConnect(first.GetIdentityKey())
	requireLinkProblem(100*time.Millisecond, "")
}
