package apiserver_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// enrollAfterDelay gives alice a vault, and the active key "spending" without a recovery key.
func (s *virtualService) enrollAfterDelay(t *testing.T) {
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "vault")
	s.endEnrollmentDelay(s.commitDelayedEnrollment("spending"))
}

func TestApprovalRepeatsOnlyAnApprovalOfTheSameCertificate(t *testing.T) {
	const procedure = keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.enrollAfterDelay(t)
		formatApproval := func(keyName string) string {
			e := ledgertest.NewEnrollWithRecoveryKey(s.fixture.GetView(), "alice", deriveSigner(keyName),
				deriveSigner("spending"), deriveSigner("spending"), nil)
			credential := &keyforgev1.SpendingSignature{Key: e.Credential.Key, Value: e.Credential.Value}
			return protojson.Format(&keyforgev1.EnrollSpendingKeyRequest{Sequence: e.ID.Sequence, Credential: credential,
				Predecessor: credential, Identity: &keyforgev1.SpendingSignature{Key: e.Identity.Key, Value: e.Identity.Value},
				EnrollmentToken: s.fetchEnrollmentToken(t)})
		}
		approval := formatApproval("next")
		s.commitDelayedEnrollment("thief")
		s.requireEffect(t, procedure, approval, 400, 0)

		approval, otherApproval := formatApproval("next"), formatApproval("other")
		s.requireEffect(t, procedure, approval, 200, 1)
		s.requireEffect(t, procedure, approval, 200, 0)
		s.requireEffect(t, procedure, otherApproval, 400, 0)

		approval = formatApproval("next")
		s.commitDelayedEnrollment("thief")
		s.requireEffect(t, procedure, approval, 400, 0)
	})
}

func TestSpendingKeyStatusHasTheActivationOnlyOnRequest(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.enrollAfterDelay(t)
		for request, expected := range map[string]bool{`{}`: false, `{"include_activation": true}`: true} {
			_, body := s.postJSON(s.newHTTPClient("alice", true), keyforgev1.KeyforgeServiceGetSpendingKeyProcedure, request)
			status := new(keyforgev1.GetSpendingKeyResponse)
			err := protojson.Unmarshal([]byte(body), status)
			if err != nil || status.GetActiveKey() == "" || status.GetActivatedAfterDelay() != expected {
				t.Errorf("the response to %s is %s (%v), expected activated_after_delay %t", request, body, err, expected)
			}
		}
	})
}
