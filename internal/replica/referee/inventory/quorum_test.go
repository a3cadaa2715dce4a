package inventory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// silenceOperators drops every message of the genesis operators from startIndex to the one before endIndex.
func (f fixture) silenceOperators(startIndex, endIndex int) {
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.ContainsFunc(f.Genesis.Operators[startIndex:endIndex], func(a protocol.Admission) bool {
			return a.SigningKey == m.From
		})
	}
}

func (f fixture) loseOperators(lostCount int) {
	f.silenceOperators(0, lostCount)
	f.WaitUntil("the operators are lost", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(f.Leader.GetView().Registry.Operators[:lostCount], func(o *ledger.Operator) bool {
			return o.Availability != record.AvailabilityLost
		})
	})
}

func (f fixture) requireServingCount(description string, expected int) {
	f.Helper()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count "+description, f.countServingReplicas(), expected)
}

func TestLostOperatorsDoNotLowerTheConfirmationCount(t *testing.T) {
	for _, lostCount := range []int{4, 8} {
		t.Run(fmt.Sprint(lostCount, " of 8"), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{OperatorCount: 8, Settings: machine.Settings{LostAfter: 5 * time.Second}})
			f.enrollKey("leaked")
			f.loseOperators(lostCount)
			f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
			f.Loop.Advance(2 * time.Second)
			f.RequireEqual("the confirming replica count", f.countConfirmingReplicas(), 0)
			f.silenceOperators(0, 3)
			f.WaitUntil("a replica confirms it", 5*time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
		})
	}
}

// In a pool of 9, two quorums of 6 share 3 operators. Two of those return nothing.
func TestConfirmedRevocationSurvivesTheLeastOverlap(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 9})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup := f.TakeBackup()
	f.withholdRecords(4)
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.Loop.Advance(2 * time.Second)
	f.RequireEqual("the confirming replica count with 5 copies", f.countConfirmingReplicas(), 0)
	f.withholdRecords(3)
	f.WaitUntil("a replica confirms it", time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
	respondWith := func(operatorCount int) {
		f.Intercept = func(m *refereetest.Message) {
			index := slices.IndexFunc(f.Genesis.Operators, func(a protocol.Admission) bool { return a.SigningKey == m.From })
			m.IsDropped = index >= operatorCount
			if page, isPage := m.Content.(*message.RetainedRecords); isPage && (index == 3 || index == 4) {
				page.Entries = nil
			}
		}
	}
	respondWith(5)
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 0)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.requireServingCount("with 5 responses", 0)
	respondWith(6)
	f.requireServingCount("with 6 responses", protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}

func TestLaterAdmissionsAloneConfirmNothingUntilABackupHoldsThem(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	f.TakeBackup()
	f.withholdRecords(len(f.Genesis.Operators))
	for index := range 6 {
		f.admitOperator(fmt.Sprint("later-", index))
	}
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.Loop.Advance(2 * time.Second)
	err := f.Leader.CheckRetention(f.Leader.GetView().GetRetentionEndIndex())
	if err == nil || !strings.Contains(err.Error(), "later admissions count only once") {
		t.Fatalf("CheckRetention returned %v, expected a refusal for the pool of the backup", err)
	}
	f.TakeBackup()
	f.WaitUntil("a replica confirms it", 2*time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
}

func TestRetirementsAfterTheBackupDoNotLowerTheResponseCount(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 9})
	backup := f.TakeBackup()
	for _, operator := range f.Genesis.Operators[:2] {
		f.commitAction(&record.Retire{Operator: operator.Name, Immediate: true})
	}
	f.silenceOperators(0, 4)
	f.RestoreBackup(backup)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.requireServingCount("with 5 responses", 0)
	f.silenceOperators(0, 3)
	f.requireServingCount("with 6 responses", protocol.RefereeCount)
}

func TestRecoveryWithoutLostOperatorsNeedsASignedOverride(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 8, Settings: machine.Settings{LostAfter: 5 * time.Second}})
	f.loseOperators(4)
	f.loseRevocation()
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.requireServingCount("without the lost operators", 0)
	if problem := f.Replicas[0].GetStatus().Problems[0]; !strings.Contains(problem.Description, "4 of 8 operators have "+
		"returned theirs; it needs 5") || !strings.Contains(problem.Remedy, "--accept-responses") {
		t.Fatalf("the problem is %+v, expected both counts and the override", problem)
	}
	authorizeOverride := func(responseCount uint16) {
		recovery, signed := refereetest.SignRecovery(f.Genesis.GetAuthority(), f.Replicas[0].GetView().ComputeCheckpoint(),
			f.ReadWallClock())
		action := record.GetRecovery(signed)
		action.SetAcceptedResponseCount(responseCount)
		if !strings.Contains(action.Describe(), "revoked certificates") {
			t.Errorf("the description is %q, expected what may return", action.Describe())
		}
		for _, n := range f.Replicas {
			f.RequireSuccess(n.Recover(recovery, ledgertest.SignCurrentAction(f.Genesis.GetAuthority(), action)))
		}
	}
	f.silenceOperators(0, 5)
	authorizeOverride(4)
	f.requireServingCount("below the override", 0)
	f.RestartAllReplicas()
	f.silenceOperators(0, 4)
	f.requireServingCount("with the override", protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}
