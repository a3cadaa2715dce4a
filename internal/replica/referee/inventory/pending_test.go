package inventory_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestAcknowledgedKeySurvivesAPowerLossOfThePool(t *testing.T) {
	for name, holderCount := range map[string]int{"unanimous": 4, "disputed": 3} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			backup := c.TakeBackup()
			c.Loop.Advance(10 * time.Second) // No other sync is due afterwards.
			publicKey := createLateKey(c, holderCount < 4)
			c.Intercept = func(m *refereetest.Message) { m.IsDropped = true }
			c.CutOperatorPower()
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m)
			}
			if keys := c.RestoreBackup(backup).Keys; len(keys) != 1 || keys[0].PublicKey != string(publicKey) {
				t.Fatalf("the missing keys are %+v, expected %x", keys, publicKey)
			}
			c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, holderCount)
		})
	}
}

func TestDisputedKeyWaitsUntilItsMembersHaveSynced(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	absent, delayed := c.Genesis.Operators[3].SigningKey, c.Genesis.Operators[0].SigningKey
	dropsNotice := true
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == absent || dropsNotice && m.To == delayed && refereetest.HasType[*message.TranscriptNotice](m)
	}
	call := c.StartCreate(c.Leader, "vault")
	c.WaitUntil("two members have synced", 5*time.Second, func() bool {
		return len(refereetest.ListSent[*message.TranscriptReceipt](c)) == 2
	})
	c.Loop.Advance(2 * time.Second)
	c.RequireEqual("the key count with two receipts", int(c.Leader.GetView().Counters.Keys), 0)
	dropsNotice = false
	c.RequireSuccess(c.WaitForCall(call, 5*time.Second))
	c.RequireEqual("the disputed session count", int(c.Leader.GetView().Counters.DisputedSessions), 1)
}

// createKeyDuringBackup returns a backup with the opening of an acknowledged key whose outcome reaches no operator.
func createKeyDuringBackup(c *refereetest.Cluster) (backup, publicKey []byte) {
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Endorsement](m) {
			m.Delay = 100 * time.Millisecond
		}
	}
	call := c.StartCreate(c.Leader, "late")
	c.WaitUntil("the session opens", time.Second, func() bool { return c.Leader.GetView().Counters.OpenSessions == 1 })
	backup = c.TakeBackup()
	c.RequireEqual("the key count after the backup", int(c.Leader.GetView().Counters.Keys), 0)
	return backup, createUndeliveredKey(c, func() *refereetest.Call { return call }, false)
}

func TestLateHoldersKeepTheShareOfASessionThatARecoveryAborts(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	backup, publicKey := createKeyDuringBackup(c)
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.InventoryRequest:
			m.From, m.To, m.Content = m.To, m.From, &message.Inventory{Request: *content}
		case *message.DealResponse, *message.CertifiedAction:
			m.IsDropped = true
		}
	}
	c.RequireEqual("the missing key count without the holders", len(c.RestoreBackup(backup).Keys), 0)
	c.AcceptLoss()
	c.WaitUntil("the session aborts", time.Minute, func() bool { return c.Leader.GetView().Counters.AbortedSessions > 0 })
	c.Loop.Advance(2 * time.Second)
	c.Intercept = nil
	c.Loop.Advance(2 * time.Minute)
	if keys := listMissingKeys(c); len(keys) != 1 || keys[0].PublicKey != string(publicKey) {
		t.Fatalf("the missing keys are %+v, expected %x", keys, publicKey)
	}
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, 4)
}

func TestOrdinaryAbortsAndDisputesLeaveNoPendingShare(t *testing.T) {
	for _, name := range []string{"abort", "abort after a power loss", "dispute", "dispute after a power loss"} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			c.Loop.Advance(3 * time.Second)
			c.RequireEqual("the pending share count of unanimous keys", c.CountPendingShares(), 0)
			isAbort := strings.HasPrefix(name, "abort")
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = refereetest.HasType[*message.Endorsement](m) ||
					isAbort && refereetest.HasType[*message.AcknowledgementSubmission](m)
			}
			c.StartReshare(c.Leader, "vault", 0)
			c.WaitUntil("all members store a share", time.Second, func() bool { return c.CountPendingShares() == 4 })
			if strings.HasSuffix(name, "power loss") {
				c.Loop.Advance(time.Millisecond)
				c.CutOperatorPower()
			}
			c.WaitUntil("the session closes", time.Minute, func() bool {
				counters := c.Leader.GetView().Counters
				return isAbort && counters.AbortedSessions > 0 || !isAbort && counters.DisputedSessions > 0
			})
			c.Intercept = nil
			c.Loop.Advance(time.Minute)
			c.RequireEqual("the pending share count", c.CountPendingShares(), 0)
			c.RequireEqual("the missing key count", len(listMissingKeys(c)), 0)
		})
	}
}
