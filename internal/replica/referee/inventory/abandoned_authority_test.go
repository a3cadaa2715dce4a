package inventory_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// conflictFixture is a cluster whose first recovery has lost an authority change.
type conflictFixture struct {
	fixture
	abandoned *protocol.Authority
	// backup precedes that change, and abandonedBackup holds it.
	backup, abandonedBackup []byte
}

func startConflictFixture(t *testing.T, version protocol.Version) conflictFixture {
	f := conflictFixture{fixture: startFixture(t, refereetest.Options{ProtocolVersion: version})}
	f.backup = f.TakeBackup()
	initial := f.Leader.GetView().GetAuthority()
	f.commitAction(ledgertest.NewVRFKeyChange(initial, "abandoned"))
	f.abandoned = f.Leader.GetView().GetAuthority()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	f.abandonedBackup = f.TakeBackup()
	for _, tracker := range f.Authorities {
		tracker.ReplaceAuthority(tracker.GetAuthority().FindByNumber(0))
	}
	f.abandonRecords(f.backup)
	f.RequireEqual("the ledger's authority number", int(f.Leader.GetView().GetAuthority().Number), 0)
	return f
}

// confirmChanges commits a change with the number of the abandoned one, and then removes all administrators.
func (f conflictFixture) confirmChanges() *protocol.Authority {
	f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "confirmed"))
	f.commitAction(ledgertest.NewAdministratorChange(f.Leader.GetView().GetAuthority(), "dana"))
	return f.Leader.GetView().GetAuthority()
}

// offerAbandonedChange makes the last operatorCount operators send the abandoned change, and the others theirs after
// delay.
func (f conflictFixture) offerAbandonedChange(operatorCount int, delay time.Duration) {
	registry := f.Leader.GetView().Registry
	f.Intercept = func(m *refereetest.Message) {
		operator := registry.FindOperatorByKey(m.From)
		switch sent, isChanges := m.Content.(*message.AuthorityChanges); {
		case !isChanges:
		case operator != nil && int(operator.ID) >= len(registry.Operators)-operatorCount:
			sent.Changes = f.abandoned.ListChanges(0)
		default:
			m.Delay = delay
		}
	}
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

func TestRestoredReplicasFollowTheAuthorityOfMostOperators(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			f := startConflictFixture(t, version)
			confirmed := f.confirmChanges()
			f.offerAbandonedChange((len(f.Operators)-1)/2, 100*time.Millisecond)
			f.RestoreBackup(f.backup)
			f.requireFollowedAuthority(confirmed)
			f.AcceptLoss()
			f.createKey("vault")
			f.RestartAllReplicas()
			f.WaitForLeader()
			f.requireFollowedAuthority(confirmed)
			f.requireFollowedAuthority(f.Leader.GetView().GetAuthority())
		})
	}
}

func TestReplicasFollowAReinstatedChangeThatNoOperatorHasAnnounced(t *testing.T) {
	f := startConflictFixture(t, protocol.LatestVersion)
	f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "confirmed"))
	confirmed := f.Leader.GetView().GetAuthority()
	f.offerAbandonedChange(1, time.Hour)
	f.RestoreBackup(f.backup)
	f.requireFollowedAuthority(f.abandoned)
	f.AcceptLoss()
	f.requireFollowedAuthority(confirmed)
}

func TestRecordsAreCollectedAgainUnderTheConfirmedReplicaKeys(t *testing.T) {
	f := startConflictFixture(t, protocol.LatestVersion)
	for index, node := range f.Genesis.Referees[:record.CertificationQuorum] {
		name := "new-" + node.Name
		node.Key = ledgertest.NewParty(name).Key
		f.commitAction(ledgertest.NewVRFKeyChange(f.Leader.GetView().GetAuthority(), "vrf-"+name, node))
		f.KeyFiles[node.Name].SigningKey = protocoltest.NewKey(name)
		f.RestartReplica(f.Replicas[index])
		f.Loop.Advance(3 * time.Second)
		f.WaitForLeader()
	}
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")})
	f.commitAction(&record.RevokeAuditor{Name: "later"})
	f.offerAbandonedChange(1, 5*time.Second)
	interceptChanges := f.Intercept
	f.Intercept = func(m *refereetest.Message) {
		interceptChanges(m)
		// The links of a replica refuse the new keys while it follows the abandoned change.
		m.IsDropped = refereetest.HasType[*message.Replication](m) &&
			slices.ContainsFunc(f.Genesis.Referees, func(replica protocol.Party) bool {
				return (replica.Key == m.From || replica.Key == m.To) &&
					f.Authorities[replica.Name].GetAuthority().Number < record.CertificationQuorum
			})
	}
	f.RestoreBackup(f.backup)
	f.requireFollowedAuthority(f.abandoned)
	f.Loop.Advance(5 * time.Second)
	// They are four authority changes, the first recovery and the two actions.
	f.RequireEqual("the missing record count", len(f.ListMissingKeys(f.Replicas[0]).Records), 7)
	f.AcceptLoss()
	f.requireRevokedAuditor("later")
}

func TestKnownIssueBackupHoldsAnAbandonedChange(t *testing.T) {
	f := startConflictFixture(t, protocol.LatestVersion)
	confirmed := f.confirmChanges()
	f.RestoreBackup(f.abandonedBackup)
	knownissue.Bug{Name: "replica-follows-abandoned-change"}.ExpectFailure(t, func() error {
		if !f.Authorities[f.Genesis.Referees[0].Name].GetAuthority().Extends(confirmed) {
			return errors.New("the replica follows the abandoned change of its backup, expected the confirmed ones")
		}
		return nil
	})
}

func TestBackupOfTheAbandonedBranchDoesNotReplaceAConfirmedChange(t *testing.T) {
	f := startConflictFixture(t, protocol.LatestVersion)
	confirmed := f.confirmChanges()
	for index := range f.Replicas {
		f.RestoreDisk(index, f.abandonedBackup)
	}
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the conflict number", int(confirmed.FindConflictNumber(f.Replicas[0].GetView().GetAuthority())), 1)
	f.requireFollowedAuthority(confirmed)
}
