package simulation

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// padSeedRequestCount is large enough that dealers spend and replenish pads between their restarts.
const padSeedRequestCount = 60

// isPadSeed reports whether the run has additional requests, and its cheating operators are recipients throughout.
func isPadSeed(seed uint64) bool { return seed%11 == 3 || seed%11 == 7 }

// planPadCheats makes the cheaters attack the supply of pads, or flood until dealers hold pads and only then cheat.
func (s *simulation) planPadCheats() {
	plan := &s.coalition.plan
	if group := &plan.Groups[0]; s.result.Seed%11 == 3 && !s.coalition.crashesVictim {
		group.Behavior, group.StartSeconds = cheat.ListPadBehaviors()[s.result.Seed/11%4], 0
	} else {
		group.StartSeconds += faultDuration.Seconds() / 3
		plan.Groups = append(plan.Groups, cheat.Group{Behavior: cheat.AccusationFlood, Nodes: group.Nodes, Probability: 1,
			EndSeconds: group.StartSeconds})
	}
}

// observePadUses requires that no honest dealer, in any of its processes, encrypts two shares under one signed pad.
func (s *simulation) observePadUses(sender *node, justification *protocol.Justification) {
	var content protocol.PadJustification
	if sender.isCheater || !justification.Receipt.UsesPads() {
		return
	}
	if err := wire.Decode(justification.Encryption, &content); err != nil {
		s.reportViolation(fmt.Errorf("the justification of %s: %w", sender.name, err))
	}
	if s.padDifferences == nil {
		s.padDifferences = make(map[string]string)
	}
	for _, use := range content.Uses {
		commitment, difference := string(use.Pad.Commitment), string(use.Difference[:])
		if earlier, isUsed := s.padDifferences[commitment]; !isUsed {
			s.padDifferences[commitment] = difference
			s.result.Pads++
		} else if earlier != difference {
			s.reportViolation(fmt.Errorf("%s used signed pad %d in two sessions", sender.name, use.Pad.Index))
		}
	}
}
