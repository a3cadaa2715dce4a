package apiserver_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestAmbiguousVaultIDIsRefusedUnlessItHasAKey(t *testing.T) {
	s := startService(t)
	alice := s.openClient(t, "alice", client.Config{})
	for _, vaultID := range []string{"vault-1\ufe0f", "vault-1\u3164", "vault-1\u034f", "v\u0430ult-1"} {
		_, err := alice.CreateKey(t.Context(), vaultID, client.CreateOptions{})
		requireError(t, err, client.ErrInvalidArgument, "vault ID")
	}
	const existingID = "vault-2\ufe0f"
	s.issueKey(log.Owner{Tenant: "alice", VaultID: existingID}, existingID, group.Ed25519)
	expected := protocoltest.Require(alice.GetKey(t.Context(), existingID))
	key, err := alice.CreateKey(t.Context(), existingID, client.CreateOptions{})
	if err != nil || !slices.Equal(key.PublicKey, expected.PublicKey) {
		t.Errorf("received %v and error %v, expected the existing key", key, err)
	}
}

func TestInvalidListCursorIsNotRetried(t *testing.T) {
	alice := startService(t).openClient(t, "alice", client.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var lastErr error
	for _, err := range alice.ListKeys(ctx, "caf\xe9") {
		lastErr = err
	}
	requireError(t, lastErr, client.ErrInvalidArgument, "not valid UTF-8")
}

func TestOversizeRequestIsRefusedPermanently(t *testing.T) {
	s := startService(t)
	credentials := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice")))
	serverKeys := []signature.PublicKey{s.fixture.Genesis.Referees[0].Key}
	transport := &http.Transport{
		TLSClientConfig: identitytest.NewClientConfig(credentials.Certificate, serverKeys),
	}
	defer transport.CloseIdleConnections()
	newBody := func(size int) io.Reader {
		const message = `{"vault_id":"v"}`
		return strings.NewReader(message + strings.Repeat(" ", size-len(message)))
	}
	for name, test := range map[string]struct {
		body                       io.Reader
		headerSize, expectedStatus int
	}{
		"largest body":          {newBody(64 << 10), 4 << 10, http.StatusNotFound},
		"largest chunked body":  {io.MultiReader(newBody(64 << 10)), 0, http.StatusNotFound},
		"oversize body":         {newBody(64<<10 + 1), 0, http.StatusBadRequest},
		"oversize chunked body": {io.MultiReader(newBody(64<<10 + 1)), 0, http.StatusBadRequest},
		"oversize header":       {newBody(100), 16 << 10, http.StatusRequestHeaderFieldsTooLarge},
	} {
		url := "https://" + s.endpoints[0] + keyforgev1.KeyforgeServiceGetKeyProcedure
		request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost, url, test.body))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Padding", strings.Repeat("x", test.headerSize))
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		_ = response.Body.Close()
		if response.StatusCode != test.expectedStatus {
			t.Errorf("%s: status is %d, expected %d", name, response.StatusCode, test.expectedStatus)
		}
	}
}
