package simulation

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// See journal/bugs/simulation-has-no-honest-coordinator.md.
func TestFirstOfTwoCheatingCoordinatorsMutatesNoECDSAResult(t *testing.T) {
	s := newHonestSimulation(t)
	s.addCheaters(cheat.FrameDealer, 1, s.coordinators...)
	s.coalition.plan.Groups[0].EndSeconds = 0
	ecdsaRun, schnorrRun := message.RunID{1}, message.RunID{2}
	s.observeMessage(s.referees[0], &message.SigningAssignment{Request: message.NonceRequest{RunID: schnorrRun}})
	s.observeMessage(s.referees[0], &message.SigningAssignment{Request: message.NonceRequest{RunID: ecdsaRun},
		Committee: []signature.PublicKey{s.operators[0].key}})
	for index, coordinator := range s.coordinators {
		for _, id := range []message.RunID{ecdsaRun, schnorrRun} {
			expected := index == 0 && id == ecdsaRun
			if isHonest := s.isHonestInECDSA(coordinator, &message.SigningResult{RunID: id}); isHonest != expected {
				t.Errorf("isHonestInECDSA is %t for %s and run %x, expected %t", isHonest, coordinator.name, id, expected)
			}
		}
	}
}
