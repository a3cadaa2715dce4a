package inventory_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// A leader can be the only replica with a certified checkpoint for a while, so that every operator asks it for a page.
func TestOneReplicaCannotHideARevocationFromAllOperators(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup, faulty, areOthersSilent := f.TakeBackup(), f.Genesis.Referees[0].Key, true
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		switch {
		case !isPage || !protocol.ContainsParty(f.Genesis.Referees, m.From):
		case m.From != faulty:
			m.IsDropped = areOthersSilent
		case len(page.Entries) < 2:
			m.IsDropped = true
		default:
			page.Entries = page.Entries[1:]
		}
	}
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")})
	f.Loop.Advance(5 * time.Second)
	areOthersSilent = false
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
}

// hideReturnedRecords makes the leader of a recovery discard the records that operators return to every replica.
func (f fixture) hideReturnedRecords() {
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		switch leader := f.Replicas[0].GetLeadership().Leader; {
		case !isPage:
		case leader == 0: // Any replica may become the leader.
			m.IsDropped = true
		case m.To == f.Genesis.Referees[leader-1].Key:
			page.Entries = nil
		}
	}
}

func TestLeaderCannotOmitAReturnedRevocation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, tenant := f.TakeBackup(), f.Genesis.Tenants[0]
	f.commitAction(&record.RevokeTenantKey{Party: tenant})
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.hideReturnedRecords()
	f.AcceptLossAsAdministrators()
	knownissue.Bug{Name: "leader-omits-returned-record"}.ExpectFailure(t, func() error {
		if f.Followers[0].GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked || f.countServingReplicas() <= 1 {
			return nil
		}
		f.RequireEqual("the number of records that a follower lists", len(f.ListMissingKeys(f.Followers[0]).Records), 1)
		return errors.New("followers serve a ledger in which the revoked certificate is valid")
	})
}

func TestKnownIssueLeaderOmitsAReturnedClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey := f.createKey("vault")
	backup := f.TakeBackup()
	f.closeVault(publicKey)
	f.RestoreBackup(backup)
	f.hideReturnedRecords()
	f.AcceptLoss()
	knownissue.Bug{Name: "leader-omits-returned-record"}.ExpectFailure(t, func() error {
		if f.getVaultState("vault") == ledger.VaultClosed || f.countServingReplicas() <= 1 {
			return nil
		}
		f.requireListedClosing(f.ListMissingKeys(f.Followers[0]), publicKey)
		return errors.New("followers serve a ledger in which the closed vault is open")
	})
}

func TestKnownIssueLeaderOmitsAReturnedEnrollment(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.enrollKey("confirmed")
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.hideReturnedRecords()
	f.AcceptLossAsAdministrators()
	knownissue.Bug{Name: "leader-omits-returned-record"}.ExpectFailure(t, f.checkEnrollmentIsReinstated)
}

// checkEnrollmentIsReinstated also requires that a follower lists a missing enrollment, and nothing else.
func (f fixture) checkEnrollmentIsReinstated() error {
	err := f.checkActiveKey("confirmed")
	if err == nil || f.countServingReplicas() <= 1 {
		return nil
	}
	f.RequireEqual("the number of records that a follower lists", len(f.ListMissingKeys(f.Followers[0]).Records), 1)
	return err
}

// The leader proposes every returned record, but revokes a certificate before the enrollment that it has signed.
func TestKnownIssueLeaderReordersReturnedRecords(t *testing.T) {
	for name, isReordered := range map[string]bool{"in order": false, "reordered": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			backup := f.TakeBackup()
			f.enrollKey("confirmed")
			f.commitAction(&record.RevokeTenantKey{Party: f.Genesis.Tenants[0]})
			view := f.Leader.GetView()
			revocation := &ledger.Command{Record: *protocoltest.Require(view.GetRecord(view.Size - 1))}
			f.Loop.Advance(5 * time.Second)
			f.RestoreBackup(backup)
			f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
			f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
			f.Loop.Advance(5 * time.Second)
			if leader := f.Replicas[f.Replicas[0].GetLeadership().Leader-1]; isReordered {
				f.RequireSuccess(leader.GetReplica().Propose(wire.Encode(revocation), func(any, error) {}))
			}
			f.Intercept = nil
			f.WaitForLeader()
			f.Loop.Advance(10 * time.Second)
			if !f.Leader.GetView().Registry.FindTenantByKey(f.Genesis.Tenants[0].Key).IsRevoked {
				t.Fatal("the revocation is not reinstated")
			}
			if isReordered {
				knownissue.Bug{Name: "leader-omits-returned-record"}.ExpectFailure(t, f.checkEnrollmentIsReinstated)
			} else {
				f.RequireSuccess(f.checkActiveKey("confirmed"))
			}
		})
	}
}
