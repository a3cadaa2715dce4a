package apiserver

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestOneCallerUsesUpTheHandshakesOfALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(newRefusalLog(slog.New(slog.DiscardHandler), nil))
		startHandshake := func() error {
			return table.waitForHandshakeToken(t.Context(), addressedSocket{address: "127.0.0.1"})
		}
		var flood sync.WaitGroup
		for range 3000 {
			flood.Go(func() { _ = startHandshake() })
		}
		synctest.Wait()
		knownissue.Bug{Name: "shared-handshake-limit"}.ExpectFailure(t, startHandshake)
		flood.Wait()
	})
}
