package erasure_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// eraseAfterFalseBackup returns the only stored backup, which needs the secrets that the operators have erased.
func eraseAfterFalseBackup(t *testing.T) (c *refereetest.Cluster, backup, publicKey []byte) {
	c, backup = startRotatedCluster(t, nil)
	c.TakeBackup() // Nobody keeps it.
	requireErasure(c)
	return c, backup, c.GetKey(c.Leader, "vault").Record.PublicKey
}

func TestFalseBackupLosesNoKeyWithinTheWitnessesCoverage(t *testing.T) {
	c, backup, publicKey := eraseAfterFalseBackup(t)
	c.RecoverWithoutLoss(backup)
	c.RequireEqual("the generation", int(c.GetKey(c.Leader, "vault").Session.Generation), 1)
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 1, 4)
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 1), 10*time.Second))
}

// No copy of the reshare's record is left, which is a limit in docs/security.md.
func TestFalseBackupBeyondTheCoverageLeavesOnlyTheExport(t *testing.T) {
	c, backup, publicKey := eraseAfterFalseBackup(t)
	for id := range c.Operators {
		c.EmptyWitnessStore(protocol.OperatorID(id))
	}
	c.Loop.Advance(10 * time.Second)
	c.CreateKeys(c.Leader, 1)
	c.DestroyReplicas()
	_, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{Backup: backup}, c.SignFence())
	if !errors.Is(err, recovery.ErrUnprovable) {
		t.Fatalf("the restore returns %v, expected %v", err, recovery.ErrUnprovable)
	}
	c.StartReplicas()
	c.Loop.Advance(time.Minute)
	if _, err := c.ChooseRecovery(recovery.Request{AcceptsLoss: true}); !errors.Is(err, recovery.ErrErasedSecrets) {
		t.Fatalf("the last resort returned %v, expected ErrErasedSecrets", err)
	}
	c.Recover(recovery.Request{AcceptsLoss: true, AcceptsErasedSecrets: true})
	c.ResetOperators()
	c.Loop.Advance(time.Minute)
	c.RequireEqual("the generation", int(c.GetKey(c.Leader, "vault").Session.Generation), 0)
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 1, 4)
}
