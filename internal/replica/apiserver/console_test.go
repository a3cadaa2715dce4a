package apiserver_test

import (
	"net/http"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/console"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestConsoleIsForAdministratorsOnly(t *testing.T) {
	s := startService(t)
	genesis := s.fixture.Genesis
	// The ledger has no verdict, so a caller that may read the console receives 404.
	for name, expectedStatus := range map[string]int{genesis.Administrators[0].Name: http.StatusNotFound,
		"alice": http.StatusForbidden, "unknown": http.StatusUnauthorized} {
		certificate := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate
		transport := &http.Transport{TLSClientConfig: identitytest.NewClientConfig(certificate,
			[]signature.PublicKey{genesis.Referees[0].Key}), DisableKeepAlives: true}
		response, err := transport.RoundTrip(protocoltest.Require(http.NewRequest(http.MethodGet, "https://"+s.endpoints[0]+
			console.Path+"evidence?index=1", nil)))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != expectedStatus {
			t.Errorf("%s received status %d, expected %d", name, response.StatusCode, expectedStatus)
		}
	}
}
