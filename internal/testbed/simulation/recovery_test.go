package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newDisasterSimulation has no faults or cheaters. It runs each action after its only backup, in order.
func newDisasterSimulation(t *testing.T, kinds ...actionKind) *simulation {
	s := newHonestSimulation(t)
	s.ending, s.isSimple = endingDisaster, true
	s.clock.Schedule(15*time.Second, func() {
		s.takeBackup()
		s.backups.areStopped = true
	})
	for index, kind := range kinds {
		s.scheduleAction(16*time.Second+time.Duration(index)*800*time.Millisecond, kind)
	}
	return s
}

// newLastResortSimulation is newDisasterSimulation with a disaster that also empties every witness store.
func newLastResortSimulation(t *testing.T, kinds ...actionKind) *simulation {
	s := newDisasterSimulation(t, kinds...)
	s.losesWitnesses = true
	return s
}

func TestRestoreUndoesNoActionOfAnyKind(t *testing.T) {
	s := newDisasterSimulation(t, actionKinds...)
	if result := s.requirePromises(t); result.Restores != 2 || result.LastResorts != 0 {
		t.Errorf("result is %+v, expected two restores and no last resort", result)
	}
	s.requireRevocations(t)
}

func TestAdministratorsRepeatEveryKindOfActionAfterTheLastResort(t *testing.T) {
	s := newLastResortSimulation(t, actionKinds...)
	if result := s.requirePromises(t); result.Refusals != 2 || result.LastResorts != 1 {
		t.Errorf("result is %+v, expected two refused restores and the last resort", result)
	}
	s.requireRevocations(t)
}

func (s *simulation) requireRevocations(t *testing.T) {
	t.Helper()
	hasRevokedKey := slices.ContainsFunc(s.tenants, func(owner *tenant) bool {
		return slices.ContainsFunc(owner.spendingKeys, func(key *spendingKey) bool { return key.isRevoked })
	})
	if !hasRevokedKey || len(s.revoked.certificates) < 2 || len(s.revoked.observers) == 0 || len(s.revoked.quorums) == 0 {
		t.Errorf("the revocations are %+v, expected one of each kind and a spending key", s.revoked)
	}
}

// The exempt generation is superseded when the administrators sign, and current again after the last resort.
func TestLastResortRevivesNoExemptionOfAKeyThatHadMoved(t *testing.T) {
	s := newLastResortSimulation(t)
	owner := log.Owner{Tenant: s.tenants[0].name, VaultID: "exempt"}
	s.clock.Schedule(3*time.Second, func() { s.startRequest(request{owner: owner, curve: group.Ed25519}) })
	s.clock.Schedule(16*time.Second, func() {
		generation := protocoltest.Require(s.history.view.FindVault(owner)).GetCurrentGeneration()
		holders := protocoltest.Require(s.history.view.GetKey(generation)).Descriptor.Members
		for _, holder := range holders[:s.genesis.CommitteeSize-s.genesis.Threshold+1] {
			n := s.findOperator(holder.SigningKey)
			s.replaceOperator(n)
			for start := faultDuration; start < 2*faultDuration; start += monitorInterval / 10 {
				s.clock.Schedule(start-s.clock.Now(), func() { // The pause delays the repair beyond the retirement.
					if s.isRecovering && s.onLeadership != nil {
						s.pauseProcess(n, attemptTimeout)
					}
				})
			}
		}
		s.clock.Schedule(10*time.Second, func() {
			s.commitAction(ledgertest.NewExemption(s.history.view, generation.IssueIndex), nil)
		})
	})
	s.requirePromises(t)
}

// The replacements are paused while the administrators repeat the admissions and the retirements.
func TestAdministratorsRetryARetirementUntilTheReplacementHasRegistered(t *testing.T) {
	s := newLastResortSimulation(t)
	var output strings.Builder
	s.logger = s.newLogger(&output)
	s.clock.Schedule(16*time.Second, func() {
		for _, n := range s.operators[:len(s.genesis.Operators)-int(s.genesis.CommitteeSize)+1] {
			s.replaceOperator(n)
		}
	})
	var pauseReplacements func()
	pauseReplacements = func() {
		if !s.isRecovering || s.onLeadership == nil {
			s.clock.Schedule(monitorInterval, pauseReplacements)
			return
		}
		for _, n := range s.operators[len(s.genesis.Operators):] {
			s.pauseProcess(n, segment.LeaseWait+5*time.Second)
		}
	}
	pauseReplacements()
	s.requirePromises(t)
	if !strings.Contains(output.String(), "admit a replacement first") {
		t.Error("the ledger accepted every repeated retirement at once, expected a rejection")
	}
}

// The restart is the last step of replaceKeyOf, which can still be pending at an early disaster.
func TestAdministratorsRepeatARestoreThatAKeyReplacementInterrupts(t *testing.T) {
	s := newDisasterSimulation(t)
	var restartRestorer func()
	restartRestorer = func() {
		index := slices.IndexFunc(s.referees, func(n *node) bool { return n.restorer != nil })
		if index < 0 {
			s.clock.Schedule(time.Millisecond, restartRestorer)
			return
		}
		n := s.referees[index]
		s.isReplacingNodeKey = true
		s.restartNode(n, 0)
		s.waitForCondition("restart "+n.name, n.checkRunning, func() { s.isReplacingNodeKey = false })
	}
	s.clock.Schedule(faultDuration, restartRestorer)
	if result := s.requirePromises(t); result.Restores != 4 || result.LastResorts != 0 {
		t.Errorf("result is %+v, expected four restores and no last resort", result)
	}
}

// The change has reached only one replica. At most two of the three candidates restore, and pass it to the witnesses.
func TestAdministratorsSignAnotherFenceIfNoWitnessKnowsTheirChange(t *testing.T) {
	t.Parallel()
	for replicaIndex, isRepeated := 0, false; !isRepeated; replicaIndex++ {
		if replicaIndex == 3 {
			t.Fatal("every first fence was accepted, expected a refusal")
		}
		s := newSimulationWithoutCheaters(Options{})
		s.ending, s.isSimple = endingDisaster, true
		var learnChange func()
		learnChange = func() {
			if !s.isRecovering {
				s.clock.Schedule(monitorInterval, learnChange)
				return
			}
			previous := s.history.view.GetAuthority()
			change := signAction(previous, 0, ledgertest.NewAdministratorChange(previous, "administrator-new"))
			validity.LearnAuthority(s.referees[replicaIndex].authority, [][]byte{wire.Encode(change)})
		}
		s.clock.Schedule(faultDuration, learnChange)
		result := s.requirePromises(t)
		if isRepeated = result.Refusals == 2; result.LastResorts != 0 {
			t.Fatalf("result is %+v, expected no last resort", result)
		}
	}
}

func TestLossOfAllWitnessStoresFollowsABackupBeyondTheGenesis(t *testing.T) {
	s := newHonestSimulation(t)
	s.ending, s.isSimple, s.allowsWitnessLoss, s.losesWitnesses = endingDisaster, true, true, true
	s.backups.areStopped = true
	if result := s.requirePromises(t); result.LastResorts != 1 {
		t.Errorf("result is %+v, expected the last resort", result)
	}
}

func TestReplicaListsAWorkerThatWasAddedWhileItsLostMachineWasConnected(t *testing.T) {
	t.Parallel()
	s := newSimulationWithoutCheaters(Options{HasWorkers: true})
	s.requirePromises(t)
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("%v: %v", cause, s.result.Violation)
		}
	}()
	added, r := s.workers[0], &recoveryRun{simulation: s}
	for _, n := range s.referees {
		r.machines = append(r.machines, machineState{disk: n.disk.cloneStores(), isStopped: true})
	}
	added.unlistedUntil = s.clock.Now() + time.Second
	added.replica.reloadWorkers()
	s.advanceBy(time.Second / 2)
	disconnect := r.connectLostMachines([]*node{added.replica})
	s.advanceBy(time.Second)
	disconnect()
	s.advanceBy(15 * time.Second)
	if err := s.checkWorkers(); err != nil {
		t.Error(err)
	}
}

// A state transfer writes the keys in ascending order, and the replication layer's marker last.
func TestRestoreTreatsTheStateOfAnInterruptedTransferAsEmpty(t *testing.T) {
	s := newHonestSimulation(t)
	s.requirePromises(t)
	for name, firstMissingKey := range map[string][]byte{
		"without the Merkle hashes": {ledger.KeyPrefix, 'w'},
		"without the marker":        {replication.ReservedKeyPrefix},
	} {
		storage := s.referees[0].disk.cloneStores().getStorage()
		rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), s.genesis,
			new(s.referees[0].readKeyFile().DeriveVaultHashKey())))
		if size, err := recovery.FindKeptSize(storage, rebuilder.GetView()); size <= 1 || err != nil {
			t.Fatalf("FindKeptSize of the complete state returns %d and %v, expected its size", size, err)
		}
		batch := storage.State.NewBatch()
		batch.DeleteRange(firstMissingKey, []byte{replication.ReservedKeyPrefix, 'z'})
		protocoltest.Require(batch, batch.Commit(kv.Sync))
		if size, err := recovery.FindKeptSize(storage, rebuilder.GetView()); size != 0 || err != nil {
			t.Errorf("%s: FindKeptSize returns %d and %v, expected 0 and no error", name, size, err)
		}
		witnessed := protocoltest.Require(witness.ReadStoredPrefix(storage.Log)).Boundary
		if err := recovery.CopyDisk(t.Context(), storage, witnessed, rebuilder); err != nil || rebuilder.GetView().Size != 1 {
			t.Errorf("%s: CopyDisk yields %d entries and %v, expected the genesis", name, rebuilder.GetView().Size, err)
		}
	}
}

func TestChecksDetectPlantedFaultsOfARecovery(t *testing.T) {
	for expectedError, plantFault := range map[string]func(*simulation){
		"signed for a revoked spending key": func(s *simulation) {
			t := s.findTenant(s.history.acknowledged.keys[0].owner.Tenant)
			active := *t.findSpendingKey(getEnrollment(s.history.view, t).Active)
			active.isRevoked = true
			t.spendingKeys = append(t.spendingKeys, &active)
		},
		"accepted an action of the removed": func(s *simulation) {
			s.revoked.quorums = append(s.revoked.quorums, s.history.view.GetAuthority())
		},
		"conflicts at index": func(s *simulation) {
			s.outputs[len(s.outputs)-1].root[0]++
			s.readLedger()
		},
		"accepted a revoked certificate": func(s *simulation) { s.revoked.certificates = s.genesis.Tenants },
		"got a key before its tenant accepted the loss": func(s *simulation) {
			for _, t := range s.tenants {
				t.hasUnacceptedLoss = true
			}
			s.startRequest(request{owner: log.Owner{Tenant: s.tenants[0].name, VaultID: "early"}, curve: group.Ed25519})
		},
		"signed before its tenant accepted the loss": func(s *simulation) {
			owner := s.history.acknowledged.keys[0].owner
			s.findTenant(owner.Tenant).hasUnacceptedLoss = true
			s.startSignature(owner)
		},
		"repeats a constant term": func(s *simulation) {
			s.startRequest(request{owner: log.Owner{Tenant: s.tenants[0].name, VaultID: "related"}, curve: group.Ed25519})
			for delay := time.Duration(0); delay < time.Second; delay += minMessageDelay {
				s.clock.Schedule(delay, func() {
					for constant := range s.dealtConstants {
						s.dealtConstants[constant] = -1
					}
				})
			}
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			s := newDisasterSimulation(t)
			s.clock.Schedule(faultDuration-time.Second, func() { plantFault(s) })
			s.requireViolation(t, expectedError)
		})
	}
}

// addUnheldKey adds an issued key of which no operator has a share.
func addUnheldKey(s *simulation) {
	key := s.issuedKeys[0]
	key.publicKey = slices.Clone(key.publicKey)
	key.publicKey[1]++
	s.issuedKeys = append(s.issuedKeys, key)
}

func TestCheckDetectsALostKeyThatNoSharesYield(t *testing.T) {
	s := newLastResortSimulation(t)
	if result := s.requirePromises(t); result.RescuedKeys == 0 {
		t.Fatal("no lost key was rescued")
	}
	addUnheldKey(s)
	s.rescueLostKeys()
	if err := s.result.Violation; err == nil || !strings.Contains(err.Error(), "rescue generation") {
		t.Fatalf("violation is %v, expected a failed rescue", err)
	}
}

func (s *simulation) requireViolation(t *testing.T, expectedError string) {
	t.Helper()
	if err := s.runToCompletion().Violation; err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("violation is %v, expected %q", err, expectedError)
	}
}

func TestReplacedVRFKeyKeepsTheTraceDigest(t *testing.T) {
	var results [2]Result
	t.Run("runs", func(t *testing.T) {
		for index := range results {
			t.Run("run", func(t *testing.T) {
				s := newHonestSimulation(t)
				s.clock.Schedule(3*time.Second, s.replaceVRFKey)
				results[index] = s.requirePromises(t)
			})
		}
	})
	if results[0] != results[1] || results[0].AuthorityChanges != 1 {
		t.Errorf("the results are %+v, expected equal ones with one authority change", results)
	}
}
