package fairshare_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
)

func TestFloodingPeersShareTheTotalRateAndDelayNoOtherPeer(t *testing.T) {
	const duration, interval = 100 * time.Second, 10 * time.Millisecond
	limits := fairshare.Limits{TotalRate: 0.5, PeerRate: 0.1, Burst: 200 * time.Millisecond}
	for floodingCount, expectedRate := range map[int]float64{1: 0.1, 5: 0.1, 100: 0.005} {
		meter, admitted := fairshare.NewMeter(limits), make([]time.Duration, floodingCount)
		for now := time.Duration(0); now < duration; now += interval {
			for index := range admitted {
				cost := time.Duration(1+index%3) * interval
				if meter.AdmitWork(signature.PublicKey{1, byte(index)}, cost, now) {
					admitted[index] += cost
				}
			}
			if !meter.AdmitWork(signature.PublicKey{2}, time.Microsecond, now) {
				t.Fatalf("beside %d flooding peers, a peer within its share was refused at %v", floodingCount, now)
			}
		}
		expected := limits.Burst + time.Duration(expectedRate*float64(duration))
		for index, actual := range admitted {
			if (actual - expected).Abs() > 4*interval {
				t.Errorf("peer %d of %d was admitted %v, expected %v", index, floodingCount, actual, expected)
			}
		}
	}
}
