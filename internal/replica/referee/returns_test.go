package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// startWithReturnedOperator returns a cluster whose ledger shows operator 0 offline. All replicas but the leader hear
// it again.
func startWithReturnedOperator(t *testing.T, isDropped func(*refereetest.Message) bool) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	operatorKey := c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == operatorKey || isDropped(m) }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].IsUnavailable()
	})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == operatorKey && m.To == c.Leader.GetIdentityKey() || isDropped(m)
	}
	c.Loop.Advance(4 * time.Second)
	return c
}

func TestLeaderRecordsAReturnThatOnlyFollowersHear(t *testing.T) {
	c := startWithReturnedOperator(t, func(*refereetest.Message) bool { return false })
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), 5)
	c.CreateKeys(c.Leader, 3)
}

func TestDrawThatOmitsAReturnYieldsNoKey(t *testing.T) {
	ignoresReports := true
	c := startWithReturnedOperator(t, func(m *refereetest.Message) bool {
		return ignoresReports && refereetest.HasType[*message.ReturnReport](m)
	})
	requireNoKeyUntilReported(c, &ignoresReports)
}

func TestRestartedFollowerRefusesADrawThatOmitsAReturn(t *testing.T) {
	ignoresReports := true
	c := startWithReturnedOperator(t, func(m *refereetest.Message) bool {
		return ignoresReports && refereetest.HasType[*message.ReturnReport](m)
	})
	c.RestartReplica(c.Followers[0]).HandleConnect(c.Genesis.Operators[0].SigningKey)
	requireNoKeyUntilReported(c, &ignoresReports)
}

func TestRestartedFollowerSignsWhileAnOperatorStaysOffline(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	restarted := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey ||
			m.From != restarted && refereetest.HasType[*message.KeyVerification](m)
	}
	c.Loop.Advance(5 * time.Second)
	c.RestartReplica(c.Followers[0])
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
	c.RequireEqual("the attempt", int(c.GetKey(c.Leader, "vault").Session.Attempt), 0)
}

func TestDrawThatOmitsAFirstEpochYieldsNoKey(t *testing.T) {
	c, ignoresReports := refereetest.StartCluster(t, refereetest.Options{}), true
	admission := ledgertest.NewAdmission(c.Genesis, "admitted", "other")
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Leader.GetIdentityKey() && m.To == admission.SigningKey &&
			refereetest.HasType[*message.Registration](m) ||
			m.To == c.Leader.GetIdentityKey() && refereetest.HasType[*message.EpochRegistration](m) ||
			ignoresReports && refereetest.HasType[*message.ReturnReport](m)
	}
	c.Leader.SubmitAdminAction(&record.Admit{Admission: admission}, func(_ uint64, err error) { c.RequireSuccess(err) })
	c.Loop.Advance(50 * time.Millisecond)
	c.StartOperator(admission.Name)
	c.Loop.Advance(5 * time.Second)
	requireNoKeyUntilReported(c, &ignoresReports)
}

// requireNoKeyUntilReported clears ignoresReports, and then requires another draw, from all five operators.
func requireNoKeyUntilReported(c *refereetest.Cluster, ignoresReports *bool) {
	c.Helper()
	keyCount, call := int(c.Leader.GetView().Counters.Keys), c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the key count during the omission", int(c.Leader.GetView().Counters.Keys), keyCount)

	*ignoresReports = false
	c.RequireSuccess(c.WaitForCall(call, 10*time.Second))
	if c.GetKey(c.Leader, "vault").Session.Attempt == 0 {
		c.Fatal("the key has the refused draw, expected a later one")
	}
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), 5)
}

func TestFollowerAcknowledgesNoKeyThatItsLedgerLacks(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.KeyRequest); isRequest {
			m.IsDropped = true
			c.SendMessage(m.To, m.From, &message.KeyResponse{ID: request.ID, Result: message.KeyResultIssued, LedgerSize: 1})
		}
	}
	if c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second) == nil {
		t.Fatal("the request succeeded, expected a refusal")
	}
}

// Such a replica cannot know whom the draw skipped.
func TestReplicaSignsNoNewKeyBeforeItHasAppliedTheDraw(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	lagging, signatureCount, isLagging := c.Followers[0].GetIdentityKey(), 0, true
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = isLagging && m.To == lagging && refereetest.HasType[*message.Replication](m)
		if response, isResponse := m.Content.(*message.KeyVerification); isResponse && m.From == lagging &&
			response.Signature != (signature.Signature{}) {
			signatureCount++
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	request := c.GetLatestDraft()
	c.SendMessage(c.Leader.GetIdentityKey(), lagging, request)
	c.Loop.Advance(100 * time.Millisecond)
	c.RequireEqual("signatureCount while lagging", signatureCount, 0)
	isLagging = false
	c.Loop.Advance(2 * time.Second)
	signatureCount = 0
	c.SendMessage(c.Leader.GetIdentityKey(), lagging, request)
	c.Loop.Advance(100 * time.Millisecond)
	c.RequireEqual("signatureCount afterwards", signatureCount, 1)
}

func TestDrawThatOmitsALostOperatorsReturnYieldsNoKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5,
		Settings: machine.Settings{LostAfter: 5 * time.Second}})
	c.CreateKeys(c.Leader, 3)
	operatorKey, isSilent, ignoresReports := c.Genesis.Operators[0].SigningKey, true, true
	c.Intercept = func(m *refereetest.Message) {
		// Without approvals no reshare starts, so the operator keeps shares to prove.
		m.IsDropped = m.From == operatorKey && (isSilent || m.To == c.Leader.GetIdentityKey()) || ignoresReports &&
			(refereetest.HasType[*message.ReturnReport](m) || refereetest.HasType[*message.ApprovalRequest](m))
	}
	c.WaitUntil("the operator is lost", 20*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].Availability == record.AvailabilityLost
	})
	isSilent = false
	c.Loop.Advance(20 * time.Second)
	c.RequireEqual("the reshare count", int(c.Leader.GetView().Counters.Reshares), 0)
	requireNoKeyUntilReported(c, &ignoresReports)
}

func TestOperatorsThatEachAnswerOneFollowerStallNoKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12})
	c.Intercept = func(m *refereetest.Message) {
		for id, follower := range c.Followers {
			m.IsDropped = m.IsDropped || m.From == c.Genesis.Operators[id].SigningKey && m.To != follower.GetIdentityKey()
		}
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
}
