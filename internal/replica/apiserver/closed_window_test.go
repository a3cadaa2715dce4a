package apiserver_test

import (
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// Each response that waits for a window holds a goroutine.
func TestReplicaBoundsTheResponsesThatWaitForAWindow(t *testing.T) {
	const callCount = 2000
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		caller := s.newHTTPClient("alice", true)
		caller.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		url := "https://" + s.endpoints[0] + keyforgev1.KeyforgeServiceExportKeyProcedure
		statusByBody := make(map[io.Reader]int)
		for range callCount {
			response, err := caller.Post(url, "application/json", strings.NewReader(`{"vault_id": "v"}`))
			requireSuccess(t, err)
			defer response.Body.Close()
			statusByBody[response.Body] = response.StatusCode
		}
		synctest.Wait()
		heldCounts := make(map[int]int)
		for body, status := range statusByBody {
			if _, err := io.ReadFull(body, make([]byte, 2)); err == nil { // The window has admitted only the first byte.
				heldCounts[status]++
			}
		}
		expectedCounts := map[int]int{http.StatusNotFound: 512, http.StatusTooManyRequests: 1024}
		if !maps.Equal(heldCounts, expectedCounts) {
			t.Errorf("the replica holds unread responses with the status counts %v, expected %v", heldCounts, expectedCounts)
		}
	})
}
