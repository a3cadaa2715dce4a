package inventory_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const betterBackupRemedy = "start the other four with empty data directories"

// restoreBetterBackup gives the first replica a backup with the key of "recorded", while the others wait for operators
// on a shorter ledger. It returns the checkpoint of that backup.
func (f fixture) restoreBetterBackup() *record.Checkpoint {
	shortBackup := f.TakeBackup()
	f.createKey("recorded")
	longBackup := f.TakeBackup()
	f.RestoreBackup(shortBackup)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.Loop.Advance(10 * time.Second)
	f.RestoreDisk(0, longBackup)
	f.RestartAllReplicas()
	f.Loop.Advance(10 * time.Second)
	return f.Replicas[0].GetView().ComputeCheckpoint()
}

// requireRecoveryOnEmptyDisks follows betterBackupRemedy.
func (f fixture) requireRecoveryOnEmptyDisks(checkpoint *record.Checkpoint) {
	for index := 1; index < len(f.Replicas); index++ {
		f.ReplaceDisk(index)
	}
	f.RestartAllReplicas()
	f.Intercept = nil
	f.Loop.Advance(5 * time.Second)
	f.AuthorizeRecovery(checkpoint)
	f.WaitForLeader()
	f.RequireEqual("the restored size", int(f.Leader.GetView().GetLatestRecovery().Size), int(checkpoint.Size))
	f.GetKey(f.Leader, "recorded")
}

func TestLeaderOfAPendingRecoveryRefusesABetterBackup(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	checkpoint := f.restoreBetterBackup()
	recovery, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), checkpoint, f.ReadWallClock())
	var results []error
	for _, n := range f.Replicas {
		results = append(results, n.ValidateRecovery(recovery, authorization))
	}
	if !strings.Contains(fmt.Sprint(results), betterBackupRemedy) {
		t.Fatalf("the results are %v, expected a refusal with the remedy", results)
	}
	f.requireRecoveryOnEmptyDisks(checkpoint)
}

// The command of an earlier release does not validate, and the replicas can elect their leader after the validation.
func TestStatusReportsABetterBackupThatTheLeaderLacks(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	checkpoint := f.restoreBetterBackup()
	f.AuthorizeRecovery(checkpoint)
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), 0)
	for _, n := range f.Replicas[1:] {
		if problems := n.GetStatus().Problems; !strings.Contains(fmt.Sprint(problems), betterBackupRemedy) {
			t.Errorf("the problems are %+v, expected one with the remedy", problems)
		}
	}
	f.requireRecoveryOnEmptyDisks(checkpoint)
}
