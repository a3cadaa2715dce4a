package transport

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
)

func TestLinkConnectsWithSlowDNSAndReconnectsWithout(t *testing.T) {
	var isFailing atomic.Bool
	nettest.ReplaceResolver(t, func() []string {
		if isFailing.Load() {
			return nil
		}
		time.Sleep(2500 * time.Millisecond)
		return []string{"127.0.0.1"}
	})
	server, client := startNode(t, 1), startNode(t, 2)
	client.Dial(Peer{Name: "server", Key: server.key, Role: RoleReferee,
		Address: strings.Replace(server.GetAddress(), "127.0.0.1", "referee.test.", 1)})
	server.waitForEvents(t, 1, 0)
	client.waitForEvents(t, 1, 0)
	isFailing.Store(true)
	server.Disconnect(client.key)
	client.waitForEvents(t, 2, 1)
}
