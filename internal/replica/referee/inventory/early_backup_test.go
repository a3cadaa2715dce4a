package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// loseEarlyRetirement restores a backup from before the first key, which lacks the epoch on which a retirement depends.
func loseEarlyRetirement(t *testing.T, version protocol.Version) fixture {
	f := startFixture(t, refereetest.Options{ProtocolVersion: version, OperatorCount: 5, StoppedOperatorCount: 1})
	backup := f.TakeBackup()
	f.RequireEqual("the epoch count of the stopped operator", len(f.Leader.GetView().Registry.Operators[4].Epochs), 0)
	f.StartOperator(f.Genesis.Operators[4].Name)
	f.Loop.Advance(5 * time.Second)
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name})
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 1)
	f.AcceptLoss()
	return f
}

func (f fixture) checkFirstOperatorRetired() error {
	if operator := f.Leader.GetView().Registry.Operators[0]; operator.Status == ledger.StatusActive {
		return fmt.Errorf("%s is active, expected retiring or retired", operator.Name)
	}
	return nil
}

func TestRetirementIsReinstatedIntoABackupFromBeforeTheFirstKey(t *testing.T) {
	f := loseEarlyRetirement(t, protocol.LatestVersion)
	f.RequireSuccess(f.checkFirstOperatorRetired())
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
	f.requireRejection(f.signAction(&record.Retire{Operator: f.Genesis.Operators[1].Name}), ledger.ErrNoCommittee)
	f.createKey("vault")
}
