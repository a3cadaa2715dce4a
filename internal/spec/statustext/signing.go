package statustext

import (
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// HasCoordinator reports false if status lists coordinators and none of them is connected. Nothing can sign then.
func HasCoordinator(status *keyforgev1.GetStatusResponse) bool {
	coordinators := status.GetCoordinators()
	return len(coordinators) == 0 || slices.ContainsFunc(coordinators, (*keyforgev1.NodeStatus).GetConnected)
}
