package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// storeReturnInterval separates the checks of whether the referee waits for deleted witness stores.
const storeReturnInterval = 10 * time.Second

// getGenesisVersion makes some runs start with an upgrade: from a ledger without witnesses, or from one with them.
func getGenesisVersion(seed uint64) protocol.Version {
	switch seed % 19 {
	case 4, 11:
		return protocol.Version5
	case 15:
		return protocol.Version6
	}
	return protocol.LatestVersion
}

func (s *simulation) isUpgraded() bool { return s.genesis.ProtocolVersion < protocol.LatestVersion }

func (s *simulation) scheduleUpgrade() {
	if s.isUpgraded() {
		s.clock.Schedule(0, func() {
			s.commitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}, func() { s.hasSelectedVersion = true })
		})
	}
}

// waitForUpgrade returns once the ledger has witnesses. No restore can prove an earlier ledger complete.
func (s *simulation) waitForUpgrade() {
	if s.genesis.ProtocolVersion < protocol.Version6 {
		s.waitUntil("the upgrade is acknowledged", func() error {
			if !s.hasSelectedVersion {
				return errors.New("the selection is pending")
			}
			return nil
		})
	}
}

// returnToDisksBeforeUpgrade gives the first three of the stopped replicas their disks from before the selection, and
// the others empty ones.
func (s *simulation) returnToDisksBeforeUpgrade(replicas []*node) {
	s.logger.Info("the disks are from before the upgrade")
	s.result.UpgradeRollbacks++
	for index, n := range replicas {
		if n.disk = newEmptyDisk(len(n.disk)); index < replication.QuorumSize {
			s.reportViolation(referee.Bootstrap(n.disk.getStorage(), s.genesis))
		}
	}
}

// stopSpareWitnesses stops as many correct operators as neither a committee nor a quorum of witnesses needs.
func (s *simulation) stopSpareWitnesses() []*node {
	members := s.history.view.GetWitnessSet().Members
	quorum := segment.NewQuorum(len(members), s.getFaultLimit())
	var correct []*node
	for _, id := range members {
		operator := s.history.view.Registry.Operators[id]
		if n := s.findOperator(operator.SigningKey); !n.isFaultyWitness && !n.isCheater && operator.IsLiveHolder() {
			correct = append(correct, n)
		}
	}
	stopped := correct[:max(len(correct)-max(quorum.AcknowledgementCount, int(s.genesis.CommitteeSize)), 0)]
	s.stopNodes(stopped...)
	return stopped
}

// hideWitnessStores starts absent again, and most other operators without their witness stores. Half of the time they
// lack their data directories too. restoreDisks returns those.
func (s *simulation) hideWitnessStores(absent []*node) (restoreDisks func()) {
	startIndex := drawElement(s, []int{0, witnessStoreIndex})
	s.logger.Info("witness stores are empty beside absent ones", "absent_count", len(absent), "start_index", startIndex)
	s.result.EmptiedRollbacks++
	hidden := slices.DeleteFunc(s.listRunningOperators(), func(*node) bool { return s.drawBool(0.15) })
	disks := make([]disk, len(hidden))
	for index, n := range hidden {
		s.restartNode(n, s.drawDuration(monitorInterval))
		disks[index] = slices.Clone(n.disk[startIndex:])
		copy(n.disk[startIndex:], newEmptyDisk(len(n.disk)))
	}
	for _, n := range absent {
		n.isStopped = false
		s.startNode(n)
	}
	return func() {
		for index, n := range hidden {
			s.crashNode(n)
			copy(n.disk[startIndex:], disks[index])
			s.startNode(n)
		}
	}
}

// monitorDeletedStores follows the remedy that replicas name after three of them have restarted beside too many emptied
// stores. While three have confirmed their ledgers, or served a read since their start, they must not need that.
func (s *simulation) monitorDeletedStores() {
	s.clock.Schedule(storeReturnInterval, s.monitorDeletedStores)
	confirmedCount, isWaiting := 0, false
	for _, n := range s.referees {
		switch p := n.process; {
		case p == nil || n.isCheater:
		case p.hasConfirmedLedger || p.hasServedRead:
			confirmedCount++
		default:
			isWaiting = isWaiting || strings.Contains(fmt.Sprint(p.referee.GetStatus().Problems), "have lost their stores")
		}
	}
	if !isWaiting || confirmedCount >= replication.QuorumSize || s.isRolledBack || s.clock.Now() < faultDuration {
		return
	}
	s.logger.Info("the owners return the deleted witness stores")
	s.result.StoreReturns++
	for _, n := range s.operators {
		isAnchored := func(store *kvtest.Memory) bool { return s.isStoreAnchored(n, store) }
		if index := slices.IndexFunc(n.deletedStores, isAnchored); index >= 0 && !isAnchored(n.disk[witnessStoreIndex]) {
			s.restartNode(n, s.drawDuration(time.Second))
			n.disk[witnessStoreIndex], n.deletedStores = n.deletedStores[index], nil
		}
	}
}

func (s *simulation) isStoreAnchored(n *node, store *kvtest.Memory) bool {
	loaded := protocoltest.Require(witness.New(witness.Options{Authority: s.genesis, SigningKey: n.key,
		Directory: filedirtest.NewDirectory(store.Clone()), Loop: new(eventloop.Virtual),
		Random: protocoltest.NewRandom(n.name), Logger: slog.New(slog.DiscardHandler)}))
	return loaded.GetStatus().FirstPosition != nil
}
