package apiserver_test

import (
	"context"
	"encoding/base64"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (b fixtureBackend) CheckRetention(uint64) error {
	if b.isPoolUnreachable.Load() {
		return refusal.New(refusal.TooFewOperators, "not stored")
	}
	return nil
}

// addEnrollmentToken adds alice's current token to a JSON request.
func (s *service) addEnrollmentToken(t *testing.T, request string) string {
	body := s.requireResponseAs(t, "alice", "GetSpendingKey", `{"only_enrollment_token": true}`, "enrollment_token")
	issued := new(keyforgev1.GetSpendingKeyResponse)
	requireSuccess(t, protojson.Unmarshal([]byte(body), issued))
	return `{"enrollment_token":"` + issued.GetEnrollmentToken() + `",` + request[1:]
}

func TestRepeatedEnrollmentIsConfirmedOnlyWhileItIsInForceAndRetained(t *testing.T) {
	s, spendingKey := startService(t), protocoltest.NewKey("spending").GetSigner()
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(),
		spendingKey, nil))
	encodedKey := `"` + base64.StdEncoding.EncodeToString(ledgertest.EncodeKey(spendingKey)) + `"`
	repetition := `{"sequence":1,"credential":{"key":` + encodedKey + `}}`
	s.requireResponse(t, "EnrollSpendingKey", repetition, `"0"`)
	for _, other := range []string{
		`{"sequence":2,"credential":{"key":` + encodedKey + `}}`,
		`{"sequence":1,"credential":{"key":` + formatZeroBytes(32) + `}}`,
		`{"sequence":1,"credential":{"key":` + encodedKey + `},"recovery_key":` + encodedKey + `}`,
	} {
		s.requireResponse(t, "EnrollSpendingKey", s.addEnrollmentToken(t, other), "4242")
	}
	s.isPoolUnreachable.Store(true)
	s.requireResponse(t, "EnrollSpendingKey", repetition, "not stored")
	s.requireResponse(t, "ReplaceSpendingKey", `{}`, "not stored")
}

func TestRejectionIsReportedWhileThePoolIsUnreachable(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.rejectsTenantRecords.Store(true)
	s.isPoolUnreachable.Store(true)
	s.requireResponse(t, "EnrollSpendingKey",
		s.addEnrollmentToken(t, `{"sequence":1,"credential":{"key":`+formatZeroBytes(32)+`}}`),
		"this attempt was rejected (the signature is invalid)")
}

func TestActionThatRevokesNothingIsConfirmedOnlyOnceItIsRetained(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	signed := ledgertest.SignCurrentAction(s.fixture.GetView().GetAuthority(),
		&record.AddAuditor{Party: ledgertest.NewParty("added")})
	action := wire.Encode(&record.Record{Time: signed.Expiry, Body: signed})
	administrator := s.openClient(t, s.fixture.GetView().GetAuthority().Administrators[0].Name, client.Config{})
	s.isPoolUnreachable.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := administrator.SubmitAdminAction(ctx, action)
	requireErrorText(t, err, "not stored")
	s.isPoolUnreachable.Store(false)
	_, err = administrator.SubmitAdminAction(t.Context(), action)
	requireSuccess(t, err)
}
