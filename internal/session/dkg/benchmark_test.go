package dkg_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// BenchmarkSession measures the computation of all roles for one 21-of-31 key, without sockets, Raft or disks.
func BenchmarkSession(b *testing.B) {
	for _, curve := range protocoltest.Curves {
		for _, silentCount := range []int{0, 10} {
			b.Run(fmt.Sprintf("%v/silent=%d", curve, silentCount), func(b *testing.B) {
				h := newHarness(b, protocoltest.NewCluster(31, 31, 21))
				for b.Loop() {
					b.StopTimer()
					s := h.cluster.NewSession(curve)
					h.filter = func(e *envelope) {
						if protocol.NewIndexRange(silentCount).Contains(protocol.FindIndex(s.Members, e.To)) {
							e.Message = nil
						}
					}
					b.StartTimer()
					h.startSession(s)
					h.loop.Advance(time.Second)
					if h.outcomes[s.SessionID].Record == nil {
						b.Fatal("the session was aborted")
					}
				}
			})
		}
	}
}
