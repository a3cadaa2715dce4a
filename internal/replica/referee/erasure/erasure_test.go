package erasure_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// startRotatedCluster returns a cluster whose key has moved to epoch 2, and a backup from before the rotation.
func startRotatedCluster(t *testing.T, intercept func(*refereetest.Message)) (*refereetest.Cluster, []byte) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	backup := c.TakeBackup()
	c.Intercept = intercept
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(30 * time.Second)
	return c, backup
}

// requireDelay requires that nothing is erased, and that the leader and an operator name the cause.
func requireDelay(c *refereetest.Cluster, expectedProblem, expectedWarning string) {
	c.Helper()
	problems, warnings := fmt.Sprint(c.Leader.GetStatus().Problems), fmt.Sprint(c.Operators[0].GetStatus().Warnings)
	if !c.HasEpochs(1, 2) || !strings.Contains(problems, expectedProblem) || !strings.Contains(warnings, expectedWarning) {
		c.Fatalf("problems are %s and warnings %s, expected %q, %q and epochs 1 and 2", problems, warnings, expectedProblem,
			expectedWarning)
	}
}

func requireErasure(c *refereetest.Cluster) {
	c.Helper()
	c.Intercept = nil
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.Loop.Advance(2 * time.Second)
	c.RequireEqual("the problem count", len(c.Leader.GetStatus().Problems), 0)
	c.RequireEqual("the warning count", len(c.Operators[0].GetStatus().Warnings), 0)
}

func TestBackupFromBeforeARotationStaysUsable(t *testing.T) {
	c, backup := startRotatedCluster(t, nil)
	requireDelay(c, "until a backup covers", "referee backup")
	c.RestoreBackup(backup)
	c.AcceptLossAsAdministrators()
	c.Loop.Advance(30 * time.Second)
	// The registration of epoch 2 is lost, so each operator has replaced that secret too.
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !c.HasEpochs(1, 2, 3) ||
		!strings.Contains(problems, "until a backup covers") {
		t.Fatalf("the problems are %s, expected a request for a backup, and epochs 1 to 3", problems)
	}
	backup = c.TakeBackup()
	c.WaitUntil("epochs 1 and 2 are erased", 2*time.Minute, func() bool { return c.HasEpochs(3) })
	c.RestoreBackup(backup)
	c.AcceptLoss()
	publicKey := c.GetKey(c.Leader, "vault").Record.PublicKey
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 1, 4)
}

func TestErasureWaitsForValidConfirmations(t *testing.T) {
	c, _ := startRotatedCluster(t, func(m *refereetest.Message) {
		if signed, isSigned := m.Content.(*message.SignedConfirmation); isSigned {
			signed.Signature[0]++
		}
	})
	c.TakeBackup()
	c.Loop.Advance(10 * time.Second)
	requireDelay(c, "confirm their shares", "1 key confirm their shares")
	requireErasure(c)
}

func TestOperatorConfirmsOnlyMatchingCommitments(t *testing.T) {
	c, _ := startRotatedCluster(t, func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.ConfirmationRequest); isRequest {
			copy(request.Commitments[32:], request.Commitments[:32])
		}
	})
	c.RequireEqual("the confirmation count", len(refereetest.ListSent[*message.SignedConfirmation](c)), 0)
	requireDelay(c, "confirm their shares", "confirm their shares")
}

func TestErasureNeedsFourSignaturesOnTheOperatorsOwnRecord(t *testing.T) {
	var certified []*message.EpochStatus
	c, _ := startRotatedCluster(t, nil)
	first := c.Genesis.Operators[0]
	c.Intercept = func(m *refereetest.Message) {
		if status, isStatus := m.Content.(*message.EpochStatus); isStatus && status.Erasure != nil {
			if m.To == first.SigningKey {
				certified = append(certified, &message.EpochStatus{EraseIndex: status.EraseIndex, Erasure: new(*status.Erasure)})
			}
			status.Erasure.Checkpoint.Approvals = status.Erasure.Checkpoint.Approvals[:record.ErasureQuorum-1]
		}
	}
	c.TakeBackup()
	c.Loop.Advance(5 * time.Second)
	if !c.HasEpochs(1, 2) {
		t.Fatal("an operator erased epoch 1 on three signatures")
	}
	c.Intercept = nil
	for _, admitted := range c.Genesis.Operators[:2] {
		c.SendMessage(c.Genesis.Referees[0].Key, admitted.SigningKey, certified[0])
	}
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	c.RequireEqual("the epoch count of the record's operator", len(c.KeyFiles[first.Name].Epochs), 1)
	c.RequireEqual("the epoch count of another operator", len(c.KeyFiles[c.Genesis.Operators[1].Name].Epochs), 2)
	requireErasure(c)
}

func TestPoolRotationNeedsAMajorityAndShowsItsProgress(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 2)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.EpochStatus](m) && protocol.FindParty(c.Genesis.Referees, m.From) >= 2
	}
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(5 * time.Second)
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !c.HasEpochs(1) ||
		!strings.Contains(problems, "4 operators have not registered") || !strings.Contains(problems, "moved 0 of 8 shares") {
		t.Fatalf("problems are %s, expected a rotation that no operator has started", problems)
	}
	c.Intercept = nil
	c.Loop.Advance(90 * time.Second)
	requireDelay(c, "until a backup covers", "referee backup")
}

// Administrators repeat a lost rotation at once, and owners reset their operators later.
func TestRotationThatPrecedesTheResetsNeedsNoRepeatedStatus(t *testing.T) {
	c, backup := startRotatedCluster(t, nil)
	c.RestoreBackup(backup)
	c.AuthorizeRecovery(c.Replicas[0].GetView().ComputeCheckpoint())
	c.WaitForLeader()
	c.Loop.Advance(segment.LeaseWait + 3*time.Second)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.ResetOperators()
	for _, operator := range c.Leader.GetView().Registry.Operators {
		if epoch := operator.GetCurrentEpoch().Keys.Epoch; epoch <= 2 {
			t.Errorf("%s is at epoch %d, expected one after the lost epoch 2", operator.Name, epoch)
		}
	}
}
