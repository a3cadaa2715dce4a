package simulation

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxDisasterLoadCount bounds the creates and reshares that start during runLoadUntilDisaster.
	maxDisasterLoadCount = 8
	// maxLateness bounds the downtime of a late operator. It exceeds the timeout of a restore.
	maxLateness              = 40 * time.Second
	maxRecoveryFaultDuration = 2 * time.Second
)

// runLoadUntilDisaster starts requests, actions, backups and faults. It returns at a random instant among them, or at
// the instant of an output.
func (s *simulation) runLoadUntilDisaster() {
	duration := drawElement(s, []time.Duration{0, 60 * time.Millisecond, time.Second, 4 * time.Second})
	restoreCount, end := s.restoreCount, s.clock.Now()+duration
	schedule := func(maxCount int, start func()) {
		for range s.random.IntN(maxCount + 1) {
			s.clock.Schedule(s.drawDuration(duration), func() {
				if s.restoreCount == restoreCount {
					start()
				}
			})
		}
	}
	schedule(maxDisasterLoadCount, s.startRandomRequest)
	schedule(4, func() {
		s.injectRecoveryFault(s.restartNode, s.crashOperatorBriefly, s.pauseProcess, s.partitionNetwork, s.degradeNetwork,
			s.delayOffloads, s.slowDisk, s.rotateEpoch)
	})
	schedule(2, s.extendArchive)
	if s.drawBool(0.5) && !s.isEarly { // The procedures of an early disaster are still running.
		schedule(2, s.submitRandomAction)
	}
	s.advanceBy(duration - monitorInterval)
	s.clock.Advance(max(end-s.clock.Now(), 0))
	if s.drawBool(0.3) {
		s.requestUnawaitedKey()
		s.clock.Advance(s.drawDuration(60 * time.Millisecond))
		return
	}
	if s.drawBool(0.7) { // The operators then sync later than the replicas.
		for _, n := range drawSubset(s, s.operators) {
			s.slowDisk(n, time.Second)
		}
	}
	drawElement(s, []func(){s.startRandomRequest, s.startRandomRequest, s.submitClosingOnce})()
	s.advanceToOutput(attemptTimeout)
}

// advanceToOutput returns at the instant of one of the next outputs that rely on a new entry, or after timeout.
func (s *simulation) advanceToOutput(timeout time.Duration) {
	remainingCount := 1 + s.random.IntN(3)
	s.onOutput = func() { remainingCount-- }
	for deadline := s.clock.Now() + timeout; remainingCount > 0 && s.clock.Now() < deadline; {
		s.advanceClockWith(func(duration time.Duration) {
			end := s.clock.Now() + duration
			for remainingCount > 0 && s.clock.Step(end) {
			}
			if remainingCount > 0 {
				s.clock.Advance(end - s.clock.Now())
			}
		})
	}
	s.onOutput = nil
}

// submitRandomAction makes one attempt to rotate the pool, replace the VRF key or retire an operator.
func (s *simulation) submitRandomAction() {
	authority := s.history.view.GetAuthority()
	var action record.Action = new(record.RotatePool)
	switch n := drawElement(s, s.operators); s.random.IntN(3) {
	case 0:
		action = s.newVRFKeyChange(authority)
	case 1:
		remaining := slices.DeleteFunc(slices.Clone(s.operators), func(other *node) bool {
			return other == n || other.isCheater || other.isRetiring
		})
		if len(remaining) >= int(s.genesis.CommitteeSize) {
			n.isRetiring, action = true, &record.Retire{Operator: n.name}
		}
	}
	s.logger.Info("action before the disaster", "action", action.Describe())
	s.submitOnce(signAction(authority, s.random.Uint64(), action))
}

// startRandomRequest creates a key for a new vault, or reshares an acknowledged one.
func (s *simulation) startRandomRequest() {
	if keys := s.history.acknowledged.keys; len(keys) > 0 && s.drawBool(0.3) {
		key := drawElement(s, keys)
		if vault, err := s.history.view.FindVault(key.owner); err == nil {
			s.startRequest(request{owner: key.owner, minGeneration: uint32(len(vault.Generations)),
				recoveryCount: s.recoveryCount})
			return
		}
	}
	s.startRequest(request{owner: log.Owner{Tenant: drawElement(s, s.tenants).name, VaultID: s.allocateName("vault")},
		curve: drawElement(s, protocoltest.Curves)})
}

// crashOperatorBriefly makes the sessions that have drawn that operator disputes.
func (s *simulation) crashOperatorBriefly(_ *node, duration time.Duration) {
	s.restartNode(drawElement(s, s.operators), duration)
}

// injectRecoveryFault injects one of faults, for up to maxRecoveryFaultDuration.
func (s *simulation) injectRecoveryFault(faults ...func(*node, time.Duration)) {
	index, target, duration := s.random.IntN(len(faults)), s.drawTarget(), s.drawDuration(maxRecoveryFaultDuration)
	s.logger.Info("fault around the disaster", "index", index, "node", target.name, "duration", duration)
	s.result.Faults++
	faults[index](target, duration)
}

// scheduleRecoveryFaults starts some within duration, and sometimes lets a lying replica attack the recovery.
func (s *simulation) scheduleRecoveryFaults(duration time.Duration) {
	for range s.random.IntN(4) {
		s.clock.Schedule(s.drawDuration(drawElement(s, []time.Duration{50 * time.Millisecond, duration})), func() {
			s.injectRecoveryFault(s.restartNode, s.crashOperatorBriefly, s.pauseProcess, s.partitionNetwork, s.degradeNetwork,
				s.delayOffloads, s.slowDisk)
		})
	}
	if group := s.findLyingGroup(); group != nil && s.drawBool(0.3) {
		group.EndSeconds = max(group.EndSeconds, (s.clock.Now() + misuseDuration/2).Seconds())
	}
}

// destroyReplicas stops all replicas, and empties all but survivorCount disks.
func (s *simulation) destroyReplicas(survivorCount int) {
	s.logger.Info("disaster", "ledger_size", len(s.history.entries), "output_size", len(s.outputs), "survivor_count",
		survivorCount)
	areMachinesRebuilt := s.drawBool(0.5)
	for order, index := range s.random.Perm(len(s.referees)) {
		n := s.referees[index]
		s.crashNode(n)
		s.discardAccusations(n, true)
		n.isStopped, n.isDamaged, n.hasOtherLedger = true, true, false
		if order < survivorCount && !n.isCheater {
			if s.drawBool(0.5) && len(n.oldDisks) > 0 { // A run without faults has no copies.
				n.disk = drawElement(s, n.oldDisks).cloneStores()
			}
			continue
		}
		n.disk = newEmptyDisk(len(n.disk))
		if areMachinesRebuilt {
			n.authority = protocol.NewAuthorityTracker(s.genesis)
		}
	}
	s.restoreCount++
}

// cutPoolPower crashes that fraction of the operators and coordinators.
func (s *simulation) cutPoolPower(fraction float64) {
	for _, n := range slices.Concat(s.coordinators, s.operators) {
		if s.drawBool(fraction) {
			s.restartNode(n, s.drawDuration(2*time.Second))
		}
	}
}

// wipeWitnessesBeforeDisaster empties most stores after a key that no backup holds, and early enough for them to get a
// first position. The disaster then leaves the stores as they are.
func (s *simulation) wipeWitnessesBeforeDisaster() {
	s.waitForNewKey()
	s.logger.Info("witness stores are emptied before the disaster")
	for _, n := range s.operators {
		if s.drawBool(0.8) {
			s.restartNode(n, s.drawDuration(time.Second))
			s.wipeWitness(n)
		}
	}
	s.losesWitnesses = false
	s.waitForConvergence()
}

// damagePool cuts the power of some or all operators and coordinators, keeps some operators down, and wipes the data
// directories of at most f operators in a run. It empties or rolls back witness stores.
func (s *simulation) damagePool() {
	for _, n := range s.operators {
		switch {
		case s.losesWitnesses && (s.isSimple || s.drawBool(0.8)):
			s.restartNode(n, s.drawDuration(2*time.Second))
			s.wipeWitness(n)
		case n.isFaultyWitness && len(n.oldDisks) > 0 && s.drawBool(0.5):
			s.restartNode(n, s.drawDuration(2*time.Second))
			n.disk[witnessStoreIndex] = drawElement(s, n.oldDisks)[witnessStoreIndex].Clone()
		}
	}
	if s.isSimple {
		return
	}
	if s.drawBool(0.3) {
		s.wipeWitnessStore(nil, s.drawDuration(2*time.Second))
	}
	s.cutPoolPower(drawElement(s, []float64{0, 0.7, 1, 1}))
	lateFraction := drawElement(s, []float64{0, 0, 0.2, 0.7})
	for _, n := range s.operators {
		if s.drawBool(lateFraction) {
			s.crashNode(n)
			n.isStopped = true
			s.clock.Schedule(s.drawDuration(maxLateness), func() {
				n.isStopped = false
				s.startNode(n)
			})
		}
	}
	if s.wipeCount < s.getFaultLimit() && s.drawBool(0.25) {
		n := drawElement(s, s.operators)
		s.logger.Info("wipe", "node", n.name)
		s.wipeDisk(n, s.drawDuration(2*time.Second))
		s.wipeCount++
	}
}
