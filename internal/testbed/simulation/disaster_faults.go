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
	// maxLateness bounds the downtime of a late operator. It exceeds two sweeps of pending shares.
	maxLateness = 40 * time.Second
)

// runLoadUntilDisaster starts requests, actions, backups and faults. It returns at a random instant among them, or at
// the instant at which a client receives a key.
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
	if s.drawBool(0.5) {
		schedule(2, s.submitRandomAction)
	}
	s.advanceBy(duration - monitorInterval)
	s.clock.Advance(max(end-s.clock.Now(), 0))
	if s.drawBool(0.5) {
		s.startUnfinishedCreates()
		return
	}
	if s.drawBool(0.5) { // The operators then sync later than the replicas.
		for _, n := range drawSubset(s, s.operators) {
			s.slowDisk(n, time.Second)
		}
	}
	isAcknowledged := false
	s.onAcknowledgement = func(*node) { isAcknowledged = true }
	s.startRandomRequest()
	for deadline := s.clock.Now() + attemptTimeout; !isAcknowledged && s.clock.Now() < deadline; {
		s.advanceClockWith(func(duration time.Duration) {
			end := s.clock.Now() + duration
			for !isAcknowledged && s.clock.Step(end) {
			}
			if !isAcknowledged {
				s.clock.Advance(end - s.clock.Now())
			}
		})
	}
	s.onAcknowledgement = nil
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
				restoreCount: s.restoreCount})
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

// injectRecoveryFault injects one of faults, for up to two seconds.
func (s *simulation) injectRecoveryFault(faults ...func(*node, time.Duration)) {
	index, target, duration := s.random.IntN(len(faults)), s.drawTarget(), s.drawDuration(2*time.Second)
	s.logger.Info("fault around the disaster", "index", index, "node", target.name, "duration", duration)
	s.result.Faults++
	faults[index](target, duration)
}

// destroyReplicas stops all replicas, and empties all but survivorCount disks. It returns them, the survivors first.
func (s *simulation) destroyReplicas(survivorCount int) []*node {
	replicas, areMachinesRebuilt := slices.Clone(s.referees), s.drawBool(0.5)
	s.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for index, n := range replicas {
		s.crashNode(n)
		if index < survivorCount {
			// The copies predate the first recovery. A run without faults has none.
			if s.restoreCount == 0 && s.drawBool(0.7) && len(n.oldDisks) > 0 {
				n.disk = drawElement(s, n.oldDisks).cloneStores()
			}
			continue
		}
		n.disk = newEmptyDisk(len(n.disk))
		if areMachinesRebuilt {
			n.authority = protocol.NewAuthorityTracker(s.genesis)
		}
	}
	return replicas
}

// damagePool cuts the power of some or all operators and coordinators, keeps some operators down, and wipes the disks
// of at most f operators in a run.
func (s *simulation) damagePool() {
	powerLossFraction := drawElement(s, []float64{0, 0, 0.7, 1})
	lateFraction := drawElement(s, []float64{0, 0, 0.2, 0.7})
	for _, n := range slices.Concat(s.coordinators, s.operators) {
		if n.role == roleOperator && s.drawBool(lateFraction) {
			s.restartNode(n, s.drawDuration(maxLateness))
		} else if s.drawBool(powerLossFraction) {
			s.restartNode(n, s.drawDuration(2*time.Second))
		}
	}
	if len(s.wipedOperators) < int(s.genesis.CommitteeSize-s.genesis.Threshold) && s.drawBool(0.25) {
		n := drawElement(s, s.operators)
		s.logger.Info("wipe", "node", n.name)
		s.wipeDisk(n, s.drawDuration(2*time.Second))
		s.wipedOperators = append(s.wipedOperators, n)
	}
}
