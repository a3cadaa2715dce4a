package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// propagationDelay is the time within which members have synced their shares of an issued key.
const propagationDelay = 6 * time.Second

// disasterPlan holds the choices that a test can fix. The seed decides the others.
type disasterPlan struct {
	// isEarly puts the first disaster among the faults and the procedures, and not after the cluster has converged.
	isEarly bool
	// allowsWitnessLoss lets faults empty more than f witness stores, and losesWitnesses has the first disaster empty all.
	allowsWitnessLoss, losesWitnesses bool
	// isSimple prevents surviving disks, load, faults and further disasters.
	isSimple bool
	// rollsBack starts each disaster with rollBackReplicas, and emptiesStores always adds hideWitnessStores to that.
	rollsBack, emptiesStores bool
}

func (s *simulation) planDisaster() {
	s.ending = endingDisaster
	if s.isEarly = s.drawBool(0.45); !s.isEarly {
		s.allowsWitnessLoss, s.losesWitnesses = true, s.drawBool(0.4)
	}
	if !s.isEarly || s.drawBool(0.5) {
		s.clock.Schedule(s.drawDuration(faultDuration), s.takeBackup)
	}
}

// runDisaster destroys at least three disks of the replicas of a cluster under load, and recovers.
func (s *simulation) runDisaster() {
	if s.isEarly {
		s.waitForUpgrade()
		s.waitUntil("the witnesses have their first positions", func() error {
			if count := s.countDamagedWitnesses(nil); count > s.getFaultLimit() {
				return fmt.Errorf("%d have none or are faulty", count)
			}
			return nil
		})
	} else {
		if s.allowsWitnessLoss {
			s.ensureBackupBeyondGenesis()
		}
		if s.losesWitnesses && !s.isSimple && s.drawBool(0.3) {
			s.wipeWitnessesBeforeDisaster()
		}
		s.addSettledKeys(s.history.view)
		s.advanceBy(propagationDelay)
	}
	switch isConverged := !s.isEarly; {
	case s.rollsBack || !s.isSimple && isConverged && !s.losesWitnesses && (s.isUpgraded() || s.drawBool(0.3)):
		s.rollBackReplicas()
	case s.isSimple:
	default:
		if s.keepsRunning = s.drawBool(0.4); s.keepsRunning && isConverged && s.drawBool(0.5) {
			s.delayHeadReports()
		}
		s.runLoadUntilDisaster()
	}
	s.result.Disasters++
	s.recoverFromDisaster()
	s.isEarly, s.losesWitnesses = false, false
}

// recoverFromDisaster stops the replicas at once, and follows docs/disaster-recovery.md until the cluster converges.
// The first attempt meets faults and unsuitable sources. The next one has none, and must succeed.
func (s *simulation) recoverFromDisaster() {
	s.monitorReferees()
	r := &recoveryRun{simulation: s}
	survivorCount := drawElement(s, []int{0, 0, 0, 1, 2})
	if s.isSimple {
		survivorCount = 0
	}
	r.machines = s.saveMachines()
	if s.keepsRunning {
		r.detachLostMachines()
	}
	s.destroyReplicas(survivorCount)
	s.damagePool()
	s.isRecovering = true
	for attemptCount := 1; s.isSimple || !r.attemptUnderFaults(); attemptCount++ {
		if s.isSimple || attemptCount == 3 || s.drawBool(0.5) {
			r.recoverWithoutFaults()
			break
		}
	}
	r.finishRecovery()
}

// recoveryRun is the state of the administrators' procedure.
type recoveryRun struct {
	*simulation
	// lost is the longest ledger before the latest recovery, or nil until the first one starts.
	lost *ledger.View
	// machines holds the replicas as they were before the disaster.
	machines []machineState
	// isLossy is set once the administrators have used the last resort.
	isLossy bool
	// restoredClosings holds the closed vaults of the ledger that they have chosen.
	restoredClosings []log.Owner
}

func (s *simulation) signFence(authority *protocol.Authority) (*record.SignedAction, uint64) {
	term := s.chooseRestartTerm()
	return signAction(authority, 0, &record.Fence{Term: term}), term
}

// drawHonestReplicas returns count of them.
func (s *simulation) drawHonestReplicas(count int) []*node {
	honest := slices.DeleteFunc(slices.Clone(s.referees), func(n *node) bool { return n.isCheater })
	s.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	return honest[:count]
}

// attemptUnderFaults reports whether the referee serves. Otherwise it leaves the replicas stopped.
func (r *recoveryRun) attemptUnderFaults() bool {
	fence, term := r.signFence(r.findLatestAuthority())
	restorers, liar := r.drawHonestReplicas(drawElement(r.simulation, []int{2, 2, 3})), r.findLyingReplica()
	if liar != nil && r.ending == endingDisaster && r.drawBool(0.7) {
		r.forgeMarker(liar, r.drawBackup(true), term)
		if r.drawBool(0.3) { // The administrators rely on the liar's restore, and on at most one other.
			restorers = restorers[:r.random.IntN(2)]
		}
	}
	r.scheduleRecoveryFaults(3 * time.Second)
	disconnect := func() {}
	if r.drawBool(0.3) { // The other machines still run, although the administrators believe them lost.
		disconnect = r.connectLostMachines(slices.DeleteFunc(slices.Clone(r.referees), func(n *node) bool {
			return slices.Contains(restorers, n)
		}))
		r.advanceBy(r.drawDuration(4 * time.Second))
	}
	err := r.runRestores(restorers, fence, func() *backup { return r.drawBackup(false) })
	r.advanceBy(r.drawDuration(2 * time.Second))
	disconnect()
	if r.drawBool(0.15) {
		r.cutPoolPower(drawElement(r.simulation, []float64{0, 1, 1})) // The fence must survive that.
		r.returnLostMachines()
	}
	action, view, chooseErr := r.chooseLedger(recovery.Request{})
	if chooseErr != nil {
		r.logger.Info("no ledger is chosen", "restore_error", err, "error", chooseErr)
		return false
	}
	authorization := r.startRecovery(action, view)
	r.scheduleRecoveryFaults(2 * time.Second)
	if r.drawBool(0.25) { // A second disaster interrupts the recovery.
		r.advanceToOutput(r.drawDuration(5 * time.Second))
		r.result.RepeatedDisasters++
		r.destroyReplicas(r.random.IntN(2))
		r.cutPoolPower(drawElement(r.simulation, []float64{0, 1}))
		return false
	}
	if err := r.waitForService(authorization, 40*time.Second); err != nil {
		r.logger.Info("the recovery has stalled", "error", err)
		r.destroyReplicas(0)
		return false
	}
	return true
}

// recoverWithoutFaults needs the last resort only beyond the fault model, or after a fork.
func (r *recoveryRun) recoverWithoutFaults() {
	r.advanceBy(faultDuration - r.clock.Now())
	r.waitUntil("the pool runs", func() error {
		for _, n := range r.operators {
			if err := n.checkRunning(); err != nil && !n.isDestroyed {
				return err
			}
		}
		return nil
	})
	r.advanceBy(2 * maxRecoveryFaultDuration)
	latest := r.findLatestBackup()
	signers := r.findLatestAuthority()
	fence, _ := r.signFence(signers)
	restorers := r.drawHonestReplicas(2)
	if liar := r.findLyingReplica(); liar != nil {
		liar.disk = newEmptyDisk(len(liar.disk))
	}
	err := r.runRestores(restorers, fence, func() *backup { return latest })
	if errors.Is(err, errRestoreInterrupted) && r.isReplacingNodeKey { // Its owner has restarted it with a new key.
		err = r.runRestores(restorers, fence, func() *backup { return latest })
	}
	if known := r.findOperatorAuthority(); errors.Is(err, recovery.ErrFenceSigners) && known.Number < signers.Number {
		fence, _ = r.signFence(known) // The change that names signers has reached neither an operator nor a restorer.
		err = r.runRestores(restorers, fence, func() *backup { return latest })
	}
	request := recovery.Request{AcceptsLoss: err != nil}
	if err != nil && (r.isEarly || r.ending != endingFork && r.countDamagedWitnesses(latest) <= r.getFaultLimit()) {
		r.abortRun(fmt.Errorf("at most f witnesses are faulty or empty: %w", err))
	}
	if request.AcceptsLoss {
		request.RetiredOperators = r.drawRetiredOperators()
	}
	action, view, err := r.chooseLedger(request)
	if err != nil { // A surviving disk, or the ledger of an earlier attempt, contradicts the restored one.
		request.Source = restorers[0].name
		if action, view, err = r.chooseLedger(request); err != nil {
			r.abortRun(err)
		}
	}
	if action.AcceptsLoss {
		action.RestartTerm = r.chooseRestartTerm()
	}
	if err := r.waitForService(r.startRecovery(action, view), convergenceTimeout); err != nil {
		r.abortRun(fmt.Errorf("expected within %v that the referee serves: %w", convergenceTimeout, err))
	}
}

// startRecovery starts the replicas, and continues the history from view.
func (r *recoveryRun) startRecovery(action *record.RecoverLedger, view *ledger.View) *record.SignedAction {
	r.logger.Info("recover", "size", action.Size, "certified_size", action.CertifiedSize, "term", action.RestartTerm,
		"accepts_loss", action.AcceptsLoss)
	r.lost = r.history.view
	if action.AcceptsLoss {
		r.isLossy = true
		r.stopDetachedMachines() // The manual requires that.
		r.acceptLoss(view, action.RestartTerm)
	} else if err := r.checkOutputs(view); err != nil {
		r.abortRun(fmt.Errorf("recovery without loss: %w", err))
	}
	r.continueHistory(view)
	r.restoredClosings = listClosedVaults(view, r.tenants)
	if liar := r.findLyingReplica(); r.ending == endingFork && r.loadView(liar).Size < view.Size {
		r.forgeDisk(liar)
	}
	for _, n := range r.referees {
		n.isStopped = false
		r.clock.Schedule(r.drawDuration(time.Second), func() { r.startNode(n) })
	}
	r.advanceBy(2 * time.Second)
	r.useRevokedCredentials()
	authorization := signAction(r.findLatestAuthority(), 0, action)
	r.sendRecovery(authorization)
	return authorization
}

func (s *simulation) sendRecovery(authorization *record.SignedAction) {
	for _, n := range s.referees {
		if p := n.process; p != nil {
			p.Schedule(0, func() {
				if err := p.referee.Recover(authorization); err != nil {
					s.logger.Info("recovery refused", "node", n.name, "error", err)
				}
			})
		}
	}
}

// waitForService repeats authorization, because a replica that was down lacks it, until a recovered replica answers a
// read.
func (s *simulation) waitForService(authorization *record.SignedAction, timeout time.Duration) error {
	term, err := record.GetRecovery(authorization).RestartTerm, errors.New("no replica has responded")
	deadline, isServing := s.clock.Now()+timeout, false
	for !isServing && s.clock.Now() < deadline {
		s.requestRead(drawElement(s, s.referees), func(view *ledger.View, readErr error) {
			err, isServing = readErr, isServing || readErr == nil && view.GetTerm() == term
		})
		if s.drawBool(0.1) {
			s.sendRecovery(authorization)
		}
		s.replayCertificates()
		s.advanceBy(pollInterval)
	}
	if isServing {
		return nil
	}
	for _, n := range s.referees {
		if err = errors.Join(err, n.checkRunning()); n.process != nil && n.process.referee.IsLeading() {
			err = fmt.Errorf("%w; the problems of %s are %v", err, n.name, n.process.referee.GetStatus().Problems)
		}
	}
	return fmt.Errorf("the last read failed: %w", err)
}

// finishRecovery uses every key, and checks the recovered ledger against the lost one.
func (r *recoveryRun) finishRecovery() {
	if len(r.detached) > 0 {
		r.advanceBy(time.Second)
		r.stopDetachedMachines()
	}
	liar := r.findLyingReplica()
	if liar != nil && liar.hasOtherLedger { // The administrators replace the forged disk.
		r.crashNode(liar)
		liar.disk, liar.hasOtherLedger = newEmptyDisk(len(liar.disk)), false
		r.startNode(liar)
	}
	if r.isLossy {
		r.repairLoss(r.lost)
	} else if !r.isSimple && r.drawBool(0.3) {
		r.returnLostMachines()
	}
	r.isRecovering = false
	for _, n := range r.nodes {
		n.markImpaired(r.clock.Now())
	}
	r.useEveryKey()
	r.waitForConvergence()
	r.reportViolation(errors.Join(r.checkRevocations(), r.checkReopenedVaults()))
	if r.isLossy {
		r.reportViolation(r.checkRepeatedChanges(r.lost))
		r.rescueLostKeys()
	}
}

// useEveryKey signs with each key of the ledger, and creates another key.
func (s *simulation) useEveryKey() {
	for _, t := range s.tenants {
		for _, vault := range listVaults(s.history.view, t.name) {
			if !s.isKeyClosed(vault) {
				s.startSignature(vault.Owner)
			}
		}
	}
	s.startRequest(request{owner: log.Owner{Tenant: drawElement(s, s.tenants).name, VaultID: s.allocateName("vault")},
		curve: drawElement(s, protocoltest.Curves)})
}

// checkReopenedVaults requires that the last resort closes no vault that was open, unless its ledger had closed it.
// Without a loss, a tenant's procedure can continue.
func (r *recoveryRun) checkReopenedVaults() error {
	for _, t := range r.tenants {
		for _, vault := range listVaults(r.history.view, t.name) {
			if !r.isEarly && vault.Closing.State != state.VaultOpen && getVaultState(r.lost, vault.Owner) == state.VaultOpen &&
				!slices.Contains(r.restoredClosings, vault.Owner) {
				return fmt.Errorf("vault %v was open before the restore, and is %v", vault.Owner, vault.Closing.State)
			}
		}
	}
	return nil
}

func listClosedVaults(view *ledger.View, tenants []*tenant) (owners []log.Owner) {
	for _, t := range tenants {
		for _, vault := range listVaults(view, t.name) {
			if vault.Closing.State == state.VaultClosed {
				owners = append(owners, vault.Owner)
			}
		}
	}
	return owners
}
