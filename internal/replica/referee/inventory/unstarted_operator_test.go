package inventory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// admitRack admits more operators than the genesis has, and starts none.
func (f fixture) admitRack() (names []string) {
	for index := range 2 * len(f.Genesis.Operators) {
		name := fmt.Sprint("rack-", index)
		f.commitWith(f.Leader.SubmitAdminAction, &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, name, name)})
		names = append(names, name)
	}
	return names
}

func TestUnstartedOperatorsBlockNeitherConfirmationNorRecovery(t *testing.T) {
	for _, isAdmissionInBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("admission in backup: ", isAdmissionInBackup), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
			if isAdmissionInBackup {
				f.admitRack()
			}
			backup := f.TakeBackup()
			if !isAdmissionInBackup {
				f.admitRack()
			}
			f.commitAction(&record.RevokeAuditor{Name: "former"})
			f.WaitUntil("a replica confirms it", 2*time.Second, func() bool { return f.countConfirmingReplicas() > 0 })
			f.RequireEqual("the listed pool size", int(f.RestoreBackup(backup).OperatorCount), len(f.Genesis.Operators))
			f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
			f.requireServingCount("without the rack", protocol.RefereeCount)
			f.requireRevokedAuditor("former")
		})
	}
}

// The backup holds the admissions, but not the first epochs.
func TestOperatorsThatStartAfterTheBackupReplaceNoEarlierOperator(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	names := f.admitRack()
	backup := f.TakeBackup()
	for _, name := range slices.Backward(names) {
		f.StartOperator(name)
		f.Loop.Advance(5 * time.Second)
	}
	if !protocoltest.Require(f.Leader.GetView().NeedsBackup(f.Genesis.Administrators[0].Key)) {
		t.Error("NeedsBackup is false after the first epochs, expected true")
	}
	f.withholdRecords(len(f.Genesis.Operators))
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.Loop.Advance(2 * time.Second)
	f.RequireEqual("the confirming replica count with only the rack", f.countConfirmingReplicas(), 0)
	f.silenceOperators(0, len(f.Genesis.Operators))
	f.RestoreBackup(backup)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.requireServingCount("with only the rack", 0)
	f.Intercept = nil
	for _, n := range f.Operators[len(f.Genesis.Operators):] { // The fixture does not redial a link that was refused.
		for index, replica := range f.Replicas[1:] {
			replica.HandleConnect(f.KeyFiles[n.GetStatus().Name].SigningKey.GetPublicKey())
			n.HandleConnect(f.Genesis.Referees[index+1].Key)
		}
	}
	f.requireServingCount("with every operator", protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}

func TestStatusNamesAnUnreachableConfirmationQuorum(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 8, Settings: machine.Settings{LostAfter: 5 * time.Second}})
	hasProblem := func(text string) bool {
		return slices.ContainsFunc(f.Leader.GetStatus().Problems, func(problem status.Problem) bool {
			return strings.Contains(problem.Description, text)
		})
	}
	f.loseOperators(4)
	f.WaitUntil("status names the quorum", 0, func() bool { return hasProblem("4 of the required 5 operators") })
	f.silenceOperators(0, 3)
	f.WaitUntil("the problem ends", time.Minute, func() bool { return !hasProblem("cannot be confirmed") })
}
