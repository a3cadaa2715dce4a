package pool

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func (p *monitor) checkAction(query *machine.ActionQuery) {
	if action, isVersion := query.Action.(*record.SetProtocolVersion); isVersion && query.Refusal == nil {
		query.Refusal = p.checkVersionSupport(action.Version, query.RequiresAllReplicas)
	}
}

// checkVersionSupport refuses to raise the protocol version while a reachable node lacks it.
func (p *monitor) checkVersionSupport(version protocol.Version, requiresAllReplicas bool) error {
	if version <= p.GetView().GetProtocolVersion() {
		return nil
	}
	if !p.isSettled() || p.detector.IsInGrace() {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"the new leader is still collecting the nodes' protocol versions")
	}
	var outdated, unreachable []string
	if p.Settings.MaxVersion < version {
		outdated = append(outdated, p.Genesis.Referees[p.ReplicaIndex].Name)
	}
	for index, report := range p.replicaReports {
		if report != nil && report.LatestVersion < version {
			outdated = append(outdated, p.Genesis.Referees[index].Name)
		} else if report == nil && index != p.ReplicaIndex {
			unreachable = append(unreachable, p.Genesis.Referees[index].Name)
		}
	}
	for index, latest := range p.coordinatorVersions {
		if latest != 0 && latest < version {
			outdated = append(outdated, p.Genesis.Coordinators[index].Name)
		}
	}
	for _, operator := range p.registry.Operators {
		if !operator.IsRemoved() && p.isReachable(operator.ID) && p.operators[operator.ID].latestVersion < version {
			outdated = append(outdated, operator.Name)
		}
	}
	if len(outdated) > 0 {
		return refusal.New(refusal.Rejected, "protocol version %d is not supported by %s; upgrade or retire them first",
			version, protocol.FormatNames(outdated))
	}
	if len(unreachable) > 0 && requiresAllReplicas {
		return refusal.New(refusal.Rejected, "the leader has no protocol version of %s; start every replica, or pass "+
			"--allow-unreachable-replicas: one that lacks version %d then stops until it is upgraded",
			protocol.FormatNames(unreachable), version)
	}
	return nil
}

// StartReporter starts the machine by which every replica tells the leader its version and the state of its disk,
// and tells other nodes who leads.
func StartReporter(c *Context) {
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, _ *message.LeaderAnnouncement) {
		c.Send(from.Key, &message.ReplicaReport{LatestVersion: c.Settings.MaxVersion, IsDiskLow: c.IsDiskLow()})
	})
	for _, role := range []machine.Role{machine.RoleOperator, machine.RoleCoordinator} {
		machine.HandleMessage(c, role, func(from machine.Peer, _ *message.LeaderQuery) {
			report := new(message.LeaderReport)
			if leader, isKnown := c.GetLeader(); isKnown {
				report.Leader = c.Genesis.Referees[leader].Key
			}
			c.Send(from.Key, report)
		})
	}
}
