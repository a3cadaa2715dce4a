package adversary

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

func TestForgedCheckHidesNoCancelingShares(t *testing.T) {
	runVariants(t, cheat.ForgeCheck, coordinatorNames, 4, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.plan.Groups = append(h.plan.Groups,
			cheat.Group{Behavior: cheat.CancelingShares, Nodes: cheaterNames, Probability: 1})
		qualified := h.requireKey(s).GetQualified()
		requireEqual(t, "injected cheats", fmt.Sprint(h.listReporters(cheat.StageInjected)),
			fmt.Sprint(append([]string{coordinatorNames[0]}, cheaterNames...)))
		requireEqual(t, "qualified dealers", qualified, allIndices&^cheaterIndices)
		h.requireConvictions(protocol.OffenseInvalidShare)
	})
}
