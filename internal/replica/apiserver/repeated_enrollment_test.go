package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRepeatedEnrollmentIsConfirmedOnlyWhileItIsInForceAndCertified(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	unenrolled := s.fixture.GetView()
	enroll := ledgertest.NewEnroll(unenrolled, "alice", deriveSigner("alice"), deriveSigner("spending"), nil)
	s.fixture.CommitBody(enroll)
	s.requireResponse(t, "EnrollSpendingKey", formatEnrollmentRequest(enroll, ""), `"ledger_index":"0"`)

	otherKey := ledgertest.EncodeKey(deriveSigner("other"))
	for _, change := range []func(*record.Enroll){
		func(e *record.Enroll) { e.ID.Sequence++ },
		func(e *record.Enroll) { e.Credential.Key = otherKey },
		func(e *record.Enroll) { e.RecoveryKey = otherKey },
	} {
		other := *enroll
		change(&other) // Only a repetition needs no token.
		s.requireResponse(t, "EnrollSpendingKey", formatEnrollmentRequest(&other, ""), "enrollment_token is required")
	}
	s.witnessedView.Store(unenrolled)
	s.requireResponse(t, "EnrollSpendingKey", formatEnrollmentRequest(enroll, ""), "not certified yet")
}
