package refereetest

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// AddWorker starts a separate worker for the replica at replicaIndex, with links to all nodes. It returns the worker's
// key once that is ready.
func (c *Cluster) AddWorker(replicaIndex int, name string) signature.PublicKey {
	c.Helper()
	delegation := protocol.NewDelegation(c.Genesis, replicaIndex, protocoltest.NewKey(name), name+":7404")
	if c.delegations[replicaIndex] == nil {
		c.delegations[replicaIndex] = make(map[string]protocol.Delegation)
	}
	c.delegations[replicaIndex][name] = delegation
	c.Replicas[replicaIndex].SetWorkers(maps.Clone(c.delegations[replicaIndex]))
	c.Loop.Advance(2 * NetworkDelay)
	n := worker.NewNode(worker.NodeOptions{Authority: c.getAuthorityTracker(name), ReplicaIndex: replicaIndex,
		Loop: &c.Loop, Sender: sender{c, delegation.Key}, Logger: slog.New(slog.DiscardHandler),
		MeasureLoad: func() int { return cmp.Or(c.WorkerUtilizationPercent, c.measureLoad()) }})
	peers := slices.Concat(c.Genesis.Referees, c.workers)
	for _, operator := range c.Genesis.Operators {
		peers = append(peers, protocol.Party{Key: operator.SigningKey})
	}
	c.workers = append(c.workers, protocol.Party{Name: name, Key: delegation.Key})
	c.connectNode(delegation.Key, peers, n)
	n.Start()
	c.WaitUntil(name+" is ready", time.Second, func() bool { return n.CheckReadiness() == nil })
	return delegation.Key
}

// RemoveWorker revokes the worker with name, which keeps running and keeps its links.
func (c *Cluster) RemoveWorker(replicaIndex int, name string) {
	delete(c.delegations[replicaIndex], name)
	c.Replicas[replicaIndex].SetWorkers(maps.Clone(c.delegations[replicaIndex]))
}

// AddWorkersAtHighRate gives each replica a worker, and a rate of sessions at which that gets a duty. It returns the
// workers' keys in the order of Replicas.
func (c *Cluster) AddWorkersAtHighRate() (workers []signature.PublicKey) {
	c.MinSessionRate = machine.HighSessionRate
	for index, replica := range c.Genesis.Referees {
		workers = append(workers, c.AddWorker(index, replica.Name+"-worker"))
	}
	c.Loop.Advance(2 * NetworkDelay)
	return workers
}
