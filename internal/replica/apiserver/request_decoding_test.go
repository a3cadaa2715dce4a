package apiserver_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestUndecodableRequestsAreRefusedWithADetail(t *testing.T) {
	s := startService(t)
	certificate := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice"))).Certificate
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true,
		TLSClientConfig: identitytest.NewClientConfig(certificate, []signature.PublicKey{s.fixture.Genesis.Referees[0].Key})}}
	for _, test := range []struct{ mediaType, method, body, expected string }{
		{"json", "CreateKey", `{"vault_id":"v","curv":"ed25519"}`, "curv"},
		{"json", "ListKeys", `{"page_size":-1}`, "-1"},
		{"json", "CreateKey", "{\xff", "request body"},
		{"proto", "CreateKey", "\x0a\x01v\x7a\x01x", "unknown field 15"},
		{"proto", "CreateKey", "\x0a\x09v", "request body"},
		{"connect+proto", "ExportLedger", "\x00\x00\x00\x00\x03\x7a\x01x", "unknown field 15"},
		{"connect+json", "ExportLedger", "\x00\x00\x00\x00\x07" + `{"x":1}`, "unknown field"},
	} {
		response, err := httpClient.Post("https://"+s.endpoints[0]+"/keyforge.v1.KeyforgeService/"+
			test.method, "application/"+test.mediaType, strings.NewReader(test.body))
		if err != nil {
			t.Fatal(err)
		}
		body := string(protocoltest.Require(io.ReadAll(response.Body)))
		response.Body.Close()
		if !strings.Contains(body, "REASON_INVALID_ARGUMENT") || !strings.Contains(body, test.expected) {
			t.Errorf("%+v yields %.200q", test, body)
		}
	}

	nested := new(keyforgev1.Pin)
	nested.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err := s.openService(t, "alice").CreateKey(t.Context(), &keyforgev1.CreateKeyRequest{VaultId: "v", Pin: nested})
	if getReason(err) != keyforgev1.Reason_REASON_INVALID_ARGUMENT || !strings.Contains(err.Error(), "unknown field 99") {
		t.Errorf("a nested unknown field yields %v", err)
	}
	alice := s.openClient(t, "alice", client.Config{})
	if _, err := alice.GetKey(t.Context(), "v"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("GetKey returned %v, expected that no refused request has created a key", err)
	}
	if _, err := s.openService(t, "alice").CreateKey(t.Context(), &keyforgev1.CreateKeyRequest{VaultId: "v"}); err != nil {
		t.Error(err)
	}
}
