package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// runFork has the lying replica fork the ledger of a converged cluster. It then continues from that replica's branch,
// as "Forks" in docs/security.md describes, while the replica offers a forged table.
func (s *simulation) runFork() {
	s.result.Forks++
	liar := s.referees[slices.IndexFunc(s.referees, func(n *node) bool { return n.isCheater })]
	group := s.findLyingGroup()
	group.ForkSeconds = s.clock.Now().Seconds()
	s.isRecovering = true
	s.waitUntil("the replica forks", func() error {
		if s.attackCounts[cheat.ForkAttack] == 0 {
			return errors.New("it does not lead")
		}
		return nil
	})
	s.moveNode() // Any record will do.
	s.startUnfinishedCreates()
	s.waitUntil("an operator detects the fork", s.checkForkIsDetected)
	s.advanceBy(s.drawDuration(12 * time.Second))

	group.ForkSeconds = 0
	chosen := slices.DeleteFunc(slices.Clone(s.referees), func(n *node) bool { return n.isCheater || n.hasOtherLedger })
	for _, n := range s.referees {
		s.restartNode(n, time.Second+s.drawDuration(time.Second))
		if n.hasOtherLedger {
			n.disk, n.hasOtherLedger = newEmptyDisk(len(n.disk)), false
		}
	}
	s.forgeDisk(liar)
	s.advanceBy(3 * time.Second)
	checkpoint := findLongestLedger(chosen).process.getView().ComputeCheckpoint()
	before := s.history.view
	s.truncateHistory(checkpoint.Size)
	s.acceptLoss(before.GetAuthority(), checkpoint)
	s.useRevokedCredentials()
	s.advanceBy(5 * time.Second)
	s.crashNode(liar)
	liar.disk, liar.hasOtherLedger = newEmptyDisk(len(liar.disk)), false
	s.startNode(liar)
	s.waitUntil("a replica leads", s.checkLeader)
	s.replaceKeyOf(liar)
	s.waitUntil("the branch is chosen", s.checkConvergence)
	s.finishRecovery(before)
}

func (s *simulation) checkForkIsDetected() error {
	if !slices.ContainsFunc(s.operators, func(n *node) bool {
		return n.process != nil && len(n.process.operator.GetStatus().Forks) > 0
	}) {
		return fmt.Errorf("none has a proof, at %d ledger entries", s.history.view.Size)
	}
	return nil
}

// forgeDisk gives a stopped replica a state that claims to be the latest, and in which each tenant's active spending
// key is one that it never enrolled.
func (s *simulation) forgeDisk(n *node) {
	const enrollmentTable, stateMarker, formatVersion = 'p', 'm', 1
	n.disk[0], n.hasOtherLedger = kvtest.NewMemory(), true
	batch, digest := n.disk[1].NewBatch(), s.genesis.ComputeDigest()
	for _, t := range s.tenants {
		forged := s.generateSpendingKey(t)
		forged.isRevoked = true
		batch.Set(append([]byte{ledger.KeyPrefix, enrollmentTable}, t.name...), wire.Encode(&state.Enrollment{
			ID: getEnrollment(s.history.view, t).ID, Active: &state.SpendingCredential{Key: forged.public,
				Identities: listIdentities(s.history.view, t)}}))
	}
	batch.Set([]byte{replication.ReservedKeyPrefix, stateMarker},
		slices.Concat([]byte{formatVersion}, digest[:], wire.Encode(&replication.EntryID{Term: 1 << 20, Index: 1 << 20})))
	protocoltest.Require(n, batch.Commit(kv.Sync))
}

func listIdentities(view *ledger.View, t *tenant) (identities []state.Tenant) {
	for _, identity := range view.Registry.ListTenants() {
		if identity.Name == t.name {
			identities = append(identities, *identity)
		}
	}
	return identities
}
