package apiserver_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// enrollApproversWithVault returns the public key of a vault that needs twoApprovers.
func (s *virtualService) enrollApproversWithVault(t *testing.T, version protocol.Version) []byte {
	s.selectVersionNow(version)
	requireSuccess(t, s.enrollTwoApprovers(t))
	s.issueTenantKey("alice", "vault")
	return protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).GetKey(t.Context(), "vault")).PublicKey
}

// newApprovedCommand requests a signature of "payment" with a zero salt. Every byte of the request ID is idByte.
func (s *virtualService) newApprovedCommand(publicKey []byte, idByte byte, approvalExpiry time.Time) *state.Command {
	clusterID := s.fixture.Genesis.ClusterID
	authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: publicKey,
		RequestID:     protocol.RequestID(bytes.Repeat([]byte{idByte}, len(protocol.RequestID{}))),
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, []byte("payment")),
		Expiry:        uint64(time.Now().Add(time.Minute).UnixMilli())}
	approvals := &protocol.SpendingApprovals{Expiry: uint64(approvalExpiry.UnixMilli())}
	digest := approvals.ComputeDigest(clusterID, s.getChain().Root.RecoveryKey, &authorization)
	for _, name := range []string{"first approver", "second approver"} {
		approvals.Signatures = append(approvals.Signatures, *ledgertest.SignDigest(deriveSigner(name), digest))
	}
	return state.NewCommand(time.Now(), &record.SpendingRequest{Tenant: "alice", Approvals: approvals,
		Authorization: ledgertest.SignAuthorization(clusterID, deriveSigner("spending"), authorization)})
}

func TestAPIRefusesApprovalsThatWereUsedBeforeVersion7(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		publicKey, expiry := s.enrollApproversWithVault(t, protocol.Version6), time.Now().Add(protocol.MaxApprovalLifetime)
		requireResponse := func(idByte byte, approvalExpiry time.Time, expectedText string) {
			t.Helper()
			httpClient := s.newHTTPClient("alice", true)
			defer httpClient.CloseIdleConnections()
			request := s.newApprovedCommand(publicKey, idByte, approvalExpiry).Body.(*record.SpendingRequest)
			_, body := s.postJSON(httpClient, keyforgev1.KeyforgeServiceSignProcedure, protojson.Format(&keyforgev1.SignRequest{
				Message: []byte("payment"), Salt: make([]byte, 32),
				Authorization: &keyforgev1.Authorization{PublicKey: publicKey, RequestId: request.Authorization.RequestID[:]},
				Approvals:     &keyforgev1.Approvals{ExpiryMs: request.Approvals.Expiry}}))
			if !strings.Contains(body, expectedText) {
				t.Errorf("the response to request %d is %s, expected %q", idByte, body, expectedText)
			}
		}
		s.fixture.CommitCommand(s.newApprovedCommand(publicKey, 1, expiry))
		s.fixture.CommitCommand(s.newApprovedCommand(publicKey, 2, expiry))
		requireResponse(3, expiry, errAdmitted.Error())
		time.Sleep(12 * time.Hour)
		s.commitActionNow(&record.SetProtocolVersion{Version: protocol.Version7})
		for range 2 {
			requireResponse(3, expiry, "the approvals were used at ledger index")
			requireResponse(1, expiry, errAdmitted.Error())
			requireResponse(2, expiry, errAdmitted.Error())
			requireResponse(3, expiry.Add(-time.Second), errAdmitted.Error())
			time.Sleep(11 * time.Hour)
		}
	})
}
