package fault

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	pollInterval  = 50 * time.Millisecond
	statusTimeout = 2 * time.Second
	// electionTimeout is how long a fault waits for the referee to have a leader.
	electionTimeout = 10 * time.Second
	// targetStream separates the selection of targets from the other uses of the scenario's seed.
	targetStream = 1 << 63
)

// selectTargets returns the nodes of the fault with the given index in the schedule, referees first.
// A target that names a whole group includes its paused and partitioned nodes; the others do not.
func (i *Injector) selectTargets(fault *scenario.Fault, index int) []*cluster.Node {
	random := rand.New(rand.NewPCG(i.seed, targetStream|uint64(index)))
	nodes := i.cluster.ListNodes(localcluster.RolesByTarget[fault.Target]...)
	if fault.Target == scenario.All || fault.Target == scenario.RefereeAll {
		return i.removeKilledNodes(nodes)
	}
	// Shuffling before filtering keeps the choice the same whenever the chosen nodes are running.
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	online := i.listOnlineNodes(nodes)
	switch fault.Target {
	case scenario.RefereeLeader:
		return i.waitForLeader()
	case scenario.RefereeFollower:
		leader := i.findLeader()
		online = slices.DeleteFunc(online, func(node *cluster.Node) bool { return node == leader })
	case scenario.Operator:
		online = slices.DeleteFunc(online, func(node *cluster.Node) bool { return i.cluster.IsFixedCheater(node.Name) })
	case scenario.FailureDomain:
		domains := make(map[string]bool)
		for _, node := range online {
			if len(domains) < fault.GetCount() {
				domains[node.FailureDomain] = true
			}
		}
		return i.removeKilledNodes(slices.DeleteFunc(nodes, func(node *cluster.Node) bool {
			return !domains[node.FailureDomain]
		}))
	}
	return online[:min(fault.GetCount(), len(online))]
}

func (i *Injector) removeKilledNodes(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(nodes, func(node *cluster.Node) bool { return !i.cluster.IsAlive(node) })
}

func (i *Injector) listOnlineNodes(nodes []*cluster.Node) []*cluster.Node {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.removeKilledNodes(slices.DeleteFunc(slices.Clone(nodes), func(node *cluster.Node) bool {
		return i.offlineCounts[node] > 0
	}))
}

func (i *Injector) waitForLeader() []*cluster.Node {
	for deadline := i.clock.GetElapsed() + electionTimeout; ; {
		if leader := i.findLeader(); leader != nil {
			return []*cluster.Node{leader}
		}
		if now := i.clock.GetElapsed(); now > deadline || !i.clock.SleepUntil(i.timedFaults, now+pollInterval) {
			return nil
		}
	}
}

// findLeader returns the online replica that claims to lead the highest term, or nil.
func (i *Injector) findLeader() (leader *cluster.Node) {
	ctx, cancel := context.WithTimeout(i.timedFaults, statusTimeout)
	defer cancel()
	referees := i.cluster.ListNodes(cluster.RoleReferee)
	terms := make([]uint64, len(referees))
	var requests sync.WaitGroup
	for _, node := range i.listOnlineNodes(referees) {
		requests.Go(func() {
			index := slices.Index(referees, node)
			if status, err := i.cluster.Administrator.GetReplicaStatus(ctx, index); err == nil &&
				status.GetLeader() == node.Name {
				terms[index] = status.GetTerm()
			}
		})
	}
	requests.Wait()
	if highest := slices.Max(terms); highest > 0 {
		return referees[slices.Index(terms, highest)]
	}
	return nil
}
