package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// workerMutationRate is the probability that a mutated copy precedes a lying worker's message.
const workerMutationRate = 0.3

// workerState is the part of a node that only a separate worker has.
type workerState struct {
	replica *node
	// unlistedUntil is the time until which the replica has no delegation file for the worker.
	unlistedUntil time.Duration
}

func isWorkerSeed(seed uint64) bool { return slices.Contains([]uint64{2, 4, 5, 9}, seed%11) }

// getMinSessionRate makes followers give their workers duties for 12 of every 16 seconds, in most seeds with workers.
func (s *simulation) getMinSessionRate() int {
	if len(s.workers) > 3 && s.clock.Now()%(16*time.Second) < 12*time.Second {
		return machine.HighSessionRate
	}
	return 0
}

// createWorkers gives each replica up to two workers. Those of one replica may lie.
func (s *simulation) createWorkers() {
	lyingIndex := s.random.IntN(2 * protocol.RefereeCount)
	for index, replica := range s.referees {
		for position := range drawElement(s, []int{0, 1, 1, 2}) {
			n := s.addNode(fmt.Sprintf("%s-worker-%d", replica.name, position+1), roleWorker, 0, nil)
			n.replica, n.isCheater, s.workers = replica, index == lyingIndex, append(s.workers, n)
			if s.drawBool(0.3) {
				s.clock.Schedule(s.drawDuration(faultDuration), func() { s.unlistWorker(n) })
			}
		}
	}
}

// unlistWorker removes a worker that keeps running, and later adds it again.
func (s *simulation) unlistWorker(n *node) {
	duration := s.limitDuration(s.drawDuration(5 * time.Second))
	n.unlistedUntil = s.clock.Now() + duration
	n.markImpaired(n.unlistedUntil)
	s.logger.Info("unlist", "node", n.name, "duration", duration)
	n.replica.reloadWorkers()
	s.clock.Schedule(duration, n.replica.reloadWorkers)
}

// reloadWorkers stands for a running replica's next poll of its delegation files.
func (n *node) reloadWorkers() {
	if p := n.process; p != nil {
		p.Schedule(0, p.loadWorkers)
	}
}

// loadWorkers gives a replica its delegations.
func (p *process) loadWorkers() {
	s, delegations := p.simulation, make(map[string]protocol.Delegation)
	for _, n := range s.workers {
		if n.replica.key == p.node.key && s.clock.Now() >= n.unlistedUntil {
			delegations[n.name] = protocol.NewDelegation(s.genesis, slices.Index(s.referees, n.replica),
				protocoltest.NewKey(n.name), n.name+":7404")
		}
	}
	if len(s.workers) > 0 {
		p.referee.SetWorkers(delegations)
	}
}

func (p *process) startWorker(sender message.Sender, logger *slog.Logger) {
	p.worker = worker.NewNode(worker.NodeOptions{Authority: p.node.authority,
		ReplicaIndex: slices.Index(p.simulation.referees, p.node.replica), Loop: p, Sender: sender, Logger: logger,
		MeasureLoad: p.measureLoad})
	p.handler = p.worker
	p.worker.Start()
}

// updateDialedWorkers is an operator's delegation.Change.
func (p *process) updateDialedWorkers(_ int, listed protocol.Delegation, isListed bool) {
	p.isWorkerDialed[listed.Key] = isListed
}

// isWorkerAuthorized reports whether p accepts or dials the worker peer.
func (p *process) isWorkerAuthorized(peer *process) bool {
	switch {
	case p.referee != nil:
		_, isFound := p.referee.FindPeer(peer.signingKey)
		return isFound
	case p.worker != nil:
		return p.worker.FindReplica(peer.signingKey) >= 0
	}
	return p.isWorkerDialed[peer.signingKey]
}

// joinsWorkerToReplica reports whether l is the link whose order the hold of a session relies on. Like a real one, it
// closes instead of losing a message.
func (l *link) joinsWorkerToReplica() bool { return l.ends[1].replica == l.ends[0] }

// checkWorkers requires that every worker takes work.
func (s *simulation) checkWorkers() error {
	for _, n := range s.workers {
		if err := n.process.worker.CheckReadiness(); err != nil {
			return fmt.Errorf("%s is not ready: %w", n.name, err)
		}
	}
	return nil
}
