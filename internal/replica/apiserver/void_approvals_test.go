package apiserver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SignMessage reports errAdmitted instead of checking the request.
func (*virtualReplica) SignMessage(context.Context, *signingservice.SignRequest) (signingservice.Signature, error) {
	return signingservice.Signature{}, errAdmitted
}

var errAdmitted = refusal.New(refusal.Rejected, "the request has reached the ledger")

func TestRemovalVoidsAnApprovalEvenIfItsApproverReturns(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		host := s.connectClient(t, "alice", s.endpoints...)
		enrollApprovers := func(keyName string, policy client.ApprovalPolicy) {
			protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey(keyName), policy,
				ledgertest.GetRecoveryKey("alice")))
			time.Sleep(time.Second)
		}
		createRequest := func(approvers ...string) *client.SignatureRequest {
			request := protocoltest.Require(host.CreateSignatureRequest(t.Context(), "vault",
				client.RequestContent{Message: []byte("payment"), Lifetime: 5 * time.Minute}))
			for _, approver := range approvers {
				requireSuccess(t, request.Approve(deriveSigner(approver+" approver")))
			}
			return request
		}
		requireResult := func(request *client.SignatureRequest, expectedText string) {
			t.Helper()
			requireError(t, selectError(host.SubmitSignatureRequest(t.Context(), request, deriveSigner("next"),
				client.PSBTOptions{})), client.ErrConflict, expectedText)
		}
		enrollApprovers("spending", threeApprovers)
		s.issueTenantKey("alice", "vault")
		voided, sufficient := createRequest("first", "third"), createRequest("first", "second", "third")
		if bytes.Contains(voided.Encode(), []byte("credential_chain")) {
			t.Error("a tenant that has removed no approver gets a request that release 0.5.0 cannot read")
		}
		enrollApprovers("next", twoApprovers)
		requireResult(sufficient, errAdmitted.Error())
		enrollApprovers("next", threeApprovers)
		requireResult(voided, "voids its approval")
		requireResult(sufficient, "voids its approval")
		approvedAgain := createRequest("first", "third")
		requireResult(approvedAgain, errAdmitted.Error())
		// After a last resort, operators return only the highest link, and not a removal before it.
		returned := *s.getChain().Latest
		returned.Sequence = returned.ComputeNextEpochSequence(time.Now())
		s.fixture.CommitCommand(s.newLinkCommand(s.signLink(returned)))
		time.Sleep(time.Second)
		requireResult(approvedAgain, "voids its approval")
		requireResult(createRequest("first", "third"), errAdmitted.Error())
	})
}

func TestVoidedRequestStaysVoidAfterASecondRemoval(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.enrollApproversWithVault(t, protocol.LatestVersion)
		host := s.connectClient(t, "alice", s.endpoints...)
		createRequest := func() *client.SignatureRequest {
			request := protocoltest.Require(host.CreateSignatureRequest(t.Context(), "vault",
				client.RequestContent{Message: []byte("payment")}))
			for _, approver := range []string{"first approver", "second approver"} {
				requireSuccess(t, request.Approve(deriveSigner(approver)))
			}
			return request
		}
		voided := createRequest()
		for index, policy := range []client.ApprovalPolicy{threeApprovers, twoApprovers, threeApprovers, twoApprovers} {
			protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey(fmt.Sprint("spending ", index)), policy,
				ledgertest.GetRecoveryKey("alice")))
		}
		for request, expectedText := range map[*client.SignatureRequest]string{
			voided: "voids its approvals", createRequest(): errAdmitted.Error()} {
			_, err := host.SubmitSignatureRequest(t.Context(), request, deriveSigner("spending 3"), client.PSBTOptions{})
			requireError(t, err, client.ErrConflict, expectedText)
		}
	})
}

// The ledger lacks the link that added the third approver, and the returned link has removed it.
func TestReturnedLinkVoidsTheApprovalOfAnUnlistedApprover(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		restored := client.ApprovalPolicy{Quorum: 1, Approvers: twoApprovers.Approvers}
		extended := client.ApprovalPolicy{Quorum: 1, Approvers: threeApprovers.Approvers}
		protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("spending"), restored, recoveryKey))
		s.issueTenantKey("alice", "vault")
		createRequest := func() *client.SignatureRequest {
			return protocoltest.Require(host.CreateSignatureRequest(t.Context(), "vault",
				client.RequestContent{Message: []byte("payment")}))
		}
		requireResult := func(request *client.SignatureRequest, expectedText string) {
			t.Helper()
			requireSuccess(t, request.Approve(deriveSigner("third approver")))
			requireError(t, selectError(host.SubmitSignatureRequest(t.Context(), request, deriveSigner("next"),
				client.PSBTOptions{})), client.ErrConflict, expectedText)
		}
		// The request file lists the third approver, as one that was created under the lost link does.
		encodeApprover := func(name string) []byte { return fmt.Appendf(nil, "%x", ledgertest.EncodeKey(deriveSigner(name))) }
		voided := protocoltest.Require(client.ParseSignatureRequest(bytes.ReplaceAll(createRequest().Encode(),
			encodeApprover("second approver"), encodeApprover("third approver"))))
		time.Sleep(time.Minute)
		lost := removeBinding(s.prepareLink(t, "returned", &restored))
		s.commitLastResortNow()
		s.fixture.CommitCommand(s.newLinkCommand(lost))
		time.Sleep(time.Minute)
		protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("next"), extended, recoveryKey))
		requireResult(voided, "voids its approval")
		requireResult(createRequest(), errAdmitted.Error())
	})
}

func TestExtendedExpiryDoesNotOutlastAnImmediateRemoval(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("spending"), threeApprovers, recoveryKey))
		s.issueTenantKey("alice", "vault")
		created := protocoltest.Require(host.CreateSignatureRequest(t.Context(), "vault",
			client.RequestContent{Message: []byte("payment")}))
		expiry := time.Now().Add(client.MaxRequestLifetime + 2*time.Minute).UTC().Format(time.RFC3339)
		request := protocoltest.Require(client.ParseSignatureRequest(regexp.MustCompile(`"expiry": ?"[^"]+"`).
			ReplaceAll(created.Encode(), []byte(`"expiry": "`+expiry+`"`))))
		for _, approver := range []string{"first approver", "third approver"} {
			requireSuccess(t, request.Approve(deriveSigner(approver)))
		}
		for _, policy := range []client.ApprovalPolicy{twoApprovers, threeApprovers} {
			protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("next"), policy, recoveryKey))
		}
		time.Sleep(time.Hour)
		_, err := host.SubmitSignatureRequest(t.Context(), request, deriveSigner("next"), client.PSBTOptions{})
		requireError(t, err, client.ErrConflict, "voids its approval")
	})
}

// restoreThirdApprover removes that approver and adds it again, and returns the public key of a vault.
func (s *virtualService) restoreThirdApprover(t *testing.T) (host *client.Client, publicKey []byte) {
	s.selectVersionNow(protocol.LatestVersion)
	host = s.connectClient(t, "alice", s.endpoints...)
	for index, policy := range []client.ApprovalPolicy{threeApprovers, twoApprovers, threeApprovers} {
		protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey(fmt.Sprint("spending ", index)), policy,
			ledgertest.GetRecoveryKey("alice")))
	}
	s.issueTenantKey("alice", "vault")
	return host, protocoltest.Require(host.GetKey(t.Context(), "vault")).PublicKey
}

func TestAPINeedsAPolicyEpochOnlyOfARestoredApprover(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		_, publicKey := s.restoreThirdApprover(t)
		httpClient := s.newHTTPClient("alice", true)
		defer httpClient.CloseIdleConnections()
		for _, c := range []struct {
			approver     string
			policyEpoch  uint64
			expectedText string
		}{{"third", 0, "was removed once"}, {"second", 0, errAdmitted.Error()},
			{"third", s.getChain().Latest.GetPolicyEpoch(), errAdmitted.Error()}} {
			_, body := s.postJSON(httpClient, keyforgev1.KeyforgeServiceSignProcedure, protojson.Format(&keyforgev1.SignRequest{
				Salt: make([]byte, 32), Authorization: &keyforgev1.Authorization{PublicKey: publicKey, RequestId: make([]byte, 16)},
				Approvals: &keyforgev1.Approvals{PolicyEpoch: uint32(c.policyEpoch), Signatures: []*keyforgev1.SpendingSignature{
					{Key: ledgertest.EncodeKey(deriveSigner(c.approver + " approver"))}}}}))
			if !bytes.Contains([]byte(body), []byte(c.expectedText)) {
				t.Errorf("the response to %+v is %s", c, body)
			}
		}
	})
}

func TestRequestCannotNameAFuturePolicyEpoch(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		host, _ := s.restoreThirdApprover(t)
		request := protocoltest.Require(host.CreateSignatureRequest(t.Context(), "vault",
			client.RequestContent{Message: []byte("payment")}))
		chain := s.getChain()
		encodeChain := func() []byte { return protocoltest.Require(json.Marshal(client.Hex(wire.Encode(chain)))) }
		current := encodeChain()
		chain.Latest.Sequence = chain.Latest.ComputeNextEpochSequence(time.Now())
		_, err := client.ParseSignatureRequest(bytes.Replace(request.Encode(), current, encodeChain(), 1))
		requireError(t, err, client.ErrInvalidArgument, "credential_chain")
	})
}

func TestApprovalsAuthorizeOneRecord(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version6, protocol.Version7} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(version)
			host := s.connectClient(t, "alice", s.endpoints...)
			protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("spending"), threeApprovers,
				ledgertest.GetRecoveryKey("alice")))
			s.issueTenantKey("alice", "vault")
			clusterID, expiry := s.fixture.Genesis.ClusterID, uint64(time.Now().Add(time.Minute).UnixMilli())
			authorization := protocol.Authorization{Purpose: protocol.PurposeSign, Expiry: expiry,
				PublicKey: protocoltest.Require(host.GetKey(t.Context(), "vault")).PublicKey}
			isRecorded := func(approvals protocol.SpendingApprovals, secondApprover string) bool {
				digest := approvals.ComputeDigest(clusterID, s.getChain().Root.RecoveryKey, &authorization)
				approvals.Signatures = []protocol.SpendingSignature{*ledgertest.SignDigest(deriveSigner("first approver"), digest),
					*ledgertest.SignDigest(deriveSigner(secondApprover+" approver"), digest)}
				authorization.RequestID[0]++
				return s.fixture.SubmitCommand(state.NewCommand(time.Now(), &record.SpendingRequest{Tenant: "alice",
					Authorization: ledgertest.SignAuthorization(clusterID, deriveSigner("spending"), authorization),
					Approvals:     &approvals})).Rejection == nil
			}
			first, isVersion7 := protocol.SpendingApprovals{Expiry: expiry}, version == protocol.Version7
			bound := protocol.SpendingApprovals{Expiry: expiry, PolicyEpoch: uint32(s.getChain().Latest.GetPolicyEpoch())}
			for index, c := range []struct {
				approvals      protocol.SpendingApprovals
				secondApprover string
				isExpected     bool
			}{{first, "second", true}, {first, "second", !isVersion7}, {first, "third", !isVersion7},
				{protocol.SpendingApprovals{Expiry: expiry + 1}, "second", true},
				{bound, "second", isVersion7}, {bound, "second", false}} {
				if actual := isRecorded(c.approvals, c.secondApprover); actual != c.isExpected {
					t.Errorf("version %d records request %d: %t, expected %t", version, index, actual, c.isExpected)
				}
			}
		})
	}
}
