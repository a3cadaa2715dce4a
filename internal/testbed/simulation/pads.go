package simulation

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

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
