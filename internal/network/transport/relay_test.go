package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
)

func TestRelayedLinkLastsOnlyWhileThePathIsBlocked(t *testing.T) {
	server := startNode(t, 1)
	path, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer path.Close()
	var isOpen atomic.Bool
	go func() {
		for inbound, err := path.Accept(); err == nil; inbound, err = path.Accept() {
			go func() {
				defer inbound.Close()
				if !isOpen.Load() {
					return
				}
				if outbound, err := net.Dial("tcp", server.GetAddress()); err == nil {
					defer outbound.Close()
					go func() { _, _ = io.Copy(outbound, inbound) }()
					_, _ = io.Copy(inbound, outbound)
				}
			}()
		}
	}()
	client := startNode(t, 2, func(options *Options) {
		options.DialRelay = func(context.Context, Peer) (net.Conn, error) { return net.Dial("tcp", server.GetAddress()) }
	})
	client.Dial(Peer{Name: "server", Key: server.key, Role: RoleReferee, Address: path.Addr().String()})
	client.waitForEvents(t, 1, 0)
	client.waitForLog(t, "another replica relays the link")
	client.Send(server.key, newTestMessage(1, 0))
	server.expectMessage(t, 1)

	isOpen.Store(true)
	client.waitForEvents(t, 2, 1)
	client.waitForLog(t, "link established")
	client.Send(server.key, newTestMessage(2, 0))
	server.expectMessage(t, 2)
}
