package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var busySeedCount = flag.Uint64("busy-seed-count", 48, "the seeds of TestEquivocatorDoesNotQualifyOnABusyMachine")

// One member is paused for about a complaint window, so its dealing can reach the coordinator as the dispute closes.
func TestEquivocatorDoesNotQualifyOnABusyMachine(t *testing.T) {
	const requestTime, endTime = 2 * time.Second, 3 * time.Second
	for seed := range *busySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, Options{})
			equivocator := s.operators[0]
			s.coalition = coalition{simulation: s, deliveredCheats: make(map[string][]string)}
			s.coalition.plan = cheat.Plan{Seed: seed, StartTime: startTime, Groups: []cheat.Group{{Behavior: cheat.Equivocate,
				Nodes: []string{equivocator.name}, Probability: 1, VictimCount: 1, StartSeconds: requestTime.Seconds()}}}
			for _, n := range s.nodes {
				n.isCheater = n.role == roleCoordinator || n == equivocator
				s.startNode(n)
			}
			paused := s.operators[1]
			s.clock.Schedule(requestTime, func() {
				s.pauseProcess(paused, dkg.MinComplaintWindow+s.drawDuration(2*dkg.MinGracePeriod))
				s.attemptRequest(request{owner: ledger.Owner{Tenant: s.genesis.Tenants[0].Name, VaultID: "busy"},
					curve: group.Ed25519})
			})
			for s.clock.Now() < endTime {
				s.advanceClock()
			}
			err := s.visitCurrentKeys(s.findLeader().process.getView(), func(key *ledger.Key) error {
				victims := s.coalition.deliveredCheats[key.Descriptor.SessionID.String()]
				for _, header := range key.Record.Headers {
					if len(victims) > 0 && victims[0] != paused.name &&
						key.Descriptor.GetDealers()[header.Dealer-1].SigningKey == equivocator.key {
						return fmt.Errorf("the equivocator is qualified in session %s; disputed: %t", key.Descriptor.SessionID,
							key.Record.Dispute != nil)
					}
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
