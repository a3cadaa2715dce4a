package inventory_test

import (
	"slices"
	"strings"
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
)

func TestRecoveryReinstatesExpiredActionsAcrossAChangeOfAdministrators(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, certificate := f.TakeBackup(), f.Genesis.Tenants[0]
	f.commitAction(&record.AddTenantKey{Party: protocol.Party{Name: f.tenant, Key: ledgertest.NewParty("second").Key}})
	f.commitAction(ledgertest.NewAdministratorChange(f.Leader.GetView().GetAuthority(), "dana"))
	f.commitAction(&record.RevokeTenantKey{Party: certificate})
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 3)
	f.AcceptLoss()
	for _, n := range f.Replicas {
		view := n.GetView()
		if !view.Registry.FindTenantByKey(certificate.Key).IsRevoked || view.GetAuthority().Administrators[0].Name != "dana" {
			t.Fatal("the revoked certificate or the removed administrator has returned")
		}
	}
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 0)
}

func TestRetirementIsReinstatedWithTheFirstEpochOfALateGenesisOperator(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 5, StoppedOperatorCount: 1})
	f.createKey("vault")
	backup := f.TakeBackup()
	f.StartOperator(f.Genesis.Operators[4].Name)
	f.Loop.Advance(5 * time.Second)
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name})
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if operator := f.Leader.GetView().Registry.Operators[0]; operator.Status == ledger.StatusActive {
		t.Fatalf("%s is active, expected retiring or retired", operator.Name)
	}
}

func TestPagesOfRetainedRecordsAreCopiedAndReturned(t *testing.T) {
	const pairCount = 40
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	for index := range pairCount {
		name := "auditor-" + strings.Repeat("x", index+1)
		f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)})
		f.commitAction(&record.RevokeAuditor{Name: name})
	}
	f.Intercept = nil
	f.Loop.Advance(time.Second)
	f.RequireEqual("the returned record count", len(f.RestoreBackup(backup).Records), 2*pairCount)
	f.AcceptLoss()
	f.requireRevokedAuditor("auditor-" + strings.Repeat("x", pairCount))
}

func TestReplacedSpendingKeyDoesNotSignAfterARestore(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("leaked")
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("successor")))
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if f.signMessage(publicKey, "leaked") == nil {
		t.Error("a spending key that the tenant replaced after the backup signs")
	}
	f.RequireSuccess(f.signMessage(publicKey, "successor"))
}

// The cancellation reaches no operator, so only the record of the recovery can prevent the activation.
func TestRestoreDoesNotActivateACanceledSpendingKey(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, enroll := f.createKey("vault"), f.enrollKey("canceled")
	f.Loop.Advance(5 * time.Second)
	backup := f.TakeBackup()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetentionNotice](m) }
	f.commitTenantRecord(&record.CancelEnrollment{ID: enroll.ID, Signature: *ledgertest.SignDigest(deriveSigner(f.tenant),
		enroll.ID.ComputeCancellationDigest(f.Genesis.ClusterID))})
	f.WallClockOffset = protocol.DefaultEnrollmentDelay
	f.RestoreBackup(backup)
	f.AcceptLoss()
	if f.signMessage(publicKey, "canceled") == nil {
		t.Error("the holders signed for the canceled spending key")
	}
	f.enrollKey("next")
	f.Loop.Advance(5 * time.Second)
	f.WallClockOffset += protocol.DefaultEnrollmentDelay
	f.Loop.Advance(5 * time.Second)
	f.RequireSuccess(f.signMessage(publicKey, "next"))
}

func TestReplicasServeNothingUntilMostOperatorsHaveReturnedTheirRecords(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.loseRevocation()
	silent := f.Genesis.Operators[:2]
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.ContainsFunc(silent, func(a protocol.Admission) bool { return a.SigningKey == m.From })
	}
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), 0)

	f.RestartAllReplicas()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count after a restart", f.countServingReplicas(), 0)
	problems := f.Replicas[0].GetStatus().Problems
	if !strings.Contains(problems[0].Description, "2 of 4 operators") || f.Replicas[0].CheckReadiness() == nil {
		t.Fatalf("the replica is ready, or its problems are %+v", problems)
	}

	silent = silent[:1]
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the serving replica count with three operators", f.countServingReplicas(), protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}

func TestReplicaThatMissedTheAuthorizationLearnsItFromItsPeers(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.loseRevocation()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas[:3]...)
	f.Loop.Advance(20 * time.Second)
	if !f.Replicas[4].GetReplica().GetStatus().Running {
		t.Fatal("the last replica has not rejoined")
	}
	f.RequireEqual("the serving replica count", f.countServingReplicas(), 0)
}

func TestUnauthorizedRecoveryNoticeStopsNoReplica(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	_, unsigned := refereetest.SignRecovery(f.Genesis.GetAuthority(), f.Leader.GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	expired := &record.SignedAction{Expiry: 1, Action: unsigned.Action}
	expired.Approvals = ledgertest.SignAsQuorum(f.Genesis, expired.ComputeDigest(f.Genesis.ClusterID))
	unsigned.Approvals = expired.Approvals
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	for _, authorization := range []*record.SignedAction{unsigned, expired} {
		f.SendMessage(f.Genesis.Referees[0].Key, f.Genesis.Referees[1].Key,
			&message.RecoveryNotice{Authorization: wire.Encode(authorization)})
	}
	f.Loop.Advance(time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
}

// The API would accept the removed administrator only from a replica that has not reached any operator yet.
func TestRecoveryByARemovedAdministratorServesNothing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.commitAction(ledgertest.NewAdministratorChange(f.Genesis.GetAuthority(), "dana"))
	current := f.Leader.GetView().GetAuthority()
	f.RestoreBackup(backup)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), 0)
	f.authorizeRecovery(current, f.Replicas...)
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
}

func TestOperatorCannotReturnARecordThatWasNeverCertified(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	uncommitted := ledgertest.SignCurrentAction(f.Genesis.GetAuthority(), &record.RevokeTenant{Name: f.tenant})
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && m.From == f.Genesis.Operators[0].SigningKey {
			for index := range page.Entries {
				page.Entries[index].Entry = wire.Encode(&record.Record{Body: uncommitted})
			}
		}
	}
	f.loseRevocation()
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
	if f.Leader.GetView().Registry.FindTenantByKey(f.Genesis.Tenants[0].Key).IsRevoked {
		t.Error("the recovery applied an action that the lost ledger never held")
	}
}

func TestOperatorsCopyFromAnotherReplicaIfTheirsForgesOrWithholds(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	honest := f.Genesis.Referees[4].Key
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && m.From != honest &&
			protocol.ContainsParty(f.Genesis.Referees, m.From) {
			m.IsDropped = m.From == f.Genesis.Referees[0].Key
			page.Entries[0].Index += 1000
		}
	}
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	backup := f.TakeBackup()
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.Loop.Advance(5 * time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
}

func TestSecondRestoreOfTheSameBackupReinstatesBothBranches(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.CreateKeys(f.Leader, 3) // The reinstated record gets a lower index than the original.
	f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.commitAction(&record.RevokeAuditor{Name: "former"})
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.requireRevokedAuditor("former")
	f.createKey("later")
}

func TestOperatorIgnoresARecoveryThatNoAdministratorSigned(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("vault")
	for _, isSigned := range []bool{false, true} {
		_, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), &record.Checkpoint{Size: 1}, f.ReadWallClock())
		if !isSigned {
			authorization.Approvals[0].Signature = protocoltest.NewKey("other").Sign(protocol.Digest{})
		}
		entry := wire.Encode(&record.Record{Body: authorization})
		checkpoint := record.Checkpoint{Size: 1, Root: record.ComputeEntryDigest(entry)}
		checkpoint.Approvals = ledgertest.SignAsReplicas(f.Genesis, checkpoint.ComputeDigest(f.Genesis.ClusterID), 3)
		f.Sent = nil
		f.SendMessage(f.Genesis.Referees[0].Key, f.Genesis.Operators[0].SigningKey,
			&message.CertifiedAction{CertifiedEntry: record.CertifiedEntry{Checkpoint: checkpoint, Entry: entry}})
		f.Loop.Advance(10 * time.Millisecond)
		isReplayed := slices.ContainsFunc(refereetest.ListSent[*message.CertifiedOutcomeRequest](f.Cluster),
			func(request *message.CertifiedOutcomeRequest) bool { return request.After == 0 })
		if isReplayed != isSigned {
			t.Errorf("isSigned is %t, and isReplayed is %t", isSigned, isReplayed)
		}
	}
}
