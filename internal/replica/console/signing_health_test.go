package console

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestHealthIsCriticalWithoutACoordinator(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		s := &snapshot{View: newFixture().GetView(), IsCurrent: true, Status: &keyforgev1.GetStatusResponse{Ready: true,
			Coordinators: []*keyforgev1.NodeStatus{{}, {Connected: isConnected}}}}
		if actual := s.getHealth(); (actual == health{"Nothing can sign", "critical"}) == isConnected {
			t.Errorf("with a connected coordinator: %t, the health is %v", isConnected, actual)
		}
	}
}
