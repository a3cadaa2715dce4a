package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var busySeedCount = flag.Uint64("busy-seed-count", 48, "the seeds of TestEquivocatorDoesNotQualifyOnABusyMachine")

// One member is paused for about a complaint window, so its dealing can reach the coordinator as the dispute closes.
func TestEquivocatorDoesNotQualifyOnABusyMachine(t *testing.T) {
	const requestTime, endTime = healthMargin + time.Second, healthMargin + 2*time.Second
	errEnd := errors.New("the session has ended")
	for seed := range *busySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, Options{})
			equivocator := s.operators[0]
			s.coalition = coalition{simulation: s}
			s.coalition.plan = cheat.Plan{Seed: seed, StartTime: startTime, Groups: []cheat.Group{{Behavior: cheat.Equivocate,
				Nodes: []string{equivocator.name}, Probability: 1, VictimCount: 1, StartSeconds: requestTime.Seconds()}}}
			for _, n := range s.nodes {
				n.isCheater = n.role == roleCoordinator || n == equivocator
			}
			paused := s.operators[1]
			s.clock.Schedule(requestTime, func() {
				s.pauseProcess(paused, dkg.MinComplaintWindow+s.drawDuration(2*dkg.MinGracePeriod))
				s.attemptRequest(request{owner: log.Owner{Tenant: s.genesis.Tenants[0].Name, VaultID: "busy"},
					curve: group.Ed25519})
			})
			s.clock.Schedule(endTime, func() { s.reportViolation(errEnd) })
			if result := s.runToCompletion(); !errors.Is(result.Violation, errEnd) {
				t.Fatal(result.Violation)
			}
		})
	}
}
