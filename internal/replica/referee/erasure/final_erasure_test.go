package erasure_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// keyHolder is a member of the only key of a cluster.
type keyHolder struct {
	*refereetest.Cluster
	id   protocol.OperatorID
	name string
}

func startKeyHolder(t *testing.T) keyHolder {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	id := c.GetKey(c.Leader, "vault").Descriptor.Members[0].Operator
	return keyHolder{c, id, c.Genesis.Operators[id].Name}
}

func (h keyHolder) retireOperator() {
	h.RequireSuccess(h.SubmitAction(&record.Retire{Operator: h.name}))
	h.Loop.Advance(time.Minute)
}

func (h keyHolder) requireAdvice(isNeeded bool, expectedReason string, expectedEpochs ...uint32) {
	h.Helper()
	h.Loop.Advance(2 * time.Minute)
	status := h.Operators[h.id].GetStatus()
	if status.Membership != "retired" || status.KeyFileNeeded != isNeeded || status.FinalErasureCertified == isNeeded ||
		!strings.Contains(status.Reason, expectedReason) || strings.Contains(status.Reason, "destroy") == isNeeded ||
		!slices.Equal(status.StoredEpochs, expectedEpochs) {
		h.Fatalf("the status is %+v, expected KeyFileNeeded %t, %q and epochs %v", status, isNeeded, expectedReason,
			expectedEpochs)
	}
}

func TestRestoredOlderKeyFileDoesNotAllowDestruction(t *testing.T) {
	for name, backupEpochCount := range map[string]int{"without epochs": 0, "with an erased epoch": 1} {
		t.Run(name, func(t *testing.T) {
			h := startKeyHolder(t)
			backupEpochs := slices.Clone(h.KeyFiles[h.name].Epochs[:backupEpochCount])
			h.RequireSuccess(h.SubmitAction(new(record.RotatePool)))
			h.Loop.Advance(30 * time.Second)
			h.TakeBackup()
			h.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return h.HasEpochs(2) })
			h.retireOperator()
			h.KeyFiles[h.name].Epochs = backupEpochs
			h.RestartOperator(h.id)
			h.requireAdvice(true, "has not certified")
			h.TakeBackup()
			h.requireAdvice(false, "destroy it")
			h.RestartOperator(h.id)
			h.requireAdvice(false, "destroy it")
		})
	}
}

func TestUnregisteredEpochIsErasedWithTheRegisteredOnes(t *testing.T) {
	h := startKeyHolder(t)
	h.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.EpochRegistration](m) }
	protocoltest.Require(h.Operators[h.id].RotateEpoch())
	h.retireOperator()
	h.requireAdvice(true, "keep the key file", 1, 2)
	h.TakeBackup()
	h.requireAdvice(false, "destroy it")
	h.RequireEqual("the problem count", len(h.Leader.GetStatus().Problems), 0)
}

func TestKeySurvivesARestoreAfterTheFinalErasure(t *testing.T) {
	h := startKeyHolder(t)
	h.retireOperator()
	backup := h.TakeBackup()
	h.requireAdvice(false, "destroy it")

	publicKey := h.GetKey(h.Leader, "vault").Record.PublicKey
	h.RestoreBackup(backup)
	h.AcceptLoss()
	h.RequireSharing(h.ExportShares(publicKey), publicKey, 1, 4)
}
