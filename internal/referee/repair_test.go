package referee

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

func TestOnlyUrgentRepairsCompeteWithClients(t *testing.T) {
	loop := new(eventloop.Virtual)
	planner := newRepairPlanner(&leader{Node: &Node{loop: loop, genesis: &protocol.Genesis{Threshold: 21}}})
	requireLimit := func(liveHolderCount, expected int) {
		t.Helper()
		planner.belowMargin = nil
		planner.startRepairs()
		planner.belowMargin = []ledger.RepairCandidate{{LiveHolderCount: liveHolderCount}}
		if limit := planner.getRepairLimit(); limit != expected {
			t.Fatalf("the limit is %d at %v for %d live holders, expected %d", limit, loop.Now(), liveHolderCount, expected)
		}
	}
	requireLimit(25, maxRepairCount)
	planner.requestCount++
	requireLimit(23, backgroundRepairCount)
	requireLimit(22, maxRepairCount)
	loop.Advance(clientActivityTimeout)
	requireLimit(25, maxRepairCount)
}
