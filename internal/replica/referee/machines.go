package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/authority"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/closing"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/dealingaudit"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/dispatch"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/erasure"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/outcomes"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/padrelay"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/pool"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/possession"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/pruning"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/relay"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/repair"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/restorer"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/retention"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/sessions"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/shareconfirmation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/ticker"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/verdicts"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// contexts holds the dependencies of each package's machines. A machine has no secret that this does not pass to it.
type contexts struct {
	authority     *authority.Context
	certification *certification.Context
	closing       *closing.Context
	dealingAudit  *dealingaudit.Context
	erasure       *erasure.Context
	outcomes      *outcomes.Context
	recovery      *shareconfirmation.Context
	relay         *relay.Context
	repair        *repair.Context
	pool          *pool.Context
	possession    *possession.Context
	spending      *signingservice.Context
	verdicts      *verdicts.Context
	sessions      *sessions.Context
	dispatch      *dispatch.Context
	witness       *witness.Context
}

func (n *Node) newContexts(scope *machine.Scope) contexts {
	signingKey, tracker := n.options.Keys.SigningKey, n.options.Authority
	return contexts{
		authority:     authority.NewContext(scope, signingKey.GetPublicKey(), tracker, n.vrfKeys),
		certification: certification.NewContext(scope, signingKey, n.options.Keys.DeriveVaultHashKey()),
		closing:       closing.NewContext(scope, signingKey, n.estimateMedianTime),
		dealingAudit:  dealingaudit.NewContext(scope, n.options.Storage.Log),
		erasure:       erasure.NewContext(scope),
		outcomes:      outcomes.NewContext(scope),
		recovery:      shareconfirmation.NewContext(scope),
		relay:         relay.NewContext(scope, n.getVRFKey, n.computeVaultHash),
		repair:        repair.NewContext(scope),
		pool:          pool.NewContext(scope, signingKey),
		possession:    possession.NewContext(scope),
		spending:      signingservice.NewContext(scope, signingKey),
		verdicts:      verdicts.NewContext(scope),
		sessions:      sessions.NewContext(scope, signingKey, n.getVRFKey),
		dispatch:      dispatch.NewContext(scope, signingKey, n.getVRFKey, &n.signedRecords),
		witness:       witness.NewContext(scope, signingKey, n.options.Keys.DeriveSegmentSecret(), n.options.Storage.Log),
	}
}

// An event reaches its subscribers in the order in which these two functions start them.

// startReplicaMachines starts those that run on every replica, until it stops.
func (n *Node) startReplicaMachines(scope *machine.Scope) {
	c := n.newContexts(scope)
	authority.StartAnnouncer(c.authority)
	certification.Start(c.certification)
	machine.HandleEvent(scope, n.reportConflicts)
	machine.HandleEvent(scope, func(condition machine.WitnessCondition) { n.witnessCondition.Store(&condition) })
	witness.Start(c.witness, n.storedPrefix)
	certification.StartOwnerApprover(c.certification)
	outcomes.Start(c.outcomes)
	outcomes.StartStorageTracker(c.outcomes, &n.settledShareSize)
	relay.StartClient(c.relay)
	pool.StartDirectoryRelay(c.pool)
	pool.StartReporter(c.pool)
	pool.StartReplicaLinkMonitor(c.pool)
	pool.StartHostMonitor(c.pool)
	pool.StartConfirmer(c.pool)
	pool.StartObserver(c.pool)
	padrelay.Start(padrelay.NewContext(scope))
	possession.StartObserver(c.possession)
	sessions.StartApprover(c.sessions)
	sessions.StartConfirmer(c.sessions)
	dispatch.Start(c.dispatch)
	dispatch.StartWorkers(c.dispatch, dispatch.RosterConfig{Table: n.workers, Authority: n.options.Authority,
		CountOperators: func() int { return len(n.connectedOperators) },
		NewDirectory: func(registry *state.Registry) *message.Directory {
			return pool.NewDirectory(n.config.Genesis, registry, true)
		}})
	verdicts.Start(c.verdicts)
	dealingaudit.Start(c.dealingAudit)
	restorer.Start(scope, n.options.Authority)
	retention.Start(scope)
	linkattestation.Start(scope)
	linkattestation.StartPageRelay(scope)
	certification.StartActionRelay(c.certification, n.isAwaitingRecovery)
	erasure.Start(c.erasure)
	signingservice.StartEnrollmentMonitor(c.spending)
	signingservice.StartExportServer(c.spending)
	signingservice.StartJudge(c.spending)
	closing.StartMonitor(c.closing)
	startPoolDistanceMeter(n, scope)
}

// startLeaderMachines starts those that run for one term in which the replica leads.
func (n *Node) startLeaderMachines(scope *machine.Scope) {
	c := n.newContexts(scope)
	relay.StartServer(c.relay)
	// The pool announces the leader before sessions sends anything, and updates its condition before it admits.
	pool.Start(c.pool)
	// Sessions and signatures share one limiter, which calls them only in steps of its own.
	limiter := scheduler.NewLimiter(scope, scope, n.leaderLimit, scope.Defer)
	machine.HandleEvent(scope, func(machine.Tick) { limiter.HandleTick() })
	machine.HandleStop(scope, limiter.Stop)
	n.loadMonitor = startLoadMonitor(n, scope, limiter)
	sessions.Start(c.sessions, limiter)
	signingservice.StartDispatcher(c.spending, limiter)
	signingservice.StartClockCollector(c.spending)
	signingservice.StartLinkCollector(c.spending)
	closing.StartCollector(c.closing)
	ticker.Start(scope)
	possession.Start(c.possession)
	repair.Start(c.repair)
	shareconfirmation.Start(c.recovery)
	pruning.Start(scope)
	authority.StartProposer(c.authority)
}

// host implements machine.Host.
type host struct{ *Node }

func (h host) Now() time.Duration { return h.options.Loop.Now() }

func (h host) GetLeader() (index int, isKnown bool) {
	return int(h.leadership.Leader) - 1, h.leadership.Leader != 0
}

func (h host) IsConnected(peer signature.PublicKey) bool { return h.connected[peer] }

func (h host) GetWitnessCondition() machine.WitnessCondition { return *h.witnessCondition.Load() }

func (h host) FindReplica(peer signature.PublicKey) int { return h.workers.FindReplica(peer) }

func (h host) ListWorkers(index int) []signature.PublicKey { return h.workers.ListReadyWorkers(index) }

func (h host) FindWorker(index int, duty message.Duty) (worker signature.PublicKey, found bool) {
	return h.workers.FindWorker(index, duty)
}

func (h host) IsDiskLow() bool { return h.isDiskLow }

func (n *Node) handleLeadershipChange(leadership replication.Leadership) {
	n.endTerm()
	n.leadership = leadership
	if n.options.OnLeadershipChange != nil {
		n.options.OnLeadershipChange(leadership)
	}
	n.publishAddresses() // A restored replica may have rejoined.
	n.router.DeliverEvent(machine.LeadershipChanged{Term: leadership.Term})
	n.startTerm()
}

// startTerm starts the leader's machines, if the replica leads and no recovery is pending. During an upgrade it only
// announces the term, so that the entries of the previous release are witnessed.
func (n *Node) startTerm() {
	switch {
	case n.term != nil || !n.process.IsLeader(n.config.ReplicaIndex) || n.isStopped || n.restoration.isPending:
		return
	case !n.isUpgradePending():
		n.term = n.router.StartMachines(n.config, host{n}, n.startLeaderMachines)
	case n.isTermAnnounced:
		return
	}
	n.isTermAnnounced = true
	n.router.DeliverEvent(machine.TermStarted{Term: n.leadership.Term})
}

func (n *Node) endTerm() {
	n.isTermAnnounced = false
	if term := n.term; term != nil {
		n.term, n.loadMonitor = nil, nil
		n.router.StopMachines(term)
	}
}
