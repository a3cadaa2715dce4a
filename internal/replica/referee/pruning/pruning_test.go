package pruning_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func startCluster(t *testing.T, operatorCount int, keepsHistory bool) (c *refereetest.Cluster, publicKey []byte) {
	c = refereetest.StartCluster(t, refereetest.Options{OperatorCount: operatorCount,
		Settings: machine.Settings{PruneListInterval: time.Second, KeepsHistory: keepsHistory}})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	return c, c.GetKey(c.Leader, "vault").Record.PublicKey
}

// reshareKey also waits for the confirmations and their lists.
func reshareKey(c *refereetest.Cluster, count int) {
	for range count {
		generation := c.GetKey(c.Leader, "vault").Session.Generation
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", generation), 10*time.Second))
	}
	c.Loop.Advance(20 * time.Second)
}

func requireStoredGenerations(c *refereetest.Cluster, expected ...int) {
	c.Helper()
	c.Loop.Advance(5 * time.Second)
	for _, replica := range c.Replicas {
		view := replica.GetView()
		var stored []int
		for number, generation := range protocoltest.Require(view.FindVault(c.GetOwner("vault"))).Generations {
			if !protocoltest.Require(view.IsPruned(generation.IssueIndex)) {
				stored = append(stored, number)
			}
		}
		if !slices.Equal(stored, expected) {
			c.Fatalf("a replica stores generations %v, expected %v", stored, expected)
		}
	}
}

func TestLeaderPrunesOnlyAfterARecordedBackup(t *testing.T) {
	for keepsHistory, expected := range map[bool][]int{false: {0, 3}, true: {0, 1, 2, 3}} {
		t.Run(fmt.Sprint("keep_history=", keepsHistory), func(t *testing.T) {
			c, _ := startCluster(t, 4, keepsHistory)
			reshareKey(c, 3)
			requireStoredGenerations(c, 0, 1, 2, 3)
			c.TakeBackup()
			requireStoredGenerations(c, expected...)
		})
	}
}

func TestGenerationStaysUntilItsSuccessorIsConfirmed(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	reshareKey(c, 2)
	c.Intercept = func(m *refereetest.Message) { _, m.IsDropped = m.Content.(*message.SignedConfirmation) }
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 2, 3, 4)
}

func TestBackupThatNobodyKeepsLosesNoKey(t *testing.T) {
	c, publicKey := startCluster(t, 4, false)
	keptBackup := c.TakeBackup()
	reshareKey(c, 4)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 4)

	c.EmptyDataDirectory(0)
	c.ReplaceDisk(slices.IndexFunc(c.Replicas, func(n *referee.Node) bool { return n != c.Leader }))
	c.Loop.Advance(time.Minute)
	requireStoredGenerations(c, 0, 4)
	c.RequireEqual("the wiped operator's share count", int(c.Operators[0].GetStatus().ShareCount), 1)
	for _, backup := range [][]byte{keptBackup, c.TakeBackup()} {
		c.RecoverWithoutLoss(backup)
		requireStoredGenerations(c, 0, 4)
		c.RequireSharing(c.ExportShares(publicKey), publicKey, 4, 4)
	}
	reshareKey(c, 1)
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 5, 4)
}

// The holder reports a larger index than it has checked, as if it were to return with an old disk.
func TestHolderThatMissedAPrunedRemovalStillErasesItsShare(t *testing.T) {
	c, publicKey := startCluster(t, 8, false)
	absent := c.GetKey(c.Leader, "vault").Descriptor.Members[0]
	c.Intercept = func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == absent.SigningKey {
			heartbeat.CheckedIndex = math.MaxUint64
		}
	}
	c.Loop.Advance(5 * time.Second)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == absent.SigningKey || m.To == absent.SigningKey }
	c.Loop.Advance(30 * time.Second)
	tenantKey := protocoltest.NewKey(c.Genesis.Tenants[0].Name)
	isAbsent := func(member protocol.Member) bool { return member.Operator == absent.Operator }
	generation := uint32(0)
	for ; slices.ContainsFunc(c.GetKey(c.Leader, "vault").Descriptor.Members, isAbsent); generation++ {
		redraw := &record.RequestRedraw{PublicKey: publicKey, Generation: generation, TenantKey: tenantKey.GetPublicKey()}
		redraw.Signature = tenantKey.Sign(redraw.ComputeDigest(c.Genesis.ClusterID))
		c.Leader.RedrawKey(redraw, c.RequireSuccess)
		if c.Loop.Advance(10 * time.Second); generation == 20 {
			t.Fatal("no redraw removes the absent holder")
		}
	}
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, int(generation)+2)

	c.Intercept = nil
	c.RestartOperator(absent.Operator)
	c.Loop.Advance(30 * time.Second)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(time.Minute)
	c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", 5*time.Minute, func() bool { return c.HasEpochs(2) })
	c.RequireEqual("the share count", int(c.Operators[absent.Operator].GetStatus().ShareCount), 0)
}

func TestRetiredHolderThatMissedAPrunedRemovalDeletesItsShare(t *testing.T) {
	c, _ := startCluster(t, 8, false)
	absent := c.GetKey(c.Leader, "vault").Descriptor.Members[0]
	c.Loop.Advance(5 * time.Second)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == absent.SigningKey || m.To == absent.SigningKey }
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[absent.Operator].Name}))
	c.Loop.Advance(30 * time.Second)
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 3)

	c.Intercept = nil
	c.RestartOperator(absent.Operator)
	c.Loop.Advance(30 * time.Second)
	c.TakeBackup()
	c.WaitUntil("the share is deleted", 5*time.Minute, func() bool {
		return c.Operators[absent.Operator].GetStatus().ShareCount == 0
	})
}

// The operator is online, so no other problem names it.
func TestStatusNamesAnOperatorThatDelaysPruning(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	faulty := c.Genesis.Operators[0]
	c.Intercept = func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == faulty.SigningKey {
			heartbeat.CheckedIndex = 0
		}
		m.IsDropped = m.From == faulty.SigningKey && refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	requireNotice := func(isExpected bool) {
		t.Helper()
		problems := fmt.Sprint(c.Leader.GetStatus().Problems)
		if strings.Contains(problems, "pruning waits") != isExpected ||
			isExpected && !strings.Contains(problems, "1 operator to check disputed sessions: "+faulty.Name) {
			t.Fatalf("the problems are %s, expected a notice about %s: %t", problems, faulty.Name, isExpected)
		}
	}
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 1, 2)
	requireNotice(false)
	c.Loop.Advance(10 * time.Minute)
	requireNotice(true)

	c.Intercept = nil
	c.Loop.Advance(5 * time.Second)
	requireNotice(false)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 2)
}

// The operators report indices of the lost ledger to the new leader, before the last resort is certified.
func TestChecksOfALostLedgerAllowNoPruning(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	backup, unchecking := c.TakeBackup(), c.Genesis.Operators[0].SigningKey
	reshareKey(c, 20)
	c.RestoreBackup(backup)
	c.AcceptLoss()
	c.Intercept = func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == unchecking {
			heartbeat.CheckedIndex = 0
		}
		m.IsDropped = m.From == unchecking && refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 1, 2)

	c.Intercept = nil
	c.Loop.Advance(5 * time.Second)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 2)
}

// countStoredGenerations first records a backup of the pending lists.
func countStoredGenerations(c *refereetest.Cluster) (count int) {
	c.Loop.Advance(20 * time.Second)
	c.TakeBackup()
	c.Loop.Advance(5 * time.Second)
	view := c.Leader.GetView()
	for _, generation := range protocoltest.Require(view.FindVault(c.GetOwner("vault"))).Generations {
		if !protocoltest.Require(view.IsPruned(generation.IssueIndex)) {
			count++
		}
	}
	return count
}

func TestKnownIssueAbsentMemberWithholdsPruning(t *testing.T) {
	const expectedCount = 2 // Generation 0 and the current one.
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8,
		Settings: machine.Settings{PruneListInterval: time.Second, LostAfter: time.Minute}})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	absent := c.GetKey(c.Leader, "vault").Descriptor.Members[0]
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == absent.SigningKey || m.To == absent.SigningKey }
	reshareKey(c, 4)
	for _, availability := range []record.Availability{record.AvailabilityOffline, record.AvailabilityLost} {
		c.WaitUntil(fmt.Sprint("the member has availability ", availability), 2*time.Minute, func() bool {
			return c.Leader.GetView().Registry.Operators[absent.Operator].Availability == availability
		})
		knownissue.Bug{Name: "absent-member-withholds-pruning"}.ExpectFailure(t, func() error {
			if count := countStoredGenerations(c); count > expectedCount {
				return fmt.Errorf("%d generations are stored at availability %v, expected %d", count, availability,
					expectedCount)
			}
			return nil
		})
	}
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[absent.Operator].Name, Immediate: true}))
	c.RequireEqual("the stored generation count after the retirement", countStoredGenerations(c), expectedCount)
}

// An operator that lacks the record of the last resort sends such a heartbeat, whose index the new ledger has reached.
func TestLateCheckOfALostLedgerAllowsNoPruning(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	backup, unchecking := c.TakeBackup(), c.Genesis.Operators[0].SigningKey
	var stale message.Heartbeat
	c.Intercept = func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == unchecking {
			stale = *heartbeat
		}
	}
	reshareKey(c, 10)
	c.Intercept = nil
	c.RestoreBackup(backup)
	c.AcceptLoss()
	c.Intercept = func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == unchecking {
			*heartbeat = stale
			if heartbeat.CheckedIndex >= c.Leader.GetView().Size {
				heartbeat.CheckedIndex = 0
			}
		}
		m.IsDropped = m.From == unchecking && refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	reshareKey(c, 2)
	if index := c.GetKey(c.Leader, "vault").Session.CloseIndex; index > stale.CheckedIndex {
		t.Fatalf("the stale index %d is below the disputed session at %d", stale.CheckedIndex, index)
	}
	for index := 0; c.Leader.GetView().Size <= stale.CheckedIndex; index++ {
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(index)), 10*time.Second))
	}
	c.Loop.Advance(10 * time.Second)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 1, 2)

	c.Intercept = nil
	c.Loop.Advance(5 * time.Second)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 2)
}

func TestExemptionOfAPrunedGenerationIsAccepted(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	reshareKey(c, 1)
	issueIndex := c.GetKey(c.Leader, "vault").Session.CloseIndex
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 3)
	c.RequireSuccess(c.SubmitAction(ledgertest.NewExemption(c.Leader.GetView(), issueIndex)))
	view := c.Leader.GetView()
	if protocoltest.Require(view.ExtendsCoverage(ledgertest.NewExemption(view, issueIndex).(*record.ExemptBranchKeys))) {
		t.Error("a second exemption of the pruned generation extends the coverage")
	}
	c.RequireEqual("the row errors", c.GetMetric(c.Leader, "referee_row_errors_total"), 0)
	reshareKey(c, 1)
}
