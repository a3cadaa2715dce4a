package transport

import "testing"

func TestFallbackAddressServesOnlyWhileTheAddressFails(t *testing.T) {
	stranger, fallback, client := startNode(t, 3), startNode(t, 1), startNode(t, 2)
	address := stranger.GetAddress()
	client.Dial(Peer{Name: "server", Key: fallback.key, Role: RoleReferee, Address: address,
		FallbackAddress: fallback.GetAddress()})
	client.waitForEvents(t, 1, 0)
	client.waitForLog(t, "cannot establish a link")
	client.Send(fallback.key, newTestMessage(1, 0))
	fallback.expectMessage(t, 1)
	if dialed := client.GetDialedAddress(fallback.key); dialed != fallback.GetAddress() {
		t.Fatalf("the dialed address is %s, expected %s", dialed, fallback.GetAddress())
	}

	stranger.Close()
	replacement := startNode(t, 1, func(options *Options) { options.Listen = address })
	fallback.waitForEvents(t, 1, 1)
	client.waitForEvents(t, 2, 1)
	client.Send(fallback.key, newTestMessage(2, 0))
	replacement.expectMessage(t, 2)
	if dialed := client.GetDialedAddress(fallback.key); dialed != address {
		t.Fatalf("the dialed address is %s, expected %s", dialed, address)
	}

	replacement.Close()
	client.waitForEvents(t, 3, 2)
	client.Send(fallback.key, newTestMessage(3, 0))
	fallback.expectMessage(t, 3)
}
