package adversary

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

func TestCoordinatorWithoutDealingsKeepsTheHonestProposal(t *testing.T) {
	honest, session := new(message.JointProposal), &coordinatorSession{behavior: cheat.ForgeCheck, hasProposed: true}
	if sent := new(coordinator).rewriteProposal(session, 1, honest); sent != honest {
		t.Errorf("the proposal is %v, expected the honest one", sent)
	}
}
