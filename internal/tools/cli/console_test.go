package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

func TestConsoleRelayKeepsOnlyAConnectionToAReplicaWithALeader(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		replica := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if hasLeader {
				response.Header().Set(apilink.LeaderHeader, "0")
			}
			_, _ = io.WriteString(response, request.RemoteAddr)
		}))
		t.Cleanup(replica.Close)
		relay := &consoleRelay{transport: replica.Client().Transport.(*http.Transport)}
		var sourceAddresses [2]string
		for index := range sourceAddresses {
			page := httptest.NewRecorder()
			relay.relayPage(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil),
				replica.Listener.Addr().String(), "")
			if page.Code != http.StatusOK {
				t.Fatalf("the status is %d, expected 200: %s", page.Code, page.Body)
			}
			sourceAddresses[index] = page.Body.String()
		}
		if isReused := sourceAddresses[0] == sourceAddresses[1]; isReused != hasLeader {
			t.Errorf("with hasLeader=%t, the requests came from %v", hasLeader, sourceAddresses)
		}
	}
}
