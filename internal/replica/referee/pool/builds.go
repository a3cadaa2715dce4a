package pool

import (
	"maps"
	"regexp"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// versionPattern keeps a faulty node's control characters out of terminals.
var versionPattern = regexp.MustCompile(`^[\w.+()-]+$`)

// trackBuilds adds the version that each connected node has announced to the status.
func trackBuilds(c *Context) {
	versionByName := make(map[string]string)
	getName := func(peer machine.Peer) string {
		switch peer.Role {
		case machine.RoleReplica:
			return c.Genesis.Referees[peer.Index].Name
		case machine.RoleCoordinator:
			return c.Genesis.Coordinators[peer.Index].Name
		case machine.RoleOperator:
			return peer.Operator.Name
		default:
			return ""
		}
	}
	for _, role := range []machine.Role{machine.RoleReplica, machine.RoleCoordinator, machine.RoleOperator} {
		machine.HandleMessage(c, role, func(from machine.Peer, notice *message.BuildNotice) {
			if versionByName[getName(from)] = notice.Version; !versionPattern.MatchString(notice.Version) {
				versionByName[getName(from)] = "invalid"
			}
		})
	}
	machine.HandleEvent(c, func(event machine.Disconnected) { delete(versionByName, getName(event.Peer)) })
	machine.HandleEvent(c, func(replica *status.Replica) { replica.Builds = maps.Clone(versionByName) })
}
