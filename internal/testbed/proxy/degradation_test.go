package proxy

import (
	"testing"
	"time"
)

func TestLossStallsThatFractionOfPackets(t *testing.T) {
	network := NewNetwork(0)
	defer network.Close()
	countStalls := func() (count int) {
		for range 10_000 {
			if departure, arrival := network.scheduleSegment(clientHost, packetSize); arrival.After(departure) {
				count++
			}
		}
		return count
	}
	remove := network.AddLoss(clientHost, 0.1)
	if count := countStalls(); count < 750 || count > 1250 { // Eight standard deviations.
		t.Errorf("%d packets stalled, expected about 1000", count)
	}
	remove()
	if count := countStalls(); count != 0 {
		t.Errorf("%d packets stalled after the fault, expected 0", count)
	}
}

func TestBandwidthLimitDelaysData(t *testing.T) {
	network, address := startEchoServer(t, 0)
	defer network.LimitBandwidth(clientHost, 80e-6)() // Ten bytes a second.
	start := time.Now()
	err := exchangeByte(dialFrom(t, clientHost, address), time.Minute)
	if elapsed := time.Since(start); err != nil || elapsed < 99*time.Millisecond {
		t.Fatalf("round trip %v, error %v; expected at least 99ms", elapsed, err)
	}
}
