package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The second recovery returns to a longer backup, which covers the ledger indices of the records to reinstate.
func TestRepeatedRecoveryReinstatesWhatTheInterruptedOneHadNot(t *testing.T) {
	const auditorCount = 6
	for reinstatedCount := uint64(1); reinstatedCount <= auditorCount; reinstatedCount += 2 {
		t.Run(fmt.Sprint(reinstatedCount, " reinstated"), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
			shortBackup := f.TakeBackup()
			f.CreateKeys(f.Leader, 10)
			longBackup, longSize := f.takeRetainedBackup()
			f.RestoreBackup(shortBackup)
			f.AcceptLoss()
			for index := range auditorCount {
				f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", index))})
			}
			f.commitAction(&record.RevokeAuditor{Name: "former"})

			f.RestoreBackup(longBackup)
			f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
			f.WaitUntil("the first records are reinstated", time.Minute, func() bool {
				return f.Replicas[0].GetView().Size >= uint64(longSize)+reinstatedCount
			})
			f.silenceOperators(0, len(f.Genesis.Operators))
			f.RestartAllReplicas()
			f.requireServingCount("after the power failure", 0)
			if count := f.Replicas[0].GetView().Size - uint64(longSize); count == 0 || count > auditorCount+1 {
				t.Fatalf("%d records are reinstated, expected some but not the revocation", count)
			}
			f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
			f.Intercept = nil
			f.requireServingCount("after the repetition", protocol.RefereeCount)
			f.requireRevokedAuditor("former")
			f.RequireEqual("the count of missing records", len(f.ListMissingKeys(f.Replicas[0]).Records), 0)
		})
	}
}
