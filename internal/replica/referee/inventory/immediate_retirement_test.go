package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// checkRetirementAfterRecovery retires a holder immediately after its ordinary retirement has completed, and recovers
// from a backup that precedes both. No dealing arrives from then on, so no reshare completes the retirement again.
func checkRetirementAfterRecovery(t *testing.T, version protocol.Version) error {
	f := startFixture(t, refereetest.Options{ProtocolVersion: version})
	f.createKey("vault")
	f.admitOperator("successor")
	backup, name := f.TakeBackup(), f.Genesis.Operators[0].Name
	getStatus := func() ledger.Status { return f.Leader.GetView().Registry.FindOperatorByName(name).Status }
	f.commitAction(&record.Retire{Operator: name})
	f.WaitUntil("the retirement completes", time.Minute, func() bool { return getStatus() == ledger.StatusRetired })
	f.commitAction(&record.Retire{Operator: name, Immediate: true})
	endIndex := f.Leader.GetView().GetRetentionEndIndex()
	f.commitAction(&record.Retire{Operator: name, Immediate: true})
	if f.Leader.GetView().GetRetentionEndIndex() != endIndex {
		t.Fatal("the repeated immediate retirement has added a record")
	}
	f.Loop.Advance(5 * time.Second)

	f.RestoreBackup(backup)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	f.AcceptLoss()
	f.Loop.Advance(5 * time.Second)
	if status := getStatus(); status != ledger.StatusRetired {
		return fmt.Errorf("operator %s is %s after the recovery, expected retired", name, status)
	}
	return nil
}

func TestRecoveryKeepsTheImmediateRetirementOfARetiredOperator(t *testing.T) {
	if err := checkRetirementAfterRecovery(t, protocol.LatestVersion); err != nil {
		t.Fatal(err)
	}
}
