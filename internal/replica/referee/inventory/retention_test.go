package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// countConfirmingReplicas counts those that would report the latest retained record as safe from a restore.
func (f fixture) countConfirmingReplicas() (count int) {
	for _, n := range f.Replicas {
		if n.CheckRetention(f.Leader.GetView().GetRetentionEndIndex()) == nil {
			count++
		}
	}
	return count
}

// withholdRecords keeps the retained records from the first operatorCount operators.
func (f fixture) withholdRecords(operatorCount int) {
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.RetainedRecordRequest](m) && slices.ContainsFunc(
			f.Genesis.Operators[:operatorCount], func(a protocol.Admission) bool { return a.SigningKey == m.From })
	}
}

func TestRevocationIsConfirmedOnceMostOperatorsHaveStoredIt(t *testing.T) {
	const operatorCount = 8
	f := startFixture(t, refereetest.Options{OperatorCount: operatorCount})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup := f.TakeBackup()
	f.withholdRecords(operatorCount / 2)
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.Loop.Advance(2 * time.Second)
	f.RequireEqual("the confirming replica count with half of the pool", f.countConfirmingReplicas(), 0)
	f.withholdRecords(operatorCount/2 - 1)
	f.WaitUntil("a replica confirms the revocation", time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
	f.RequireEqual("the confirming replica count after the recovery", f.countConfirmingReplicas(), protocol.RefereeCount)
}

func TestProgressInALostBranchConfirmsNoRecord(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 10)
	f.takeRetainedBackup()
	f.RestoreBackup(backup)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedAction](m) }
	f.AcceptLoss()
	f.RequireEqual("the confirming replica count before operators follow", f.countConfirmingReplicas(), 0)
	f.Intercept = nil
	f.WaitUntil("every replica confirms the recovery", 15*time.Second, func() bool {
		return f.countConfirmingReplicas() == protocol.RefereeCount
	})
}
