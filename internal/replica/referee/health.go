package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// problemCheckInterval is the resolution of a problem's start time.
const problemCheckInterval = time.Second

var remedyByCause = map[health.Cause]string{
	health.CauseDisk:      "check or replace its disk",
	health.CauseRoundTrip: "check its link and its CPU load",
	health.CauseOperators: "check its firewall and its published address",
	health.CauseClock:     "correct its clock",
	health.CauseBacklog:   "wait; if this persists, check its CPU load and its disk",
}

// IsReplicaImpaired reports whether the replica at index has not rejoined, or has measured that it serves worse than
// its peers.
func (n *Node) IsReplicaImpaired(index int) bool {
	id := getReplicaID(index)
	return !n.replica.IsRunning(id) || n.replica.GetHealth(id).Cause != 0
}

// isSaturatedByDemand reports whether the load explains this replica's latency, which would then follow the lead to any
// other replica. See journal/leader-health.md.
func (n *Node) isSaturatedByDemand() bool {
	return n.isClusterSaturated() || host{n}.IsSaturatedByOwnWork()
}

func (h host) IsSaturatedByOwnWork() bool {
	return h.options.IsSaturatedByOwnWork != nil && h.options.IsSaturatedByOwnWork()
}

func (n *Node) addImpairments(replica *status.Replica) {
	for index, party := range n.config.Genesis.Referees {
		health, severity := n.replica.GetHealth(getReplicaID(index)), status.Degraded
		if index == n.config.ReplicaIndex {
			severity = status.Blocking
		}
		if health.Cause != 0 {
			replica.AddNodeProblem(party.Name, severity, remedyByCause[health.Cause], "%s is impaired: %s", party.Name,
				health.DescribeCause())
		}
		// Other goroutines keep a link open while its node's event loop is blocked.
		if n.connected[party.Key] && !n.replica.IsResponsive(getReplicaID(index)) {
			replica.AddNodeProblem(party.Name, status.Degraded,
				"check that its disk responds and its log output is read, or restart it; the referee needs 3 of 5",
				"%s is connected, but does not respond", party.Name)
		}
	}
}

// watchProblems evaluates the status periodically, which records the start of each problem.
func (n *Node) watchProblems() {
	n.problemTimer = n.options.Loop.Schedule(problemCheckInterval, func() {
		n.compareClocks()
		n.forgetRemovedOperators()
		n.GetStatus()
		n.announceImpairment()
		n.watchProblems()
	})
}

// forgetRemovedOperators keeps those operators, of which any number may be faulty, from impairing a replica.
func (n *Node) forgetRemovedOperators() {
	for _, operator := range n.GetView().Registry.Operators {
		if operator.IsRemoved() {
			delete(n.connectedOperators, operator.SigningKey)
		}
	}
	n.replica.GetMonitor().SetOperatorCount(len(n.connectedOperators))
}

func (n *Node) announceImpairment() {
	if !n.replica.GetMonitor().IsImpaired() {
		return
	}
	for _, operator := range n.GetView().Registry.Operators {
		if n.connectedOperators[operator.SigningKey] {
			n.sender.Send(operator.SigningKey, new(message.ImpairmentNotice))
		}
	}
}
