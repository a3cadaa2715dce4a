package apiserver_test

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// SubmitTenantRecord accepts every record, and commits none.
func (b fixtureBackend) SubmitTenantRecord(context.Context, signature.PublicKey, record.Body) (uint64, error) {
	if b.rejectsTenantRecords.Load() {
		return 0, refusal.New(refusal.Rejected, "the signature is invalid")
	}
	return 4242, nil
}

// requireResponse calls method as tenant alice, and requires expectedText in the response body.
func (s *service) requireResponse(t *testing.T, method, requestBody, expectedText string) {
	t.Helper()
	s.requireResponseAs(t, "alice", method, requestBody, expectedText)
}

// requireResponseAs returns the body of the response.
func (s *service) requireResponseAs(t *testing.T, keyName, method, requestBody, expectedText string) string {
	t.Helper()
	credentials := protocoltest.Require(identity.NewClientCredentials(keyName, protocoltest.NewKey(keyName)))
	transport := &http.Transport{TLSClientConfig: identitytest.NewClientConfig(credentials.Certificate,
		[]signature.PublicKey{s.fixture.Genesis.Referees[0].Key})}
	defer transport.CloseIdleConnections()
	request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost,
		"https://"+s.endpoints[0]+"/keyforge.v1.KeyforgeService/"+method, strings.NewReader(requestBody)))
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body := string(protocoltest.Require(io.ReadAll(response.Body)))
	if !strings.Contains(body, expectedText) {
		t.Errorf("%s returned %.200q, expected %q", method, body, expectedText)
	}
	return body
}

func formatZeroBytes(count int) string {
	return `"` + base64.StdEncoding.EncodeToString(make([]byte, count)) + `"`
}

func TestSpendingRefusalNamesTheFieldWithAWrongSize(t *testing.T) {
	s, oversize := startService(t), formatZeroBytes(20000)
	prefix := `{"authorization":{"request_id":` + formatZeroBytes(16)
	for _, c := range []struct{ method, requestBody, expectedText string }{
		{"Sign", `{}`, "salt has 0 bytes"},
		{"Sign", `{"salt":` + formatZeroBytes(32) + `,"message":` + oversize + `}`, "the message has 20000 bytes"},
		{"AuthorizeExport", prefix + `,"tweaks":[{}` + strings.Repeat(",{}", 16) + `]}}`, "17 tweaks"},
		{"AuthorizeExport", prefix + `,"public_key":` + oversize + `}}`, "public_key has 20000 bytes"},
		{"AuthorizeExport", prefix + `,"signature":{"key":` + oversize + `}}}`, "signature: "},
		{"EnrollSpendingKey", `{"identity":{"key":` + oversize + `}}`, "identity: "},
		{"EnrollSpendingKey", `{"credential":{"value":` + oversize + `}}`, "credential: "},
		{"EnrollSpendingKey", `{"predecessor":{"key":` + oversize + `}}`, "predecessor: "},
		{"CancelEnrollment", `{"signature":{"key":` + oversize + `}}`, "20000 exceeds the limit of 65"},
	} {
		s.requireResponse(t, c.method, c.requestBody, c.expectedText)
	}
}

func TestRevokedCertificateOnlyReadsAndCancelsEnrollments(t *testing.T) {
	s := startService(t)
	s.fixture.CommitBody(s.fixture.SignAction(&record.RevokeTenant{Name: "alice"}))
	s.requireResponse(t, "GetSpendingKey", `{}`, `"alice"`)
	s.requireResponse(t, "CancelEnrollment", `{}`, "4242")
	for _, method := range []string{"Sign", "AuthorizeExport", "EnrollSpendingKey"} {
		s.requireResponse(t, method, `{}`, "revoked")
	}
}
