package apiserver_test

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Half of the flood names bob, and the other half an unknown key.
func TestHandshakeFloodFromTheSameSourceDelaysNoClient(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const floodCount, admittedCount = 2700, 500 + 4*500 + 50
		certificate := protocoltest.Require(identity.NewClientCredentials("other", protocoltest.NewKey("other"))).Certificate
		var flood sync.WaitGroup
		var refusedCount atomic.Int32
		for index := range floodCount {
			config := identitytest.NewClientConfig(certificate, []signature.PublicKey{s.fixture.Genesis.Referees[0].Key})
			name := [...]string{"bob", "other"}[index%2]
			config.CurvePreferences = []tls.CurveID{tls.X25519}
			config.NextProtos = []string{"h2", apilink.FormatCallerProtocol(protocoltest.NewKey(name).GetPublicKey())}
			connection := tls.Client(protocoltest.Require(s.dialAddress(t.Context(), "tcp", s.endpoints[0])), config)
			flood.Go(func() {
				defer connection.Close()
				if connection.HandshakeContext(t.Context()) != nil {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Millisecond)
		if duration := measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "v"); duration > 2*sessionDuration {
			t.Errorf("the create took %s, expected at most 100ms", duration)
		}
		flood.Wait()
		// The last token arrives exactly at the timeout.
		if count, expected := refusedCount.Load(), int32(floodCount-admittedCount); count < expected || count > expected+1 {
			t.Errorf("%d handshakes of the flood were refused, expected %d", count, expected)
		}
	})
}
