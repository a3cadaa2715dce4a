package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// runFork has the lying replica give two followers another branch, and propose the segments of both, while f witnesses
// acknowledge everything. Outputs must rely on at most one branch. The administrators then recover, while the replica
// offers a forged table.
func (s *simulation) runFork() {
	s.result.Forks++
	s.addSettledKeys(s.history.view)
	s.advanceBy(propagationDelay)
	s.startFork()
	if s.drawBool(0.7) { // The witnesses then receive the branches in different orders.
		s.network.maxJitter = 20 * time.Millisecond
	}
	s.submitOnce(signAction(s.history.view.GetAuthority(), s.random.Uint64(),
		&record.AddAuditor{Party: ledgertest.NewParty(s.allocateName("observer"))}))
	for end := s.clock.Now() + time.Second + s.drawDuration(8*time.Second); s.clock.Now() < end; {
		s.requestUnawaitedKey()
		s.readLedger()
		s.advanceBy(s.drawDuration(time.Second))
	}
	s.findLyingGroup().ForkSeconds, s.network.conditions = 0, conditions{}
	for _, n := range s.referees {
		s.addOtherBranch(n)
	}
	s.recoverFromDisaster()
	s.replaceKeyOf(s.findLyingReplica())
	s.waitForConvergence()
}

// startFork returns once the lying replica leads, and has chosen its two victims.
func (s *simulation) startFork() {
	s.findLyingGroup().ForkSeconds = s.clock.Now().Seconds()
	s.isRecovering = true
	s.waitUntil("the replica forks", func() error {
		if s.attackCounts[cheat.ForkAttack] == 0 {
			return errors.New("it does not lead")
		}
		return nil
	})
}

// hasCopiedForkedEntry reports whether the first entry of view from startIndex that the history lacks is one that the
// lying replica gave its two victims. Both forms have the same Raft term and index, so a replica that lags copies
// either from a peer, also before the history has the original. Any other difference is a violation, as is every
// difference after a recovery.
func (s *simulation) hasCopiedForkedEntry(view *ledger.View, startIndex uint64) bool {
	if s.attackCounts[cheat.ForkAttack] == 0 || s.recoveryCount > 0 {
		return false
	}
	for index := startIndex; index < view.Size; index++ {
		entry := protocoltest.Require(view.GetEntryOrStub(index))
		if index >= uint64(len(s.history.entries)) {
			if s.hasForkedTime(entry) {
				return true
			}
		} else if !log.HaveSameHash(entry, s.history.entries[index]) {
			return isForkedEntry(entry, s.history.entries[index])
		}
	}
	return false
}

// hasForkedTime reports whether entry has the time of a forked command, and of no original one. Its bytes do not show
// that, because the ledger completes some records.
func (s *simulation) hasForkedTime(entry []byte) bool {
	var decoded record.Record
	return wire.Decode(entry, &decoded) == nil && s.forkedTimes[decoded.Time] && !s.forkedTimes[decoded.Time+1]
}

// isForkedEntry reports whether entry is original with the change of the fork attack, which adds 1 to the time.
func isForkedEntry(entry, original []byte) bool {
	var forked record.Record
	if wire.Decode(original, &forked) != nil {
		return false
	}
	forked.Time++
	return bytes.Equal(entry, wire.Encode(&forked))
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
