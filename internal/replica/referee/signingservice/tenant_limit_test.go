package signingservice_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// switchToNewTenant makes the fixture act for a new tenant with one vault.
func (f *fixture) switchToNewTenant(name string) {
	party := ledgertest.NewParty(name)
	f.RequireSuccess(f.SubmitAction(&record.AddTenant{Party: party}))
	f.Genesis = new(*f.Genesis)
	f.Genesis.Tenants = []protocol.Party{party}
	f.enrollCredential()
	f.createVault()
}

func TestStalledSignaturesOfOneTenantLeaveJobsForAnother(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	otherKey, otherVault, otherRequest := f.Genesis.Tenants[0].Key, f.publicKey, f.newRequest(protocol.PurposeSign)
	f.switchToNewTenant("stalled")
	stalledVault, stalledIndices, isStalled := f.publicKey, make(map[uint64]bool), false
	f.Intercept = func(m *refereetest.Message) {
		m.Delay = 250 * time.Millisecond // The limiter then admits hundreds of jobs.
		if assignment, isAssignment := m.Content.(*message.SigningAssignment); isAssignment && isStalled &&
			bytes.Contains(assignment.Request.Request.Entry, stalledVault) {
			m.IsDropped, stalledIndices[assignment.Request.Request.Index] = true, true
		}
	}
	var last *refereetest.Call
	for range 1000 { // Only a backlog raises the limit.
		last = f.startSignature(f.newRequest(protocol.PurposeSign))
	}
	f.RequireSuccess(f.WaitForCall(last, time.Minute))
	isStalled = true
	for range 600 {
		f.startSignature(f.newRequest(protocol.PurposeSign))
	}
	f.WaitUntil("400 jobs are stalled", 10*time.Second, func() bool { return len(stalledIndices) >= 400 })
	f.Loop.Advance(time.Second)
	f.publicKey = otherVault
	f.RequireSuccess(f.WaitForCall(f.startSignatureAs(otherKey, otherRequest), 5*time.Second))
}

func TestStalledSignaturesOfThreeTenantsLeaveJobsForAnother(t *testing.T) {
	checkStalledTenants(t, 3)
}

func TestStalledSignaturesOfEightyTenantsLeaveAJobForAnother(t *testing.T) {
	checkStalledTenants(t, 80)
}

// checkStalledTenants stalls 600 signatures of each of three tenants, and then one of each further tenant.
func checkStalledTenants(t *testing.T, tenantCount int) {
	f := startEnrolledCluster(t, refereetest.Options{})
	otherKey, otherVault, otherRequest := f.Genesis.Tenants[0].Key, f.publicKey, f.newRequest(protocol.PurposeSign)
	var stalledStarts []func()
	names := []string{"first", "second", "third"}
	for len(names) < tenantCount {
		names = append(names, fmt.Sprint("stalled-", len(names)))
	}
	for _, name := range names {
		f.switchToNewTenant(name)
		genesis, publicKey := f.Genesis, f.publicKey
		stalledStarts = append(stalledStarts, func() {
			f.Genesis, f.publicKey = genesis, publicKey
			f.startSignature(f.newRequest(protocol.PurposeSign))
		})
	}
	isStalled := false
	f.Intercept = func(m *refereetest.Message) {
		m.Delay = 250 * time.Millisecond // The limiter then admits hundreds of jobs.
		assignment, isAssignment := m.Content.(*message.SigningAssignment)
		m.IsDropped = isAssignment && isStalled && !bytes.Contains(assignment.Request.Request.Entry, otherVault)
	}
	for range 600 {
		f.Loop.Advance(time.Second / 100)
		stalledStarts[0]()
	}
	f.Loop.Advance(4 * time.Second)
	isStalled = true
	for _, startSignature := range stalledStarts[:3] {
		for range 600 {
			startSignature()
		}
	}
	f.Loop.Advance(2 * time.Second)
	for _, startSignature := range stalledStarts[3:] {
		startSignature()
	}
	f.Loop.Advance(time.Second)
	f.publicKey = otherVault
	f.RequireSuccess(f.WaitForCall(f.startSignatureAs(otherKey, otherRequest), 5*time.Second))
}

func TestStalledSignaturesOfManyTenantsDelayNoOtherTenant(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	otherKey, otherVault := f.Genesis.Tenants[0].Key, f.publicKey
	otherRequests := []*record.SpendingRequest{f.newRequest(protocol.PurposeSign), f.newRequest(protocol.PurposeSign)}
	var stalledStarts []func()
	for index := range 120 {
		f.switchToNewTenant(fmt.Sprint("stalled-", index))
		tenantKey, request := f.Genesis.Tenants[0].Key, f.newRequest(protocol.PurposeSign)
		stalledStarts = append(stalledStarts, func() { f.startSignatureAs(tenantKey, request) })
	}
	f.Intercept = func(m *refereetest.Message) {
		assignment, isAssignment := m.Content.(*message.SigningAssignment)
		m.IsDropped = isAssignment && !bytes.Contains(assignment.Request.Request.Entry, otherVault)
	}
	f.publicKey = otherVault
	for _, otherRequest := range otherRequests {
		for _, startSignature := range stalledStarts {
			startSignature()
		}
		f.Loop.Advance(100 * time.Millisecond)
		f.RequireSuccess(f.WaitForCall(f.startSignatureAs(otherKey, otherRequest), 2*time.Second))
		f.Loop.Advance(12 * time.Second)
	}
}

// The coordinators' messages queue, so overdue signatures may only be slow. All of them at once would time out.
func TestOverdueSignaturesKeepTheirCapacityWhileTheCoordinatorsLinksAreFull(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	var starts []func()
	for index := range 100 {
		f.switchToNewTenant(fmt.Sprint("slow-", index))
		tenantKey, request := f.Genesis.Tenants[0].Key, f.newRequest(protocol.PurposeSign)
		starts = append(starts, func() { f.startSignatureAs(tenantKey, request) })
	}
	assignedIndices := make(map[uint64]bool)
	f.Intercept = func(m *refereetest.Message) {
		if protocol.ContainsParty(f.Genesis.Coordinators, m.From) {
			m.Delay = 5 * time.Second
		}
		if assignment, isAssignment := m.Content.(*message.SigningAssignment); isAssignment {
			assignedIndices[assignment.Request.Request.Index] = true
		}
	}
	for _, startSignature := range starts {
		startSignature()
	}
	f.Loop.Advance(4 * time.Second)
	f.RequireEqual("the number of started signatures", len(assignedIndices), 2*scheduler.InitialLimit)
}
