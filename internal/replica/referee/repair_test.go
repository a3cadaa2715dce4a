package referee_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func hasLeaderProblem(c *refereetest.Cluster, text string) bool {
	return slices.ContainsFunc(c.Leader.GetStatus().Problems, func(problem status.Problem) bool {
		return strings.Contains(problem.Description, text)
	})
}

func getAvailability(c *refereetest.Cluster, id protocol.OperatorID) record.Availability {
	return c.Leader.GetView().Registry.Operators[id].Availability
}

// createGenerations issues generationCount generations of the vaults "0", "1" and so on.
func createGenerations(c *refereetest.Cluster, keyCount int, generationCount uint32) {
	for index := range keyCount {
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(index)), 5*time.Second))
		for generation := range generationCount - 1 {
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, fmt.Sprint(index), generation), 5*time.Second))
		}
	}
}

// failProofs empties the possession proofs of the members for which isFailing holds.
func failProofs(c *refereetest.Cluster, isFailing func(*state.Session, record.EpochID) bool) {
	sessionIDByNonce := make(map[string]protocol.SessionID)
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.PossessionChallenge:
			sessionIDByNonce[string(content.Nonce[:])] = content.SessionID
		case *message.PossessionProof:
			view := c.Leader.GetView()
			if session, err := view.FindSession(sessionIDByNonce[string(content.Nonce[:])]); err == nil && isFailing(session,
				session.Members[state.FindMember(session.Members, view.Registry.FindOperatorByKey(m.From).ID)-1]) {
				m.Content = &message.PossessionProof{Nonce: content.Nonce}
			}
		}
	}
}

func startRepairCluster(t *testing.T, operatorCount int) *refereetest.Cluster {
	return refereetest.StartCluster(t, refereetest.Options{OperatorCount: operatorCount, CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{SampleInterval: time.Second, LostAfter: 20 * time.Second, RepairRate: 2}})
}

func TestPossessionFailuresOnOneKeyKeepItsMembersAndAreLimited(t *testing.T) {
	c := startRepairCluster(t, 12)
	createGenerations(c, 1, 1)
	members := c.GetKey(c.Leader, "0").Session.Members
	failProofs(c, func(_ *state.Session, member record.EpochID) bool { return slices.Contains(members[:2], member) })
	c.Loop.Advance(30 * time.Second)
	current := c.GetKey(c.Leader, "0").Session
	if !slices.Equal(current.Members, members) || getAvailability(c, members[0].Operator) != record.AvailabilityOnline {
		t.Fatalf("the committee is %v, expected %v with every member online", current.Members, members)
	}
	c.RequireEqual("the generation after three reshares and an urgent one", int(current.Generation), 4)
	c.WaitUntil("status reports the key", 0, func() bool { return hasLeaderProblem(c, "possession checks of 1 key:") })
}

func TestKeysThatNobodyCanProveBlameNobody(t *testing.T) {
	c := startRepairCluster(t, 8)
	createGenerations(c, 5, 1)
	size := c.Leader.GetView().Size
	failProofs(c, func(session *state.Session, _ record.EpochID) bool { return session.OpenIndex < size })
	c.Loop.Advance(20 * time.Second)
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), 8)
	c.WaitUntil("status reports the keys", 0, func() bool { return hasLeaderProblem(c, "can prove a share") })
	c.CreateKeys(c.Leader, 1)
}

func TestHoldersWithoutAnEpochSecretAreReportedAndRepaired(t *testing.T) {
	for _, operatorCount := range []int{7, 9} {
		t.Run(fmt.Sprint(operatorCount, " operators"), func(t *testing.T) {
			const keyCount = 6
			c := startRepairCluster(t, operatorCount)
			createGenerations(c, keyCount, 4)
			isMissing := func(member record.EpochID) bool { return member.Operator < 2 && member.Epoch == 1 }
			failProofs(c, func(_ *state.Session, member record.EpochID) bool { return isMissing(member) })
			for _, restored := range c.Operators[:2] {
				protocoltest.Require(restored.RotateEpoch())
			}
			c.WaitUntil("status names the holders", 5*time.Second, func() bool {
				return hasLeaderProblem(c, "operator-1, operator-2 failed the possession checks")
			})
			c.Loop.Advance(20 * time.Second)
			for index := range keyCount {
				if holders := slices.DeleteFunc(c.GetKey(c.Leader, fmt.Sprint(index)).Session.Members,
					isMissing); len(holders) < 6 {
					t.Fatalf("key %d has %d shares, expected the margin of 6", index, len(holders))
				}
			}
		})
	}
}

func TestOperatorIsLostOnlyIfThreeReplicasSeeItFailOnManyKeys(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 3, 4)
	failProofs(c, func(_ *state.Session, member record.EpochID) bool { return member.Operator == 0 })
	failForAll, leaderKey := c.Intercept, c.Genesis.Referees[slices.Index(c.Replicas, c.Leader)].Key
	c.Intercept = func(m *refereetest.Message) {
		if m.From == leaderKey || m.To == leaderKey {
			failForAll(m)
		}
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("onlineCount by the leader's checks alone", c.GetMetric(c.Leader, "ledger_online_operators"), 7)
	c.Intercept = failForAll
	c.WaitUntil("the operator is lost", 5*time.Second, func() bool {
		return getAvailability(c, 0) == record.AvailabilityLost
	})
	c.Intercept = nil
	c.WaitUntil("the operator is online", 5*time.Second, func() bool {
		return getAvailability(c, 0) == record.AvailabilityOnline
	})
}

func TestOperatorIsOfflineOnlyIfThreeReplicasObserveIt(t *testing.T) {
	c := startRepairCluster(t, 7)
	operatorKey := c.Genesis.Operators[0].SigningKey
	leaderIndex := slices.Index(c.Replicas, c.Leader)
	followers := slices.Delete(slices.Clone(c.Genesis.Referees), leaderIndex, leaderIndex+1)
	reached := followers[2:3]
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = protocol.ContainsParty(followers[:2], m.From) || protocol.ContainsParty(followers[:2], m.To) ||
			m.From == operatorKey && !protocol.ContainsParty(reached, m.To)
	}
	c.Loop.Advance(25 * time.Second)
	c.RequireEqual("onlineCount with two observations", c.GetMetric(c.Leader, "ledger_online_operators"), 7)
	reached = nil
	c.WaitUntil("the operator is offline", time.Second, func() bool {
		return getAvailability(c, 0) == record.AvailabilityOffline
	})
	c.WaitUntil("the operator is lost", 21*time.Second, func() bool {
		return getAvailability(c, 0) == record.AvailabilityLost
	})
}

func TestWallClockJumpMarksNobodyLost(t *testing.T) {
	c := startRepairCluster(t, 7)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey }
	c.Loop.Advance(3 * time.Second)
	c.WallClockOffset = 25 * time.Hour
	c.Loop.Advance(3 * time.Second)
	if availability := getAvailability(c, 0); availability != record.AvailabilityOffline {
		t.Fatalf("the operator is %s, expected offline", availability)
	}
}

func TestRetirementMovesEveryKeyAndReportsProgress(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5, Settings: machine.Settings{RepairRate: 1}})
	createGenerations(c, 10, 1)
	totalCount := int(c.Leader.GetView().Registry.Operators[0].CountKeys())
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: "operator-1"}))
	c.WaitUntil("a key has moved", 5*time.Second, func() bool { return c.Leader.GetView().Counters.Reshares > 0 })
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	const metric = "referee_keys_below_margin"
	c.WaitUntil("the new leader has counted the keys", 5*time.Second, func() bool {
		return slices.ContainsFunc(c.Leader.ListMetrics(), func(sample machine.Sample) bool { return sample.Name == metric })
	})
	counts := make(map[int64]bool)
	var lastRepair status.Repair
	c.WaitUntil("the operator is retired", 30*time.Second, func() bool {
		c.Loop.Advance(70 * time.Millisecond)
		operator := c.Leader.GetView().Registry.Operators[0]
		c.RequireEqual(metric, c.GetMetric(c.Leader, metric), int(operator.CountKeys()))
		counts[operator.CountKeys()] = true
		if repairs := c.Leader.GetStatus().Repairs; operator.CountKeys() > 0 {
			c.RequireEqual("the total of the retirement", int(repairs[0].TotalCount), totalCount)
			c.RequireEqual("its remaining keys", int(repairs[0].RemainingCount), int(operator.CountKeys()))
			c.RequireEqual("the remaining keys below the margin", int(repairs[1].RemainingCount), int(operator.CountKeys()))
			lastRepair = repairs[0]
		} else {
			c.RequireEqual("the count of repairs", len(repairs), 0)
		}
		return operator.Status == state.StatusRetired
	})
	if len(counts) < 3 || !counts[0] {
		t.Fatalf("the operator's key counts were %v, expected several that end with 0", counts)
	}
	if delay := c.ReadWallClock().Sub(lastRepair.ExpectedEndTime); lastRepair.Operator != "operator-1" ||
		lastRepair.KeysPerSecond < 0.5 || lastRepair.KeysPerSecond > 1.5 || delay.Abs() > 2*time.Second {
		t.Fatalf("the last progress was %+v, %v from the end; expected that of operator-1 at repair.rate", lastRepair, delay)
	}
}

func TestStatusCountsKeysWithTooFewOnlineHolders(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 2, 1)
	c.Intercept = func(m *refereetest.Message) {
		operator := c.Leader.GetView().Registry.FindOperatorByKey(m.From)
		m.IsDropped = operator != nil && operator.ID < 3
	}
	c.WaitUntil("status reports the keys", 3*time.Second, func() bool {
		return hasLeaderProblem(c, "2 keys have fewer than 5 holders online")
	})
	c.Intercept = nil
	c.Loop.Advance(time.Second)
	c.RequireEqual("the unavailable keys after the return", c.GetMetric(c.Leader, "referee_keys_unavailable"), 0)
}

func TestRedrawDuringAnOpenReshareStillChangesTheCommittee(t *testing.T) {
	c := startRepairCluster(t, 12)
	createGenerations(c, 1, 1)
	before, tenant := c.GetKey(c.Leader, "0"), c.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: before.Record.PublicKey, TenantKey: tenant.Key}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(c.Genesis.ClusterID))
	c.StartReshare(c.Leader, "0", 0)
	c.WaitUntil("the reshare is open", time.Second, func() bool { return c.Leader.GetView().Counters.OpenSessions == 1 })
	for range 2 { // The repetition has no effect.
		isFinished := false
		c.Leader.RedrawKey(request, func(err error) { c.RequireSuccess(err); isFinished = true })
		c.WaitUntil("the redraw finishes", 5*time.Second, func() bool { return isFinished })
		if after := c.GetKey(c.Leader, "0").Session; after.Generation != 2 ||
			slices.Equal(after.Members, before.Session.Members) {
			t.Fatalf("generation %d has members %v, expected generation 2 with new ones", after.Generation, after.Members)
		}
	}
}
