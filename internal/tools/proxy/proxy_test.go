package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// socketName is relative, because a test's directory can exceed the length of a socket's path.
const socketName = "proxy.sock"

// startProxy returns an HTTP client of a proxy without a referee, so any call that passes validation fails.
func startProxy(t *testing.T) *http.Client {
	t.Chdir(t.TempDir())
	key := protocoltest.NewKey("key").GetSigner()
	p := &Proxy{SpendingKey: key, ApproverKey: key, Timeout: time.Minute}
	listener, result := protocoltest.Require(Listen(socketName, false)), make(chan error)
	go func() { result <- p.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socketName) }}}
}

func TestAmbiguousRequestIsRefusedBeforeAnyCall(t *testing.T) {
	caller := startProxy(t)
	for _, c := range []struct{ path, body, expected string }{
		{"CloseKey", `{}`, "expected a POST of JSON to one of"},
		{"CreateKey?curve=secp256k1", `{"vault_id": "v"}`, "expected a POST of JSON"},
		{"CreateKey", `{"vault_id": "v", "curv": "secp256k1"}`, "unknown field"},
		{"CreateKey", `{"vault_id": "v", "vault_ID": "w"}`, "unknown field"},
		{"CreateKey", `{"vault_id": "v", "vault_id": "w"}`, "occurs twice"},
		{"CreateKey", `{"vault_id": "v", "scheme": ""}`, "scheme is empty"},
		{"GetAddress", `{"vault_id": "v", "chain": "ethereum", "path": null}`, "path is empty or null"},
		{"CreateKey", "{\"vault_id\": \"caf\xe9\"}", "not UTF-8"},
		{"CreateKey", `{"vault_id": "v"} {"vault_id": "w"}`, "more text"},
		{"CreateKey", `{"vault_id": "v"`, "incomplete"},
		{"CreateKey", `["v"]`, "expected a JSON object"},
		{"CreateKey", `{"vault_id": 7}`, "cannot unmarshal number"},
		{"CreateKey", strings.Repeat(" ", maxSmallRequestSize+1), "exceed this method's limit"},
		{"CreateKey", strings.Repeat(" ", 1<<20), "exceed this method's limit"},
		{"GetKey", `{"vault_id": "v", "address": "a"}`, "exactly one"},
		{"Sign", `{"vault_id": "v"}`, "either message"},
		{"Sign", `{"vault_id": "v", "message": "00", "digest": "00"}`, "either message"},
		{"Sign", `{"vault_id": "v", "message": "wP/u"}`, "hexadecimal"},
		{"Sign", `{"vault_id": "v", "message": "00", "request_id": "0x"}`, "expected 16 bytes"},
		{"SignPSBT", `{"vault_id": "v", "psbt": "00", "max_fee_satoshis": 0}`, "expected at least 1"},
		{"CreateSignatureRequest", `{"vault_id": "v", "psbt": "00", "path": "m/0/1"}`, "excludes path"},
		{"ApproveSignatureRequest", `{"request": {}}`, "expected a request"},
		{"SubmitSignatureRequest", `{"requests": []}`, "has 0 elements"},
		{"CreatePSBT", `{"vault_id": "v", "payments": [{"satoshis": 1000, "satoshis": 2000}]}`, "occurs twice"},
		{"ListKeys", `{"page_size": 0}`, "expected 1 to 1000"},
		{"ListEvents", `{"after": "-1"}`, "expected the next"},
		{"ListEvents", `{"after": null}`, "after is empty or null"},
		{"ListAuditEvents", `{"after": ""}`, "expected the next"},
		{"ListKeys", `{"after": null}`, "after is empty or null"},
		{"ListKeys", `{"after": "", "page_size": 0}`, "expected 1 to 1000"},
		{"GetAddress", `{"vault_id": "v", "chain": "ethereum", "path": " \t"}`, "path is empty or null"},
		{"Sign", `{"vault_id": "v", "message": "00", "taproot": true, "merkle_root": "0x"}`, "no hexadecimal digits"},
		{"ListEvents", `{"wait_ms": 300001}`, "expected at most"},
	} {
		response, err := caller.Post("http://localhost/"+c.path, "text/plain", strings.NewReader(c.body))
		if err != nil {
			t.Fatalf("%s %.60q: %v", c.path, c.body, err)
		}
		body := string(protocoltest.Require(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(body, c.expected) {
			t.Errorf("%s %.60q yields %d %s, expected 400 with %q", c.path, c.body, response.StatusCode, body, c.expected)
		}
	}
}

func TestFailedVerificationIsNeverReportedAsRetryable(t *testing.T) {
	status, body := encodeError(fmt.Errorf("%w: %w", client.ErrUnavailable, client.ErrVerification))
	if status != http.StatusBadGateway || !strings.Contains(string(body), "verification_failed") {
		t.Errorf("the response is %d %s", status, body)
	}
}

func TestSocketIsPrivateAndReplacesOnlyAStaleSocket(t *testing.T) {
	t.Chdir(t.TempDir())
	requireRefusal := func(path, expected string) {
		t.Helper()
		if _, err := Listen(path, false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the error for %.20s is %v, expected %q", path, err, expected)
		}
	}
	protocoltest.Require(0, os.WriteFile("spending.pem", nil, 0o600))
	requireRefusal("spending.pem", "is not a socket")
	requireRefusal("@proxy", "abstract")
	requireRefusal(strings.Repeat("a", 200), "expected at most")

	other := protocoltest.Require(net.ListenUnix("unix", &net.UnixAddr{Name: socketName}))
	requireRefusal(socketName, "another program")
	other.SetUnlinkOnClose(false)
	protocoltest.Require(0, other.Close())
	for allowsGroup, expectedMode := range map[bool]fs.FileMode{false: 0o600, true: 0o660} {
		listener := protocoltest.Require(Listen(socketName, allowsGroup))
		requireRefusal(socketName, "another proxy")
		if mode := protocoltest.Require(os.Stat(socketName)).Mode().Perm(); mode != expectedMode {
			t.Errorf("the socket has mode %v, expected %v", mode, expectedMode)
		}
		protocoltest.Require(0, listener.Close())
		if _, err := os.Stat(socketName); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the closed socket has error %v, expected that it is removed", err)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add([]byte(`{"vault_id": "v", "digest": "0x00", "request_id": "6f1c9a00-0000-4000-8000-000000000000"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var request signRequest
		if decodeRequest(body, &request) == nil && request.RequestID != nil && len(request.RequestID) != 16 {
			t.Errorf("the request ID has %d bytes", len(request.RequestID))
		}
	})
}
