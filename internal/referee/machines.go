package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/referee/authority"
	"github.com/fuller-keyforge/keyforge/internal/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/referee/closing"
	"github.com/fuller-keyforge/keyforge/internal/referee/erasure"
	"github.com/fuller-keyforge/keyforge/internal/referee/inventory"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/outcomes"
	"github.com/fuller-keyforge/keyforge/internal/referee/pool"
	"github.com/fuller-keyforge/keyforge/internal/referee/possession"
	"github.com/fuller-keyforge/keyforge/internal/referee/recovery"
	"github.com/fuller-keyforge/keyforge/internal/referee/relay"
	"github.com/fuller-keyforge/keyforge/internal/referee/repair"
	"github.com/fuller-keyforge/keyforge/internal/referee/sessions"
	"github.com/fuller-keyforge/keyforge/internal/referee/spending"
	"github.com/fuller-keyforge/keyforge/internal/referee/ticker"
	"github.com/fuller-keyforge/keyforge/internal/referee/verdicts"
	"github.com/fuller-keyforge/keyforge/internal/referee/verification"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// An event reaches its subscribers in the order of these two lists.

// replicaMachines run on every replica, until it stops.
var replicaMachines = []func(*machine.Context){
	authority.StartAnnouncer,
	certification.Start,
	certification.StartOwnerApprover,
	outcomes.Start,
	relay.StartClient,
	pool.StartDirectoryRelay,
	pool.StartReporter,
	pool.StartConfirmer,
	pool.StartObserver,
	possession.StartObserver,
	sessions.StartApprover,
	sessions.StartConfirmer,
	sessions.StartRunner,
	verdicts.Start,
	verdicts.StartArchive,
	verification.StartCollector,
	verification.StartVerifier,
	inventory.Start,
	inventory.StartRetentionServer,
	certification.StartActionRelay,
	erasure.Start,
	spending.StartEnrollmentMonitor,
	spending.StartExportServer,
	spending.StartJudge,
	closing.StartMonitor,
}

// leaderMachines run for one term in which the replica leads.
var leaderMachines = []func(*machine.Context){
	relay.StartServer,
	pool.Start, // Announces the leader before sessions sends anything, and updates the pool's condition before it admits.
	sessions.Start,
	spending.StartDispatcher,
	spending.StartClockCollector,
	closing.StartCollector,
	ticker.Start,
	possession.Start,
	repair.Start,
	recovery.Start,
	inventory.StartNotifier,
	authority.StartProposer,
}

// host implements machine.Host.
type host struct{ *Node }

func (h host) Now() time.Duration { return h.options.Loop.Now() }

func (h host) GetLeader() (index int, isKnown bool) {
	return int(h.leadership.Leader) - 1, h.leadership.Leader != 0
}

func (h host) IsConnected(peer signature.PublicKey) bool { return h.connected[peer] }

func (h host) IsDiskLow() bool { return h.isDiskLow }

func (n *Node) handleLeadershipChange(leadership replication.Leadership) {
	n.endTerm()
	n.leadership = leadership
	if n.options.OnLeadershipChange != nil {
		n.options.OnLeadershipChange(leadership)
	}
	n.router.DeliverEvent(machine.LeadershipChanged{})
	if n.process.IsLeader(n.config.ReplicaIndex) && !n.isStopped && !n.restoration.isPending {
		n.term = n.router.StartMachines(n.config, host{n}, leaderMachines...)
		n.router.DeliverEvent(machine.TermStarted{Term: leadership.Term})
	}
}

func (n *Node) endTerm() {
	if term := n.term; term != nil {
		n.term = nil
		n.router.StopMachines(term)
	}
}
