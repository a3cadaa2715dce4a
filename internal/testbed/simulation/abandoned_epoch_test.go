package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The lost branch registers epochs 2 and 3, and the recovered one only the latter.
func TestAbandonedEpochIsErasableOnlyAfterARecordedBackup(t *testing.T) {
	s := newLastResortSimulation(t)
	n := s.operators[0]
	for _, start := range []time.Duration{16 * time.Second, 18 * time.Second} {
		s.clock.Schedule(start, func() { protocoltest.Require(n.process.operator.RotateEpoch()) })
	}
	s.requirePromises(t)
	before, after := n.readKeyFile(), n.readKeyFile()
	after.Epochs = slices.Delete(after.Epochs, 1, 2)
	operator := s.history.view.Registry.FindOperatorByKey(n.key)
	if before.Epochs[1].Epoch != 2 || operator.FindEpoch(2) != nil || operator.GetCurrentEpoch().Keys.Epoch < 3 {
		t.Fatal("the recovered ledger has not skipped epoch 2")
	}
	delete(s.retiredEpochs, operatorEpoch{n.key, 2}) // The lost branch has also retired it, which the check would accept.
	if s.checkErasure(n, before, after) == nil {
		t.Error("the check allows the erasure while the lost branch extends the recorded backup")
	}
	s.backups.areStopped = false
	s.takeBackup()
	s.advanceBy(2 * time.Minute)
	if n.readKeyFile().Epochs[0].Epoch < 3 || !s.abandonedEpochs[operatorEpoch{n.key, 2}] {
		t.Error("epoch 2 was not erased as an abandoned one")
	}
}

// The lost branch registers epoch 2, and the recovered one removes the operator at epoch 1.
func TestAbandonedEpochOfARemovedOperatorIsErasableOnlyAfterARecordedBackup(t *testing.T) {
	s := newLastResortSimulation(t)
	n := s.operators[0]
	abandoned := operatorEpoch{n.key, 2}
	s.clock.Schedule(16*time.Second, func() { protocoltest.Require(n.process.operator.RotateEpoch()) })
	s.clock.Schedule(18*time.Second, func() {
		n.isRetiring = true
		s.commitAction(&record.Retire{Operator: n.name, Immediate: true}, nil)
	})
	var forgetRetirement func() // The lost branch also retires epoch 2, which the check would accept.
	forgetRetirement = func() {
		if s.isRecovering {
			delete(s.retiredEpochs, abandoned)
		} else {
			s.clock.Schedule(monitorInterval, forgetRetirement)
		}
	}
	s.clock.Schedule(faultDuration, forgetRetirement)
	s.requirePromises(t)
	if !s.registeredEpochs[abandoned] || len(n.readKeyFile().Epochs) < 2 {
		t.Fatalf("%s has not registered and kept epoch 2", n.name)
	}
	s.advanceBy(time.Minute)
	if isEpochSkipped(s.history.view, s.backups.latestRecorded, abandoned) {
		t.Error("the check allows the erasure while the lost branch extends the recorded backup")
	}
	s.backups.areStopped = false
	s.takeBackup()
	s.advanceBy(2 * time.Minute)
	if len(n.readKeyFile().Epochs) > 0 || !s.abandonedEpochs[abandoned] {
		t.Error("epoch 2 was not erased as an abandoned one")
	}
}
