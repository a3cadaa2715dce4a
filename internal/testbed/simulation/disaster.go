package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// propagationDelay is the time that a record has to reach the operators before a disaster.
const propagationDelay = 2 * time.Second

// scheduleFirstBackup ensures that a disaster has a backup to restore.
func (s *simulation) scheduleFirstBackup() {
	s.clock.Schedule(s.drawDuration(faultDuration), s.takeBackup)
}

// runDisaster destroys at least three disks of the replicas of a converged cluster, and usually all five. It recovers
// from the latest recorded backup, as docs/disaster-recovery.md describes.
func (s *simulation) runDisaster() {
	settled := s.history.view // A repair can add a generation that no operator has synced at the disaster.
	s.advanceBy(propagationDelay)
	hasPowerLoss := s.drawBool(0.3)
	lost, source := s.history.view, s.backups.latestRecorded
	s.startUnfinishedCreates()
	s.logger.Info("disaster", "ledger_size", lost.Size, "backup_size", source.size)
	s.isRecovering = true
	replicas := slices.Clone(s.referees)
	s.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	survivorCount, areMachinesRebuilt := drawElement(s, []int{0, 0, 0, 0, 1, 2}), s.drawBool(0.5)
	for index, n := range replicas {
		s.crashNode(n)
		if index < survivorCount {
			// The copies predate the first recovery. A run without faults has none.
			if s.result.Disasters == 0 && s.drawBool(0.7) && len(n.oldDisks) > 0 {
				n.disk = drawElement(s, n.oldDisks).cloneStores()
			}
			continue
		}
		n.disk = newEmptyDisk(len(n.disk))
		if areMachinesRebuilt {
			n.authority = protocol.NewAuthorityTracker(s.genesis)
		}
	}
	s.result.Disasters = 1
	for _, n := range slices.Concat(s.coordinators, s.operators) {
		if hasPowerLoss && s.drawBool(0.7) {
			s.restartNode(n, s.drawDuration(2*time.Second))
		}
	}
	s.restoreBackup(source, replicas[survivorCount])
	for _, n := range s.referees {
		s.clock.Schedule(s.drawDuration(time.Second), func() { s.startNode(n) })
	}
	s.advanceBy(3 * time.Second)
	// An empty disk is as long as a backup of the genesis, and the first of equal ledgers is chosen.
	longest := findLongestLedger(append([]*node{replicas[survivorCount]}, replicas...))
	checkpoint := longest.process.getView().ComputeCheckpoint()
	s.truncateHistory(checkpoint.Size)
	s.waitUntil("the lost keys are listed", func() error { return s.checkLostKeys(longest, settled, checkpoint.Size) })
	s.acceptLoss(lost.GetAuthority(), checkpoint)
	s.scheduleRecoveryFaults()
	s.useRevokedCredentials()
	s.waitForLeader(lost.GetAuthority())
	s.finishRecovery(lost)
}

// finishRecovery checks the recovered ledger against lost, the last one before the recovery.
func (s *simulation) finishRecovery(lost *ledger.View) {
	s.waitUntil("the restored ledger has every revocation", func() error { return s.checkRevocations(lost) })
	s.isRecovering = false
	for _, n := range s.nodes {
		n.markImpaired(s.clock.Now())
	}
	s.useEveryKey(lost)
	s.waitForConvergence()
	s.reportViolation(s.checkReopenedVaults(lost))
}

// startUnfinishedCreates starts sessions that the disaster interrupts. No client waits for them.
func (s *simulation) startUnfinishedCreates() {
	t, p := drawElement(s, s.tenants), s.findLeader().process
	for range s.random.IntN(3) {
		p.referee.CreateKey(t.getCertificate().GetPublicKey(), ledger.Owner{Tenant: t.name, VaultID: s.allocateName("vault")},
			drawElement(s, protocoltest.Curves), scheduler.PriorityLive, func(error) {})
	}
	s.clock.Advance(s.drawDuration(60 * time.Millisecond))
}

// checkLostKeys requires that replica lists the current generation of each open vault in lost that is not among
// the first restoredSize entries.
func (s *simulation) checkLostKeys(replica *node, lost *ledger.View, restoredSize uint64) error {
	var missing *status.MissingKeys
	err := errors.New("the replica does not respond")
	replica.process.referee.ListMissingKeys(time.Second, func(result *status.MissingKeys, listError error) {
		missing, err = result, listError
	})
	for deadline := s.clock.Now() + attemptTimeout; missing == nil && s.clock.Now() < deadline; {
		s.advanceClock()
	}
	if err != nil {
		return err
	}
	if len(missing.SilentOperators) > 0 {
		return fmt.Errorf("%v have not responded", missing.SilentOperators)
	}
	return s.visitCurrentKeys(lost, func(key *ledger.Key) error {
		if key.Session.CloseIndex >= restoredSize && !slices.ContainsFunc(missing.Keys, func(listed status.MissingKey) bool {
			return listed.PublicKey == string(key.Record.PublicKey)
		}) {
			return errors.New("the key is not listed")
		}
		return nil
	})
}

// acceptLoss has the administrators of authority sign the recovery.
func (s *simulation) acceptLoss(authority *protocol.Authority, checkpoint *record.Checkpoint) {
	recovery, authorization := refereetest.SignRecovery(authority, checkpoint, s.coalition.GetTime())
	for _, n := range s.referees {
		err := n.process.referee.Recover(recovery, authorization)
		if !n.hasOtherLedger { // A forged disk can contradict checkpoint.
			s.reportViolation(err)
		}
	}
}

// scheduleRecoveryFaults interrupts a recovery that has just been accepted, and lets a lying replica attack it.
func (s *simulation) scheduleRecoveryFaults() {
	for range s.random.IntN(4) {
		inject := drawElement(s, []func(*node, time.Duration){s.restartNode, s.pauseProcess, s.partitionNetwork,
			s.degradeNetwork, s.delayOffloads})
		s.clock.Schedule(s.drawDuration(drawElement(s, []time.Duration{50 * time.Millisecond, time.Second})), func() {
			target, duration := s.drawTarget(), s.drawDuration(2*time.Second)
			s.logger.Info("fault during the recovery", "node", target.name, "duration", duration)
			s.result.Faults++
			inject(target, duration)
		})
	}
	if group := s.findLyingGroup(); group != nil && s.drawBool(0.5) {
		group.EndSeconds = (s.clock.Now() + misuseDuration/2).Seconds()
	}
}

// waitForLeader repeats the recovery from the longest ledger, because a replica that restarts can forget it.
func (s *simulation) waitForLeader(authority *protocol.Authority) {
	nextAttemptTime := s.clock.Now() + attemptTimeout
	s.waitUntil("a replica leads", func() error {
		err := s.checkLeader()
		isDown := func(n *node) bool { return n.process == nil }
		if err != nil && s.clock.Now() >= nextAttemptTime && !slices.ContainsFunc(s.referees, isDown) {
			nextAttemptTime = s.clock.Now() + attemptTimeout
			s.acceptLoss(authority, findLongestLedger(s.referees).process.getView().ComputeCheckpoint())
		}
		return err
	})
}

// findLongestLedger requires that replicas run.
func findLongestLedger(replicas []*node) *node {
	return slices.MaxFunc(replicas, func(a, b *node) int {
		return cmp.Compare(a.process.getView().Size, b.process.getView().Size)
	})
}

func (s *simulation) checkLeader() error {
	if !slices.ContainsFunc(s.referees, func(n *node) bool { return n.process != nil && n.process.referee.IsLeading() }) {
		return errors.Join(errNoLeader, s.referees[0].checkRunning())
	}
	return nil
}

// useEveryKey signs with each key of the ledger whose vault was not closed in lost, and creates another key.
func (s *simulation) useEveryKey(lost *ledger.View) {
	for _, t := range s.tenants {
		s.commitTenantRecord("accept the loss for "+t.name, func(view *ledger.View) record.Body {
			if protocoltest.Require(view.FindUnacceptedLoss(t.name)) == 0 {
				return nil
			}
			return ledgertest.NewLossAcceptance(view, t.getCertificate())
		}, nil)
		for _, vault := range listVaults(s.history.view, t.name) {
			if getVaultState(lost, vault.Owner) != ledger.VaultClosed {
				s.startSignature(vault.Owner)
			}
		}
	}
	s.startRequest(request{owner: ledger.Owner{Tenant: drawElement(s, s.tenants).name, VaultID: s.allocateName("vault")},
		curve: drawElement(s, protocoltest.Curves)})
}

// checkReopenedVaults requires that no vault is closed that was open in lost.
func (s *simulation) checkReopenedVaults(lost *ledger.View) error {
	for _, t := range s.tenants {
		for _, vault := range listVaults(s.history.view, t.name) {
			if vault.Closing.State != ledger.VaultOpen && getVaultState(lost, vault.Owner) == ledger.VaultOpen {
				return fmt.Errorf("vault %v was open before the restore, and is %v", vault.Owner, vault.Closing.State)
			}
		}
	}
	return nil
}
