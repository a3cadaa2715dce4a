package signingservice_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const shortEnrollmentDelay = 70 * time.Second

func startPendingEnrollment(t *testing.T) *fixture {
	settings := machine.Settings{EnrollmentDelay: shortEnrollmentDelay}
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{Settings: settings})}
	f.createVault()
	f.enrollCredential()
	f.Loop.Advance(2 * time.Second)
	return f
}

func (f *fixture) isEnrollmentActive() bool {
	return protocoltest.Require(f.Leader.GetView().GetEnrollment(f.Genesis.Tenants[0].Name)).Chain != nil
}

// requireActivationBetween counts from the time at which the leader serves reads again.
func (f *fixture) requireActivationBetween(minTime, maxTime time.Duration) {
	f.Helper()
	f.WaitUntil("the leader serves reads", 10*time.Second, func() bool { return f.Leader.CheckReadLease() == nil })
	if f.Loop.Advance(minTime); f.isEnrollmentActive() {
		f.Fatalf("the enrollment is active within %v of the outage", minTime)
	}
	f.WaitUntil("the enrollment is active", maxTime-minTime, f.isEnrollmentActive)
}

func TestWitnessOutageDoesNotCountTowardTheEnrollmentDelay(t *testing.T) {
	f := startPendingEnrollment(t)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = protocol.FindParty(f.Genesis.Referees, m.From) < 0 || protocol.FindParty(f.Genesis.Referees, m.To) < 0
	}
	if f.Loop.Advance(2 * shortEnrollmentDelay); f.Leader.CheckReadLease() == nil {
		t.Fatal("the leader still serves reads")
	}
	f.Intercept = nil
	// The lease lasts for up to 10 s of the outage, and the last probe for 3 s more.
	f.requireActivationBetween(shortEnrollmentDelay-16*time.Second, shortEnrollmentDelay)
}

func TestEnrollmentDelayDoesNotEndWhileAllReplicasAreDown(t *testing.T) {
	f := startPendingEnrollment(t)
	f.WallClockOffset = 2 * shortEnrollmentDelay
	f.RestartAllReplicas()
	f.WaitForLeader()
	f.requireActivationBetween(shortEnrollmentDelay/7-time.Second, shortEnrollmentDelay/7+5*time.Second)
}

func TestOneRestartingReplicaDoesNotProlongTheEnrollmentDelay(t *testing.T) {
	f := startPendingEnrollment(t)
	index := slices.Index(f.Replicas, f.Followers[0])
	for range shortEnrollmentDelay / (5 * time.Second) {
		f.RestartReplica(f.Replicas[index])
		f.Loop.Advance(5 * time.Second)
	}
	f.WaitUntil("the enrollment is active", time.Second, f.isEnrollmentActive)
}

func TestLeaderCannotOmitACancellation(t *testing.T) {
	f := startPendingEnrollment(t)
	getEnrollment := func() *state.Enrollment {
		return protocoltest.Require(f.Leader.GetView().GetEnrollment(f.Genesis.Tenants[0].Name))
	}
	id := getEnrollment().ID
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CancellationNotice](m) && m.To == f.Leader.GetIdentityKey()
	}
	f.Followers[0].SubmitTenantRecord(&record.CancelEnrollment{ID: id, Signature: *ledgertest.SignDigest(
		protocoltest.NewKey(id.Tenant).GetSigner(), id.ComputeCancellationDigest(f.Genesis.ClusterID))},
		func(uint64, error) {})
	if f.Loop.Advance(shortEnrollmentDelay + 10*time.Second); getEnrollment().Pending == nil {
		t.Fatalf("the enrollment is %+v, expected that it stays pending under this leader", getEnrollment())
	}
	f.Intercept = nil
	f.WaitUntil("the enrollment is discarded", 2*time.Second, func() bool { return getEnrollment().Pending == nil })
	f.enrollCredential()
	f.WaitUntil("the next enrollment is active", shortEnrollmentDelay+5*time.Second, f.isEnrollmentActive)
}

func TestForgedCancellationDoesNotProlongTheEnrollmentDelay(t *testing.T) {
	f := startPendingEnrollment(t)
	id := record.EnrollmentID{Tenant: f.Genesis.Tenants[0].Name, Sequence: 1}
	forged := record.CancelEnrollment{ID: id, Signature: *ledgertest.SignDigest(successor,
		id.ComputeCancellationDigest(f.Genesis.ClusterID))}
	for _, replica := range f.Replicas {
		if replica != f.Followers[0] {
			f.SendMessage(f.Followers[0].GetIdentityKey(), replica.GetIdentityKey(),
				&message.CancellationNotice{CancelEnrollment: forged})
		}
	}
	f.WaitUntil("the enrollment is active", shortEnrollmentDelay, f.isEnrollmentActive)
}

func TestHoldersWithNewDisksDoNotRepeatTheEnrollmentDelay(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	f.enrollCredential()
	f.Loop.Advance(61 * time.Second)
	f.WallClockOffset = protocol.DefaultEnrollmentDelay / 2
	for _, member := range f.GetKey(f.Leader, "vault").Descriptor.Members {
		f.EmptyDataDirectory(member.Operator)
		f.Loop.Advance(3 * time.Second)
	}
	f.WallClockOffset = protocol.DefaultEnrollmentDelay
	f.WaitUntil("the enrollment is active", 10*time.Second, f.isEnrollmentActive)
	f.requireSignature(5 * time.Second)
}
