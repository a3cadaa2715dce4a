package restorer_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// conflictFixture is a cluster that has lost an authority change, and has confirmed another with its number.
type conflictFixture struct {
	fixture
	abandoned, confirmed *protocol.Authority
	// backup precedes the lost change, and abandonedBackup holds it.
	backup, abandonedBackup []byte
}

func startConflictFixture(t *testing.T) conflictFixture {
	f := conflictFixture{fixture: startFixture(t, refereetest.Options{})}
	f.backup = f.TakeBackup()
	f.commitAction(ledgertest.NewVRFKeyChange(f.Genesis.GetAuthority(), "abandoned"))
	f.abandoned, f.abandonedBackup = f.Leader.GetView().GetAuthority(), f.TakeBackup()
	for _, tracker := range f.Authorities {
		tracker.ReplaceAuthority(tracker.GetAuthority().FindByNumber(0))
	}
	f.RestoreBackup(f.backup)
	f.AcceptLoss()
	f.RequireEqual("the ledger's authority number", int(f.Leader.GetView().GetAuthority().Number), 0)
	f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "confirmed"))
	f.commitAction(ledgertest.NewAdministratorChange(f.Leader.GetView().GetAuthority(), "dana"))
	f.confirmed = f.Leader.GetView().GetAuthority()
	return f
}

func (f conflictFixture) requireFollowedAuthority(expected *protocol.Authority) {
	f.Helper()
	for _, replica := range f.Genesis.Referees {
		if actual := f.Authorities[replica.Name].GetAuthority(); actual.ComputeDigest() != expected.ComputeDigest() {
			f.Fatalf("%s follows authority %d with digest %s, expected %d with %s", replica.Name, actual.Number,
				actual.ComputeDigest(), expected.Number, expected.ComputeDigest())
		}
	}
}

// One operator sends the abandoned change before the others send theirs.
func TestRestoredReplicasFollowTheAuthorityOfMostOperators(t *testing.T) {
	f := startConflictFixture(t)
	faulty, forgedCount := f.Genesis.Operators[len(f.Operators)-1].SigningKey, 0
	f.Intercept = func(m *refereetest.Message) {
		if sent, isChanges := m.Content.(*message.AuthorityChanges); isChanges && m.From == faulty {
			sent.Changes = f.abandoned.ListChanges(0)
			forgedCount++
		} else if isChanges {
			m.Delay = 100 * time.Millisecond
		}
	}
	f.RestoreBackup(f.backup)
	if forgedCount == 0 {
		t.Fatal("no operator has sent the abandoned change")
	}
	f.requireFollowedAuthority(f.confirmed)
	f.AcceptLossAsAdministrators()
	f.RestartAllReplicas()
	f.WaitForLeader()
	f.requireFollowedAuthority(f.confirmed)
	f.requireFollowedAuthority(f.Leader.GetView().GetAuthority())
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")})
}

func TestBackupOfTheAbandonedBranchDoesNotReplaceAConfirmedChange(t *testing.T) {
	f := startConflictFixture(t)
	for index := range f.Replicas {
		f.RestoreDisk(index, f.abandonedBackup)
	}
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the conflict number", int(f.confirmed.FindConflictNumber(f.Replicas[0].GetView().GetAuthority())), 1)
	f.requireFollowedAuthority(f.confirmed)
}
