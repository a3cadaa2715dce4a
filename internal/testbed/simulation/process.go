package simulation

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// process is one boot of a node. It implements eventloop.Loop and message.Sender.
type process struct {
	simulation *simulation
	node       *node
	handler    message.Handler
	// referee, worker or operator is set if the node has that role.
	referee      *referee.Node
	operator     *operator.Node
	worker       *worker.Node
	signingInbox *signingInbox
	// isWorkerDialed holds the workers that an operator knows.
	isWorkerDialed map[signature.PublicKey]bool
	// reader is set instead during a restore, which onCrash then ends.
	reader  *recovery.Reader
	onCrash func()
	// signingKey authenticates the links of the process.
	signingKey signature.PublicKey
	// directory is the latest one that a coordinator has received, or nil.
	directory *message.Directory

	// timers trails the process's monotonic clock, which is zero at the simulation time origin.
	timers      eventloop.Virtual
	origin      time.Duration
	pausedUntil time.Duration
	// checkedSize is the number of ledger entries that were compared with the history.
	checkedSize uint64
	// signedSizes holds the longest ledger whose signature each honest peer has sent a replica on its current link.
	signedSizes map[*node]uint64
	// signedSize is that of the replica's largest checkpoint signature.
	signedSize uint64
	// storedSetIndex is the StartIndex of the latest witness set that the replica was found to have stored.
	storedSetIndex uint64
	// offloadCount is the number of unfinished Offload calls.
	offloadCount int
	// hasConfirmedLedger is set while a replica announces a message.WitnessedPrefix.ConfirmedSize.
	hasConfirmedLedger bool
	// hasServedRead is set once a replica has answered a linearizable read.
	hasServedRead bool
}

func (p *process) isRunning() bool { return p.node.getEndpoint() == p }

// Now implements eventloop.Loop.
func (p *process) Now() time.Duration { return p.simulation.clock.Now() - p.origin }

// Schedule implements eventloop.Loop. A pause defers the callback, and a crash drops it.
func (p *process) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	delay = max(delay, 0)
	p.simulation.clock.Schedule(delay, p.runDueTimers)
	return p.timers.Schedule(p.Now()+delay-p.timers.Now(), callback)
}

// Offload implements eventloop.Loop. Random delays reorder concurrent work.
func (p *process) Offload(work, done func()) {
	p.offloadCount++
	p.Schedule(p.simulation.drawDuration(p.node.maxOffloadDelay), func() {
		writeCount, delay := p.node.disk.countWrites(), p.simulation.drawDuration(p.node.maxOffloadDelay/4)
		work()
		if p.node.disk.countWrites() > writeCount {
			delay += p.node.getSyncDelay(p.simulation.clock.Now())
		}
		p.Schedule(delay, func() {
			p.offloadCount--
			done()
		})
	})
}

// Send implements message.Sender.
func (p *process) Send(to signature.PublicKey, m message.Message) {
	s := p.simulation
	s.observeMessage(p.node, m)
	if p.referee != nil && !p.node.isCheater && p.isRunning() {
		p.observeOutput(m)
	}
	if p.isRunning() {
		s.observeWitnessing(p.node, m)
	}
	if _, isFinal := m.(*message.FinalDraft); isFinal {
		s.result.WorkerDrafts++
	}
	if prefix, isPrefix := m.(*message.WitnessedPrefix); isPrefix {
		p.hasConfirmedLedger = prefix.ConfirmedSize > 0
	}
	if report, isReport := m.(*message.HeadReport); isReport && p.isRunning() {
		p.node.firstPosition = report.FirstPosition
	}
	if response, isPartial := m.(*message.PartialResponse); isPartial && !p.node.isCheater && p.isRunning() {
		s.reportViolation(s.checkPartial(p.node, response))
	}
	if join, isJoin := m.(*message.ECDSAJoinResponse); isJoin {
		p.signingInbox.ecdsaJoins[join.AttemptNumber] = join.Commitment
	}
	if answer, isAnswer := m.(*message.ECDSAAnswer); isAnswer && !p.node.isCheater && p.isRunning() {
		s.reportViolation(s.checkECDSAAnswer(p.node, answer))
	}
	if response, isObservation := m.(*message.ObservationResponse); isObservation && !p.node.isCheater && p.isRunning() {
		s.reportViolation(s.checkObservation(p.node, &response.Observation))
	}
	// A mutated Raft message could fork the log, and a replica's other mutations could prevent convergence.
	_, isReplication := m.(*message.Replication)
	mayMutate := p.node.role != roleReferee || !isReplication && s.clock.Now() < faultDuration
	mutationRate := s.coalition.mutationRate
	if p.node.role == roleWorker {
		mayMutate, mutationRate = s.clock.Now() < faultDuration, workerMutationRate
	}
	if p.node.role == roleCoordinator {
		mayMutate = s.clock.Now() < faultDuration || s.coalition.cheatsAfterFaults(p.node) && !s.isHonestInECDSA(p.node, m)
	}
	if p.node.isCheater && mayMutate && s.drawBool(mutationRate) {
		if mutated := s.mutateMessage(m); mutated != nil {
			s.sendMessage(p, to, mutated)
		}
	}
	if response, isDealing := m.(*message.DealResponse); isDealing && p.node.isCheater &&
		s.coalition.getDealingDelay != nil {
		p.Schedule(s.coalition.getDealingDelay(response), func() { s.sendMessage(p, to, m) })
		return
	}
	s.sendMessage(p, to, m)
}

// receiveMessage drops the messages of a replaced key, as the daemon does until the link has closed.
func (p *process) receiveMessage(from *process, m message.Message) {
	if from.operator == nil && !p.isAuthorized(from) {
		return
	}
	switch m := m.(type) {
	case *message.EvidenceSubmission:
		p.simulation.observeComplaint(from.node, p, m)
	case *message.DealResponse:
		p.simulation.observeReceivedDealing(from.node, p, m)
	case *message.CheckpointSignature:
		if from.referee != nil && !from.node.isCheater {
			p.signedSizes[from.node] = max(p.signedSizes[from.node], m.Size)
		}
	}
	p.handler.HandleMessage(from.node.key, m)
}

func (p *process) handleLeadership(replication.Leadership) {
	p.Schedule(0, func() {
		if onLeadership := p.simulation.onLeadership; onLeadership != nil && p.referee.IsLeading() {
			onLeadership(p)
		}
	})
}

func (p *process) runDueTimers() {
	for p.isRunning() && p.simulation.clock.Now() >= p.pausedUntil && p.timers.Step(p.Now()) {
	}
}

func (p *process) pauseFor(duration time.Duration) {
	p.pausedUntil = max(p.pausedUntil, p.simulation.clock.Now()+duration)
	p.node.markImpaired(p.pausedUntil)
	p.simulation.clock.Schedule(duration, p.runDueTimers)
}

func (p *process) readWallClock() time.Time {
	return startTime.Add(p.simulation.clock.Now() + p.node.wallClockOffset)
}
