package repair

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

type clockHost struct {
	machine.Host
	loop *eventloop.Virtual
}

func (h clockHost) Now() time.Duration { return h.loop.Now() }

func TestOnlyUrgentRepairsCompeteWithClients(t *testing.T) {
	loop := new(eventloop.Virtual)
	p := &planner{Context: NewContext(&machine.Scope{Host: clockHost{loop: loop},
		Config: &machine.Config{Genesis: &protocol.Genesis{Threshold: 21}}})}
	requireLimit := func(liveHolderCount, expected int) {
		t.Helper()
		p.belowMargin = nil
		p.startRepairs(machine.Tick{})
		p.belowMargin = []plan.RepairCandidate{{LiveHolderCount: liveHolderCount}}
		if limit := p.getRepairLimit(); limit != expected {
			t.Fatalf("the limit is %d at %v for %d live holders, expected %d", limit, loop.Now(), liveHolderCount, expected)
		}
	}
	requireLimit(25, maxRepairCount)
	p.observeRequest(machine.RequestAdmitted{Priority: scheduler.PriorityRepair})
	requireLimit(25, maxRepairCount)
	p.observeRequest(machine.RequestAdmitted{Priority: scheduler.PriorityLive})
	requireLimit(23, backgroundRepairCount)
	requireLimit(22, maxRepairCount)
	loop.Advance(clientActivityTimeout)
	requireLimit(25, maxRepairCount)
}
