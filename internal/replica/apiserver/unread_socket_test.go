package apiserver_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// sendUnreadProbes sends probeCount requests on a new connection, or fewer if that closes, and reads no response.
func (s *virtualService) sendUnreadProbes(t *testing.T, probeCount int) {
	config := s.newHTTPClient("alice", true).Transport.(*http.Transport).TLSClientConfig
	config.NextProtos = []string{http2.NextProtoTLS}
	connection := tls.Client(s.replicas[0].DialUnbuffered(), config)
	_, err := connection.Read(make([]byte, 1)) // The server writes its session ticket and settings first.
	requireSuccess(t, err)
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireSuccess(t, err)
	var headers bytes.Buffer
	framer, encoder := http2.NewFramer(connection, nil), hpack.NewEncoder(&headers)
	requireSuccess(t, framer.WriteSettings())
	for index := range probeCount {
		headers.Reset()
		for name, value := range map[string]string{":method": http.MethodGet, ":scheme": "https",
			":authority": s.endpoints[0], ":path": apilink.ProbePath} {
			requireSuccess(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		if framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: headers.Bytes(),
			EndStream: true, EndHeaders: true}) != nil {
			return
		}
		synctest.Wait()
	}
}

// The response to a probe has no body, so it needs no window.
func TestReplicaBoundsTheResponsesThatWaitForASocket(t *testing.T) {
	// The limits admit 8,192 probes, 1,024 refusals and 4,096 resets.
	const connectionCount, probeCount, maxGoroutineCount = 3, 9000, 13_400
	for _, leader := range []int32{0, -1} { // Without a leader, the handler sets no header either.
		runVirtualServiceSerially(t, func(t *testing.T, s *virtualService) {
			if s.leader.Store(leader); leader < 0 {
				s.queueDelay.Store(int64(time.Minute)) // Otherwise the fixture polls for a leader.
			}
			initialCount := runtime.NumGoroutine()
			for range connectionCount {
				s.sendUnreadProbes(t, probeCount)
				time.Sleep(3 * time.Second)
				synctest.Wait()
				if count := runtime.NumGoroutine() - initialCount; count > maxGoroutineCount {
					t.Fatalf("with leader %d, unread responses hold %d goroutines, expected at most %d", leader, count,
						maxGoroutineCount)
				}
			}
			s.leader.Store(0)
			s.queueDelay.Store(0)
			measureCreate(t, s.connectClient(t, "bob", s.endpoints[0]), "vault")
		})
	}
}

func TestGeneralOptionsRequestIsAuthenticated(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		for _, usesHTTP2 := range []bool{false, true} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, "https://"+s.endpoints[0], nil)
			requireSuccess(t, err)
			request.URL.Path = "*"
			response, err := s.newHTTPClient("stranger", usesHTTP2).Do(request)
			requireSuccess(t, err)
			requireSuccess(t, response.Body.Close())
			if response.StatusCode != http.StatusUnauthorized {
				t.Errorf("the status over %s is %d, expected %d", response.Proto, response.StatusCode, http.StatusUnauthorized)
			}
		}
	})
}
