package signingservice_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// addCertificate gives the first tenant a second certificate, so that it stays active without the first.
func (f *fixture) addCertificate() signature.PublicKey {
	party := protocol.Party{Name: f.Genesis.Tenants[0].Name, Key: protocoltest.NewKey("second").GetPublicKey()}
	f.RequireSuccess(f.SubmitAction(&record.AddTenantKey{Party: party}))
	return party.Key
}

// startRevocation revokes the first certificate. The result is 0 until it holds the record's ledger index.
func (f *fixture) startRevocation() *uint64 {
	signed := &record.SignedAction{Expiry: record.NewTimestamp(f.ReadWallClock().Add(time.Hour)),
		Action: &record.RevokeTenantKey{Party: f.Genesis.Tenants[0]}}
	signed.Approvals = ledgertest.SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
	revocationIndex := new(uint64)
	f.Leader.SubmitAdminAction(signed, func(index uint64, err error) {
		f.RequireSuccess(err)
		*revocationIndex = index
	})
	return revocationIndex
}

func (f *fixture) startExport(callerKey signature.PublicKey) *refereetest.Call {
	call := &refereetest.Call{GenerationCount: 1}
	f.Leader.SubmitTenantRecordAs(callerKey, f.newRequest(protocol.PurposeExport), func(_ uint64, err error) {
		call.IsFinished, call.Err = true, err
	})
	return call
}

func (f *fixture) requireNoRequestAfter(revocationIndex uint64) {
	f.Helper()
	f.Loop.Advance(15 * time.Second)
	view := f.Leader.GetView()
	for index := revocationIndex; index < view.Size; index++ {
		var entry record.Record
		f.RequireSuccess(wire.Decode(protocoltest.Require(view.GetEntry(index)), &entry))
		switch entry.Body.(type) {
		case *record.SpendingRequest, *record.Open:
			f.Fatalf("ledger index %d holds a %T, after the revocation at %d", index, entry.Body, revocationIndex)
		}
	}
}

func TestNoRequestIsRecordedAfterTheRevocationOfItsCertificate(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	firstKey, secondKey := f.Genesis.Tenants[0].Key, f.addCertificate()
	// These calls start while the revocation is proposed and not applied, and the last ones after it.
	var calls []*refereetest.Call
	revocationIndex := f.startRevocation()
	for isApplied := false; !isApplied; f.Loop.Advance(200 * time.Microsecond) {
		isApplied = *revocationIndex != 0
		calls = append(calls, f.startSignature(f.newRequest(protocol.PurposeSign)), f.startExport(firstKey),
			f.StartCreate(f.Leader, fmt.Sprint("vault-", len(calls))))
	}
	if len(calls) < 9 {
		t.Fatalf("%d calls overlap the revocation, expected at least 9", len(calls))
	}
	f.requireNoRequestAfter(*revocationIndex)
	for _, call := range calls[6:] {
		f.RequireRefusal(f.WaitForCall(call, time.Second), refusal.Unauthenticated)
	}
	f.RequireSuccess(f.WaitForCall(f.startSignatureAs(secondKey, f.newRequest(protocol.PurposeSign)), time.Second))
	f.RequireSuccess(f.WaitForCall(f.startExport(secondKey), time.Second))
}

func TestRevocationEndsQueuedAndRunningRequests(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	secondKey := f.addCertificate()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.NonceResponse](m) }
	shared, startSize := f.newRequest(protocol.PurposeSign), f.Leader.GetView().Size
	calls := []*refereetest.Call{f.startSignature(shared)}
	f.Loop.Advance(100 * time.Millisecond)
	repeat := f.startSignatureAs(secondKey, shared)
	f.Loop.Advance(100 * time.Millisecond)
	for index := range 300 {
		calls = append(calls, f.startSignature(f.newRequest(protocol.PurposeSign)),
			f.StartCreate(f.Leader, fmt.Sprint("vault-", index)))
	}
	joined := &refereetest.Call{GenerationCount: 1}
	revocationIndex := f.startRevocation()
	f.Leader.CreateKey(secondKey, f.GetOwner("vault-299"),
		protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, func(err error) {
			joined.IsFinished, joined.Err = true, err
		})
	f.WaitUntil("the revocation is applied", time.Second, func() bool { return *revocationIndex != 0 })
	if count := *revocationIndex - startSize; count == 0 || count >= 300 {
		t.Fatalf("%d records precede the revocation, expected running and queued requests", count)
	}
	for _, call := range calls {
		f.RequireRefusal(call.Err, refusal.Unauthenticated)
	}
	f.Intercept = nil
	f.RequireSuccess(f.WaitForCall(repeat, 5*time.Second))
	f.RequireSuccess(f.WaitForCall(joined, 5*time.Second))
	f.Loop.Advance(15 * time.Second)
	if vault, err := f.Leader.GetView().FindVault(f.GetOwner("vault-298")); err == nil && vault.IsIssued() {
		t.Error("a queued request of the revoked certificate has issued a key")
	}
}

func TestReplacementEndsTheRunningJobsOfTheReplacedKey(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	var delayed *refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.SigningResult](m) {
			m.Delay, delayed = time.Second, m
		}
	}
	call := f.startSignature(f.newRequest(protocol.PurposeSign))
	f.WaitUntil("the holders have signed", time.Second, func() bool { return delayed != nil })
	next := protocoltest.NewKey("next").GetSigner()
	f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, next))
	f.RequireRefusal(call.Err, refusal.Rejected)
	f.Loop.Advance(2 * time.Second)
	f.Intercept = nil
	body := f.newRequest(protocol.PurposeSign)
	body.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, next, body.Authorization)
	f.RequireSuccess(f.WaitForCall(f.startSignature(body), time.Second))
}
