package sessions_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// oneDeadline is a grace period, a complaint window and the network delays of a session at a low load.
const oneDeadline = dkg.MinGracePeriod + dkg.MinComplaintWindow + 25*refereetest.NetworkDelay

// startCluster returns a cluster of seven operators with threshold 5 whose delay estimates have samples.
func startCluster(t *testing.T) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	offerLoad(c, 4, time.Second)
	return c
}

// offerLoad requests keyCount keys from the leader, interval apart. It returns the highest latency and the number of
// disputed keys.
func offerLoad(
	c *refereetest.Cluster, keyCount int, interval time.Duration,
) (maxLatency time.Duration, disputedCount int) {
	c.Helper()
	startTimes, finishedCount := make(map[*refereetest.Call]time.Duration), 0
	disputedBefore := c.Leader.GetView().Counters.DisputedSessions
	for index := range keyCount {
		c.Loop.Schedule(time.Duration(index)*interval, func() {
			startTimes[c.StartCreate(c.Leader, fmt.Sprint(c.Loop.Now(), "-", index))] = c.Loop.Now()
		})
	}
	c.WaitUntil("every request has its key", time.Duration(keyCount)*interval+time.Minute, func() bool {
		for call, startTime := range startTimes {
			if call.IsFinished {
				c.RequireSuccess(call.Err)
				maxLatency, finishedCount = max(maxLatency, c.Loop.Now()-startTime), finishedCount+1
				delete(startTimes, call)
			}
		}
		return finishedCount == keyCount
	})
	return maxLatency, int(c.Leader.GetView().Counters.DisputedSessions - disputedBefore)
}

func requireLatency(c *refereetest.Cluster, keyCount int, interval, limit time.Duration) (disputedCount int) {
	c.Helper()
	latency, disputedCount := offerLoad(c, keyCount, interval)
	c.Logf("highest latency %v, %d of %d keys disputed", latency, disputedCount, keyCount)
	if latency > limit {
		c.Fatalf("the highest latency is %v, expected at most %v", latency, limit)
	}
	return disputedCount
}

// answerDelays holds one operator's delay for each kind of answer.
type answerDelays struct {
	// headers applies to the acknowledgement of the headers, and acknowledgement to later ones.
	dealing, headers, acknowledgement, justification time.Duration
	// rejectsAll makes the operator accept no dealing.
	rejectsAll bool
}

const never = time.Hour

var silent = answerDelays{never, never, never, never, false}

func newUniformDelays(delay time.Duration) answerDelays {
	return answerDelays{delay, delay, delay, delay, false}
}

// delayAnswers returns an interceptor that applies each element of delays to the operator with the same index.
func delayAnswers(c *refereetest.Cluster, delays ...answerDelays) func(*refereetest.Message) {
	return func(m *refereetest.Message) {
		for index, operator := range delays {
			key := c.Genesis.Operators[index].SigningKey
			if update, isUpdate := m.Content.(*message.DisputeUpdate); isUpdate && m.To == key && operator.rejectsAll {
				update.Held = 0
			}
			if m.From != key {
				continue
			}
			switch answer := m.Content.(type) {
			case *message.DealResponse:
				m.Delay += operator.dealing
			case *message.AcknowledgementSubmission:
				if answer.Acknowledgement.Basis.Combined != 0 {
					m.Delay += operator.headers
				} else {
					m.Delay += operator.acknowledgement
				}
			case *message.DealingRejection:
				m.Delay += operator.acknowledgement
			case *message.JustificationSubmission:
				m.Delay += operator.justification
			}
		}
	}
}

func TestTwoFaultyMembersCostAtMostOneDeadline(t *testing.T) {
	const grace, window = dkg.MinGracePeriod - time.Millisecond, dkg.MinComplaintWindow - 10*time.Millisecond
	behaviors := map[string]answerDelays{
		"silent":                      silent,
		"withholds its justification": {justification: never, rejectsAll: true},
		"deals last, then is silent":  {grace, never, never, never, false},
		"uses both grace periods":     {grace, grace, window, never, true},
		"deals at the deadline":       {dealing: window, headers: never},
		"deals in the window":         {dealing: window / 3, headers: never, justification: never},
		"justifies at the deadline":   {headers: never, justification: window},
		"slow":                        newUniformDelays(700 * time.Millisecond),
	}
	names := slices.Sorted(maps.Keys(behaviors))
	for index, first := range names {
		t.Run(first, func(t *testing.T) {
			c := startCluster(t)
			for _, second := range names[index:] {
				t.Log("beside one that is:", second)
				c.Intercept = delayAnswers(c, behaviors[first], behaviors[second])
				requireLatency(c, 1, 0, oneDeadline)
				c.Intercept = nil
				offerLoad(c, 1, 0) // Keeps both operators responsive.
			}
		})
	}
}

func TestFloodCostsNoComplaintWindow(t *testing.T) {
	c := startCluster(t)
	c.Intercept = delayAnswers(c, answerDelays{rejectsAll: true}, answerDelays{rejectsAll: true})
	c.RequireEqual("the number of disputed keys", requireLatency(c, 2, time.Second, 25*refereetest.NetworkDelay), 2)
	c.RequireEqual("the number of open disputes", c.GetMetric(c.Leader, "referee_open_disputes"), 0)
}

// disconnectOperators tells the replicas that the first count operators have no link.
func disconnectOperators(c *refereetest.Cluster, count int) {
	for _, replica := range c.Replicas {
		for _, operator := range c.Genesis.Operators[:count] {
			replica.HandleDisconnect(operator.SigningKey)
		}
	}
}

func TestUnresponsiveOperatorsCostNoTimer(t *testing.T) {
	c := startCluster(t)
	c.Intercept = delayAnswers(c, silent, silent)
	disconnectOperators(c, 2)
	requireLatency(c, 10, time.Second, oneDeadline)
	requireLatency(c, 2, time.Second, 25*refereetest.NetworkDelay)
}

func TestSilentConnectedOperatorsCostAtMostOneDeadline(t *testing.T) {
	c := startCluster(t)
	c.Intercept = delayAnswers(c, silent, silent)
	requireLatency(c, 10, time.Second, oneDeadline)
	c.RequireEqual("the number of disputed keys", requireLatency(c, 2, time.Second, oneDeadline), 2)
	c.RequireEqual("the number of concurrent disputed keys", requireLatency(c, 3, 0, oneDeadline), 3)
}

func TestDisputeWithOneLateDealingEndsWithTheLastAcknowledgement(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := startCluster(t)
			c.Intercept = delayAnswers(c, answerDelays{dealing: delay})
			c.RequireEqual("the number of disputed keys", requireLatency(c, 1, 0, delay+50*time.Millisecond), 0)
			c.RequireEqual("the number of disputes", countDisputes(c), 1)
		})
	}
}

func countDisputes(c *refereetest.Cluster) (count int) {
	for _, replica := range c.Replicas {
		count += c.GetMetric(replica, "referee_disputes_total")
	}
	return count
}

func TestBusyClusterWithASlowMemberKeepsTheFullRate(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	c.Intercept = delayAnswers(c, newUniformDelays(700*time.Millisecond))
	requireLatency(c, 600, time.Second/150, 2500*time.Millisecond)
}

func TestRoundTripAndSilentMemberAreNoCongestion(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	delayLink := func(m *refereetest.Message) { m.Delay = 40 * time.Millisecond }
	c.Intercept = delayLink
	offerLoad(c, 75, time.Second/25)
	dropAnswers := delayAnswers(c, silent)
	c.Intercept = func(m *refereetest.Message) {
		delayLink(m)
		dropAnswers(m)
	}
	requireLatency(c, 150, time.Second/25, 750*time.Millisecond)
}

func TestThreeSitesCauseNoDispute(t *testing.T) {
	c := createAcrossThreeSites(t, true)
	c.RequireEqual("the number of sessions with bodies or justifications", countDisputes(c), 0)
}

// A proxy hides the round trips of the links.
func TestThreeSitesWithUnknownRoundTripsCauseNoDisputedKey(t *testing.T) {
	c := createAcrossThreeSites(t, false)
	knownissue.Bug{Name: "distant-members-cause-justifications"}.ExpectFailure(t, func() error {
		if count := countDisputes(c); count > 0 {
			return fmt.Errorf("%d sessions needed bodies or justifications, expected none", count)
		}
		return nil
	})
}

// createAcrossThreeSites requires 40 undisputed keys within a second each.
func createAcrossThreeSites(t *testing.T, areRoundTripsKnown bool) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	sites := make(map[signature.PublicKey]int)
	for index, party := range slices.Concat(c.Genesis.Coordinators, c.Genesis.Referees) {
		sites[party.Key] = index % 3
	}
	for index, operator := range c.Genesis.Operators {
		sites[operator.SigningKey] = index % 3
	}
	roundTrips := [3][3]int{{0, 70, 140}, {70, 0, 200}, {140, 200, 0}}
	getRoundTrip := func(from, to signature.PublicKey) time.Duration {
		return time.Duration(roundTrips[sites[from]][sites[to]]) * time.Millisecond
	}
	if areRoundTripsKnown {
		c.GetRoundTrip = getRoundTrip
	}
	c.Intercept = func(m *refereetest.Message) { m.Delay += getRoundTrip(m.From, m.To) / 2 }
	c.RequireEqual("the number of disputed keys", requireLatency(c, 40, time.Second, time.Second), 0)
	if count := c.GetMetric(c.Leader, "referee_runner_stalls_total"); count > 1 {
		t.Errorf("%d stalls, expected at most that of the first session", count)
	}
	return c
}

func TestEveryFollowerRunsDisputes(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = delayAnswers(c, silent)
	requireLatency(c, 10, 0, oneDeadline)
	c.RequireEqual("the number of disputes", countDisputes(c), 10)
	for _, follower := range c.Followers {
		if count := c.GetMetric(follower, "referee_disputes_total"); count < 2 || count > 3 {
			t.Errorf("a follower ran %d disputes, expected 2 or 3", count)
		}
	}
}

// Each follower is the runner of one session and the verifier of another.
func TestPausedMachineIsHedged(t *testing.T) {
	c := startCluster(t)
	dropAnswers := delayAnswers(c, silent)
	c.Intercept = dropAnswers
	offerLoad(c, 1, 0)
	paused := []signature.PublicKey{c.Genesis.Coordinators[0].Key, c.Followers[0].GetIdentityKey(),
		c.Genesis.Operators[0].SigningKey}
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.Contains(paused, m.From) || slices.Contains(paused, m.To)
	}
	requireLatency(c, 10, 0, 700*time.Millisecond)
	if c.GetMetric(c.Leader, "referee_runner_stalls_total") == 0 {
		t.Fatal("expected a stall of a runner")
	}
}

func TestNewLeaderWaitsForNoNodeThatFailedWithItsPredecessor(t *testing.T) {
	c := startCluster(t)
	paused := []signature.PublicKey{c.Leader.GetIdentityKey(), c.Genesis.Coordinators[0].Key,
		c.Genesis.Operators[0].SigningKey, c.Genesis.Operators[1].SigningKey}
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.Contains(paused, m.From) || slices.Contains(paused, m.To)
	}
	c.WaitUntil("another replica leads", time.Second, func() bool {
		return slices.ContainsFunc(c.Followers, (*referee.Node).IsLeading)
	})
	call := c.StartCreate(c.Followers[slices.IndexFunc(c.Followers, (*referee.Node).IsLeading)], "vault")
	c.RequireSuccess(c.WaitForCall(call, 250*time.Millisecond+oneDeadline))
}
