package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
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

// runDisaster destroys at least three disks of the replicas of a cluster under load, and usually all five. It recovers
// as docs/disaster-recovery.md describes.
func (s *simulation) runDisaster() {
	s.disasterCount++
	s.addSettledKeys(s.history.view)
	s.advanceBy(propagationDelay)
	lost := s.history.view // The operators may never receive the later records.
	s.runLoadUntilDisaster()
	s.isRecovering, s.onLeadership, s.result.Disasters = true, nil, 1
	survivorCount := drawElement(s, []int{0, 0, 0, 0, 1, 2})
	if s.losesAllDisks {
		survivorCount = 0
	}
	replicas := s.destroyReplicas(survivorCount)
	s.damagePool()
	if survivorCount == 0 && s.drawBool(0.2) { // Administrators try any backup first, and do not accept its loss.
		s.restoreReferee(drawElement(s, s.backups.taken), replicas, 0)
		replicas = s.destroyReplicas(0)
	}
	s.recoverReferee(lost, replicas, survivorCount)
	if s.drawBool(0.15) { // The disks are lost again during the recovery.
		s.advanceBy(s.drawDuration(4 * time.Second))
		s.clock.Advance(s.drawDuration(monitorInterval))
		s.recoverReferee(lost, s.destroyReplicas(0), 0)
	}
	s.scheduleRecoveryFaults()
	s.useRevokedCredentials()
	s.waitForLeader(lost.GetAuthority())
	s.finishRecovery(lost)
	s.rescueLostKeys()
}

// restoreReferee runs step 1 on stopped replicas, of which the first survivorCount have kept their disks. It returns
// the one with the longest ledger.
func (s *simulation) restoreReferee(source *backup, replicas []*node, survivorCount int) *node {
	s.logger.Info("disaster", "ledger_size", len(s.history.entries), "backup_size", source.size,
		"survivor_count", survivorCount)
	s.restoreCount++
	s.result.Restores++
	s.backups.archive = nil
	for _, t := range s.tenants {
		t.hasUnacceptedLoss = true
	}
	s.restoreBackup(source, replicas[survivorCount])
	for _, n := range s.referees {
		s.clock.Schedule(s.drawDuration(time.Second), func() { s.startNode(n) })
	}
	s.advanceBy(3 * time.Second)
	// An empty disk is as long as a backup of the genesis, and the first of equal ledgers is chosen.
	return findLongestLedger(append([]*node{replicas[survivorCount]}, replicas...))
}

// recoverReferee runs steps 1 to 3. It waits for all operators, or only for those that step 3 requires.
func (s *simulation) recoverReferee(lost *ledger.View, replicas []*node, survivorCount int) {
	longest := s.restoreReferee(s.drawBackup(survivorCount == 0), replicas, survivorCount)
	view := longest.process.getView()
	checkpoint := view.ComputeCheckpoint()
	s.selectBranch(view)
	s.truncateHistory(checkpoint.Size)
	s.restoredClosings = listClosedVaults(view, s.tenants)
	s.acceptLoss(lost.GetAuthority(), checkpoint)
	s.acceptedRestoreCount = s.restoreCount
	s.requestLostVaults(view)
}

// finishRecovery checks the recovered ledger against lost, the last one before the recovery.
func (s *simulation) finishRecovery(lost *ledger.View) {
	s.waitUntil("the restored ledger has every revocation", func() error { return s.checkRevocations(lost) })
	s.advanceBy(s.drawDuration(2 * time.Second)) // Clients request keys before their tenants accept the loss.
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
	for count := s.random.IntN(3); p != nil && count > 0; count-- {
		p.referee.CreateKey(t.getCertificate().GetPublicKey(), log.Owner{Tenant: t.name, VaultID: s.allocateName("vault")},
			drawElement(s, protocoltest.Curves), scheduler.PriorityLive, func(error) {})
	}
	s.clock.Advance(s.drawDuration(60 * time.Millisecond))
}

// acceptLoss has the administrators of authority sign the recovery.
func (s *simulation) acceptLoss(authority *protocol.Authority, checkpoint *record.Checkpoint) {
	term := record.ChooseRestartTerm(s.coalition.GetTime(), s.latestRestartTerm)
	authorization := refereetest.SignRecovery(authority, checkpoint, time.Unix(int64(term), 0))
	s.latestRestartTerm = term
	s.logger.Info("accept the loss", "size", checkpoint.Size, "term", term)
	for _, n := range s.referees {
		err := n.process.referee.Recover(authorization)
		if !n.hasOtherLedger { // A forged disk can contradict checkpoint.
			s.reportViolation(err)
		}
	}
}

// scheduleRecoveryFaults interrupts a recovery that has just been accepted, and lets a lying replica attack it.
func (s *simulation) scheduleRecoveryFaults() {
	for range s.random.IntN(4) {
		s.clock.Schedule(s.drawDuration(drawElement(s, []time.Duration{50 * time.Millisecond, time.Second})), func() {
			s.injectRecoveryFault(s.restartNode, s.pauseProcess, s.partitionNetwork, s.degradeNetwork, s.delayOffloads)
		})
	}
	if group := s.findLyingGroup(); group != nil && s.drawBool(0.5) {
		group.EndSeconds = (s.clock.Now() + misuseDuration/2).Seconds()
	}
}

// waitForLeader repeats the recovery from the longest ledger, because a replica that restarts can forget it.
// Administrators sometimes repeat it without need.
func (s *simulation) waitForLeader(authority *protocol.Authority) {
	nextAttemptTime := s.clock.Now() + drawElement(s, []time.Duration{s.drawDuration(time.Second), attemptTimeout})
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
	s.takeBackupBefore(func() {
		for _, t := range s.tenants {
			s.commitTenantRecord("resume "+t.name, func(view *ledger.View) record.Body {
				t.hasUnacceptedLoss = false
				if protocoltest.Require(view.FindSuspension(t.name)) == nil {
					return nil
				}
				return ledgertest.NewResumption(view, t.name)
			}, func() {
				for _, vault := range listVaults(s.history.view, t.name) {
					if getVaultState(lost, vault.Owner) != state.VaultClosed {
						s.startSignature(vault.Owner)
					}
				}
			})
		}
	})
	s.startRequest(request{owner: log.Owner{Tenant: drawElement(s, s.tenants).name, VaultID: s.allocateName("vault")},
		curve: drawElement(s, protocoltest.Curves)})
}

// checkReopenedVaults requires that no vault is closed that was open in lost, unless the restored ledger had closed it.
func (s *simulation) checkReopenedVaults(lost *ledger.View) error {
	for _, t := range s.tenants {
		for _, vault := range listVaults(s.history.view, t.name) {
			if vault.Closing.State != state.VaultOpen && getVaultState(lost, vault.Owner) == state.VaultOpen &&
				!slices.Contains(s.restoredClosings, vault.Owner) {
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
