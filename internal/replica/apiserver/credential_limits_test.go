package apiserver_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The replicas present a ledger in which link 0 has their own spending key, and the tenant's recovery key.
func TestKnownIssueHostAcceptsAFalseLinkZero(t *testing.T) {
	var violation error
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("key of the replicas"), nil))
		if _, err := s.connectClient(t, "alice", s.endpoints...).ReplaceSpendingKey(t.Context(), derivePublicKey("next"),
			ledgertest.GetRecoveryKey("alice")); err == nil {
			violation = errors.New("a new host has confirmed a replacement in a chain that pins none of the tenant's keys")
		}
	})
	knownissue.Bug{Name: "false-link-zero"}.ExpectFailure(t, func() error { return violation })
}

func TestKnownIssueApprovedRequestIsRecordedTwice(t *testing.T) {
	var violation error
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.issueTenantKey("alice", "vault")
		key := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).GetKey(t.Context(), "vault"))
		clusterID, expiry := s.fixture.Genesis.ClusterID, uint64(time.Now().Add(time.Minute).UnixMilli())
		authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: key.PublicKey, Expiry: expiry}
		digest := protocol.ComputeApproverDigest(clusterID, authorization.ComputeApprovalLeaf(), expiry)
		approvals := &protocol.SpendingApprovals{Expiry: expiry, Signatures: []protocol.SpendingSignature{
			*ledgertest.SignDigest(deriveSigner("first approver"), digest),
			*ledgertest.SignDigest(deriveSigner("second approver"), digest)}}
		submitRequest := func() error {
			authorization.RequestID[0]++
			return s.fixture.SubmitCommand(state.NewCommand(time.Now(), &record.SpendingRequest{Tenant: "alice",
				Authorization: ledgertest.SignAuthorization(clusterID, deriveSigner("spending"), authorization),
				Approvals:     approvals})).Rejection
		}
		if requireSuccess(t, submitRequest()); submitRequest() == nil {
			violation = errors.New("the same approvals have authorized a second request")
		}
	})
	knownissue.Bug{Name: "approved-request-is-recorded-twice"}.ExpectFailure(t, func() error { return violation })
}
