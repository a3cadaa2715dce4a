package apiserver_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// Each response that waits for a window holds a goroutine, which no limit counts.
func TestReplicaBoundsTheResponsesThatWaitForAWindow(t *testing.T) {
	const callCount = 2000
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		caller := s.newHTTPClient("alice", true)
		caller.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		url := "https://" + s.endpoints[0] + keyforgev1.KeyforgeServiceExportKeyProcedure
		knownissue.Bug{Name: "closed-window-is-unbounded"}.ExpectFailure(t, func() error {
			var bodies []io.Reader
			for range callCount {
				response, err := caller.Post(url, "application/json", strings.NewReader(`{"vault_id": "v"}`))
				if err != nil {
					t.Logf("call %d failed: %v", len(bodies)+1, err)
					return nil
				}
				defer response.Body.Close()
				bodies = append(bodies, response.Body)
			}
			if _, err := io.Copy(io.Discard, io.MultiReader(bodies[0], bodies[callCount-1])); err != nil {
				t.Logf("the replica has dropped a response: %v", err)
				return nil
			}
			return fmt.Errorf("the replica holds %d unread responses of one caller", callCount)
		})
	})
}
