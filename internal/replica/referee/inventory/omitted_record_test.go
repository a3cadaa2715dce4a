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
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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

// hideReturnedRecords makes the leader of a recovery discard the records that operators return to every replica, and
// with discardsForwarded those of its followers too.
func (f fixture) hideReturnedRecords(discardsForwarded bool) {
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		switch leader := f.Replicas[0].GetLeadership().Leader; {
		case !isPage || !discardsForwarded && protocol.ContainsParty(f.Genesis.Referees, m.From):
		case leader == 0: // Any replica may become the leader.
			m.IsDropped = true
		case m.To == f.Genesis.Referees[leader-1].Key:
			page.Entries = nil
		}
	}
}

// startOmittedRevocation returns a fixture whose leader has recorded a recovery without the tenant's revocation.
func startOmittedRevocation(t *testing.T, discardsForwarded bool) fixture {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.commitAction(&record.RevokeTenantKey{Party: f.Genesis.Tenants[0]})
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.hideReturnedRecords(discardsForwarded)
	f.AcceptLossAsAdministrators()
	return f
}

func (f fixture) requireRevokedTenant() {
	f.Helper()
	f.RequireEqual("the number of serving replicas", f.countServingReplicas(), len(f.Replicas))
	for index, n := range f.Replicas {
		if !n.GetView().Registry.FindTenantByKey(f.Genesis.Tenants[0].Key).IsRevoked {
			f.Fatalf("replica %d serves a ledger in which the revoked certificate is valid", index)
		}
	}
}

func TestLeaderCannotOmitAReturnedRevocation(t *testing.T) {
	f := startOmittedRevocation(t, true)
	f.RequireEqual("the number of serving replicas", f.countServingReplicas(), 1)
	f.RequireEqual("the number of records that a follower lists", len(f.ListMissingKeys(f.Followers[0]).Records), 1)
	hideRecords := f.Intercept
	f.Intercept = func(m *refereetest.Message) {
		hideRecords(m)
		if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature &&
			m.From != f.Leader.GetIdentityKey() && signed.Size > f.Leader.GetView().GetLatestRecovery().Index {
			t.Errorf("a follower signed ledger size %d, which covers the recovery", signed.Size)
		}
	}
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")})

	f.Intercept = nil
	f.RestartAllReplicas()
	f.Loop.Advance(10 * time.Second)
	f.requireRevokedTenant()
}

func TestRepeatedRecoveryReinstatesAnOmittedRevocation(t *testing.T) {
	f := startOmittedRevocation(t, true)
	f.AcceptLossAsTenant()
	f.authorizeRecovery(f.Leader.GetView().GetAuthority(), f.Followers...)
	f.Intercept = nil
	f.Loop.Advance(15 * time.Second)
	f.requireRevokedTenant()
}

func TestRecordThatOnlyFollowersReceiveIsReinstated(t *testing.T) {
	startOmittedRevocation(t, false).requireRevokedTenant()
}

func TestFollowersWithoutOperatorsCompleteARecovery(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.loseRevocation()
	f.Intercept = func(m *refereetest.Message) {
		leader, receiver := int(f.Replicas[0].GetLeadership().Leader), protocol.FindParty(f.Genesis.Referees, m.To)
		m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) && receiver >= 0 &&
			(leader == 0 || receiver != leader-1 && receiver != leader%protocol.RefereeCount)
	}
	f.AcceptLoss()
	f.RequireEqual("the number of serving replicas", f.countServingReplicas(), len(f.Replicas))
	f.requireRevokedAuditor("former")
}

func TestKnownIssueLeaderOmitsAReturnedClosing(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	publicKey := f.createKey("vault")
	backup := f.TakeBackup()
	f.closeVault(publicKey)
	f.RestoreBackup(backup)
	f.hideReturnedRecords(true)
	f.AcceptLoss()
	knownissue.Bug{Name: "leader-omits-returned-record"}.ExpectFailure(t, func() error {
		if f.getVaultState("vault") == ledger.VaultClosed || f.countServingReplicas() <= 1 {
			return nil
		}
		f.requireListedClosing(f.ListMissingKeys(f.Followers[0]), publicKey)
		return errors.New("followers serve a ledger in which the closed vault is open")
	})
}
