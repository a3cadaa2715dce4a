package signingservice_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// changeRequest returns a copy of body with a later expiry, the result of change, and a new signature.
func (f *fixture) changeRequest(
	body *record.SpendingRequest, change func(*protocol.Authorization),
) *record.SpendingRequest {
	changed := *body
	changed.Authorization.Expiry++
	change(&changed.Authorization)
	changed.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, changed.Authorization)
	return &changed
}

// Forty runs would exceed what holders accept for one authorization.
func TestRepeatedRequestsShareOneRecordAndOneRun(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Loop.Advance(time.Second)
	body, size := f.newRequest(protocol.PurposeSign), int(f.Leader.GetView().Size)
	var calls []*refereetest.Call
	for range 20 {
		calls = append(calls, f.startSignature(body))
	}
	for _, call := range calls {
		f.RequireSuccess(f.WaitForCall(call, time.Second))
	}
	for range 20 {
		repeat := f.changeRequest(body, func(*protocol.Authorization) {})
		f.RequireSuccess(f.WaitForCall(f.startSignature(repeat), time.Second))
	}
	other := f.changeRequest(body, func(authorization *protocol.Authorization) { authorization.MessageDigest[0] ^= 1 })
	f.RequireRefusal(f.WaitForCall(f.startSignature(other), time.Second), refusal.Rejected)
	f.RequireEqual("the ledger size", int(f.Leader.GetView().Size), size+1)
	f.RequireEqual("the attempt count", f.countAttempts(), 1)
}

func TestRequestThatFailedIsSignedUnderItsFirstRecord(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Loop.Advance(time.Second)
	body := f.newRequest(protocol.PurposeSign)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.NonceResponse](m) }
	f.RequireRefusal(f.WaitForCall(f.startSignature(body), 11*time.Second), refusal.InProgress)
	size := int(f.Leader.GetView().Size)
	f.Intercept = nil
	f.RequireSuccess(f.WaitForCall(f.startSignature(f.changeRequest(body, func(*protocol.Authorization) {})), time.Second))
	f.RequireEqual("the ledger size", int(f.Leader.GetView().Size), size)
}

func TestRepeatedRequestConsumesItsOwnApprovals(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.enrollApprovers(credential)
	approveRequest := func(body *record.SpendingRequest, lifetime time.Duration) *record.SpendingRequest {
		approved := *body
		approved.Approvals = f.approveAuthorization(body.Authorization, lifetime, firstApprover, secondApprover,
			policyService)
		return &approved
	}
	body := f.newRequest(protocol.PurposeSign)
	f.RequireSuccess(f.WaitForCall(f.startSignature(approveRequest(body, time.Hour)), time.Second))
	repeat, size := approveRequest(body, 2*time.Hour), int(f.Leader.GetView().Size)
	for range 2 {
		for _, call := range []*refereetest.Call{f.startSignature(repeat), f.startSignature(repeat)} {
			f.RequireSuccess(f.WaitForCall(call, time.Second))
		}
	}
	otherID := f.changeRequest(repeat, func(authorization *protocol.Authorization) { authorization.RequestID[0] ^= 1 })
	refused := f.RequireRefusal(f.WaitForCall(f.startSignature(otherID), time.Second), refusal.Rejected)
	if !strings.Contains(refused.Message, "the approvals were used") {
		t.Errorf("the refusal is %q, expected that the approvals were used", refused.Message)
	}
	f.RequireEqual("the ledger size", int(f.Leader.GetView().Size), size+1)
	f.RequireEqual("the attempt count", f.countAttempts(), 1)

	unused, forged := approveRequest(otherID, 3*time.Hour), approveRequest(body, 3*time.Hour)
	forged.Approvals.Expiry++
	for name, request := range map[string]*record.SpendingRequest{"a new request ID": unused, "forged approvals": forged,
		"used approvals": repeat} {
		command := state.NewCommand(f.ReadWallClock(), &record.ConsumeApprovals{Request: *request})
		if f.Leader.GetView().CheckCommand(command) == nil {
			t.Errorf("the ledger consumes the approvals of a request with %s", name)
		}
	}
	f.RequireSuccess(f.WaitForCall(f.startSignature(unused), time.Second))
}
