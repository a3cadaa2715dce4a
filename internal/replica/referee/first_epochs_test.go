package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The genesis operators that startWithUnregisteredOperators does not start.
const newcomerID, colluderID = 5, 6

func startWithUnregisteredOperators(t *testing.T) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 7, StoppedOperatorCount: 2})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "old"), 10*time.Second))
	return c
}

// sendRegistration sends a valid registration. Its public keys depend only on epoch.
func sendRegistration(c *refereetest.Cluster, operatorID int, epoch uint32, replicas ...*referee.Node) {
	signingKey := protocoltest.NewKey(c.Genesis.Operators[operatorID].Name)
	keys := protocol.NewKeyring(c.Genesis.ClusterID, signingKey, epoch, protocol.EpochSecret{byte(epoch)}).GetEpochKeys()
	for _, replica := range replicas {
		c.SendMessage(signingKey.GetPublicKey(), replica.GetIdentityKey(), &message.EpochRegistration{Keys: keys})
	}
}

// repeatEverySecond calls action now, and for the rest of the test.
func repeatEverySecond(c *refereetest.Cluster, action func()) {
	action()
	c.Loop.Schedule(time.Second, func() { repeatEverySecond(c, action) })
}

func countEpochs(c *refereetest.Cluster, operatorID int) int {
	return len(c.Leader.GetView().Registry.Operators[operatorID].Epochs)
}

// requireUnrefusedDraws requires a create and a reshare whose first draws succeed.
func requireUnrefusedDraws(c *refereetest.Cluster) {
	c.Helper()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "new"), 20*time.Second))
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "old", 0), 20*time.Second))
	for _, vaultID := range []string{"old", "new"} {
		c.RequireEqual("the attempt of vault "+vaultID, int(c.GetKey(c.Leader, vaultID).Session.Attempt), 0)
	}
}

func TestFirstEpochThatBecomesADuplicateBlocksNoDraw(t *testing.T) {
	c := startWithUnregisteredOperators(t)
	repeatEverySecond(c, func() { sendRegistration(c, newcomerID, 1, c.Followers...) })
	c.Loop.Advance(350 * time.Millisecond)
	sendRegistration(c, colluderID, 1, c.Leader)
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the colluder's epoch count", countEpochs(c, colluderID), 1)
	c.RequireEqual("the newcomer's epoch count", countEpochs(c, newcomerID), 0)
	requireUnrefusedDraws(c)
}

func TestTwoFirstEpochsWithTheSameKeysBlockNoDraw(t *testing.T) {
	c := startWithUnregisteredOperators(t)
	repeatEverySecond(c, func() {
		sendRegistration(c, newcomerID, 1, c.Followers...)
		sendRegistration(c, colluderID, 1, c.Followers...)
	})
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the total epoch count", countEpochs(c, newcomerID)+countEpochs(c, colluderID), 1)
	requireUnrefusedDraws(c)
}

// The newcomer always has a valid registration at the followers. The colluder registers its keys just before each
// forwarded copy reaches the leader.
func TestFirstEpochThatKeepsChangingBlocksNoDraw(t *testing.T) {
	c, epoch := startWithUnregisteredOperators(t), uint32(0)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.ReturnReport](m) {
			m.Delay = 1100 * time.Millisecond
		}
	}
	repeatEverySecond(c, func() {
		if epoch > 0 {
			sendRegistration(c, colluderID, epoch, c.Leader)
		}
		epoch++
		sendRegistration(c, newcomerID, epoch, c.Followers...)
	})
	c.Loop.Advance(10500 * time.Millisecond)
	colluder := c.Leader.GetView().Registry.Operators[colluderID]
	c.RequireEqual("the colluder's epoch", int(colluder.GetCurrentEpoch().Keys.Epoch), 10)
	c.RequireEqual("the newcomer's epoch count", countEpochs(c, newcomerID), 0)
	requireUnrefusedDraws(c)
}

func TestInvalidRegistrationDisplacesNoForwardedOne(t *testing.T) {
	c := startWithUnregisteredOperators(t)
	invalidCount := 0
	c.Intercept = func(m *refereetest.Message) {
		if report, isReport := m.Content.(*message.ReturnReport); isReport && len(report.Registrations) > 0 {
			m.IsDropped = true
			invalid := report.Registrations[0].Keys
			invalid.Epoch++
			invalidCount++
			c.Loop.Schedule(0, func() { // Both arrive before the leader has verified the first.
				c.Leader.HandleMessage(c.Genesis.Operators[newcomerID].SigningKey, &message.EpochRegistration{Keys: invalid})
				c.Leader.HandleMessage(m.From, report)
			})
		}
	}
	repeatEverySecond(c, func() { sendRegistration(c, newcomerID, 1, c.Followers[0]) })
	c.WaitUntil("the newcomer is registered", 5*time.Second, func() bool { return countEpochs(c, newcomerID) == 1 })
	c.RequireEqual("invalidCount", invalidCount, 1)
}

// The follower refuses every draw, and its report alone does not return the operator.
func TestOperatorThatAnswersOneFollowerStallsNoKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 6})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "old"), 10*time.Second))
	operatorKey, stoppedKey, isStopped := c.Genesis.Operators[0].SigningKey, c.Followers[1].GetIdentityKey(), false
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == operatorKey && m.To != c.Followers[0].GetIdentityKey() ||
			isStopped && (m.From == stoppedKey || m.To == stoppedKey)
	}
	c.Loop.Advance(20 * time.Second)
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), 5)
	requireUnrefusedDraws(c)

	isStopped = true // A reshare now needs the refusing follower.
	c.Leader.HandleDisconnect(stoppedKey)
	for generation := range uint32(8) {
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "new", generation), time.Minute))
		c.Loop.Advance(3 * time.Second)
	}
}
