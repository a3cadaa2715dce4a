package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// checkConvergence returns the first liveness condition that does not hold yet.
func (s *simulation) checkConvergence() error {
	for _, n := range s.nodes {
		if err := n.checkRunning(); err != nil && !n.isDestroyed {
			return err
		}
	}
	for _, n := range s.referees {
		if size := n.process.getView().Size; size != uint64(len(s.history.entries)) {
			return fmt.Errorf("%s has %d ledger entries, expected %d", n.name, size, len(s.history.entries))
		}
	}
	if err := s.checkWorkers(); err != nil {
		return err
	}
	view := s.referees[0].process.getView()
	if len(s.tasks) > 0 {
		return fmt.Errorf("the task %q is pending: %w", s.tasks[0].name, s.tasks[0].lastError)
	}
	if s.pendingRequestCount > 0 || view.Counters.OpenSessions > 0 {
		return fmt.Errorf("%d requests are pending and %d sessions are open", s.pendingRequestCount,
			view.Counters.OpenSessions)
	}
	if err := errors.Join(s.checkAuthorities(), s.checkDelaysEnded(), s.checkAttestedPools(view)); err != nil {
		return err
	}
	return errors.Join(s.checkAccusedAreEjected(), s.visitCurrentKeys(view, func(key *query.Key) error {
		return errors.Join(s.checkInvalidDealersAreEjected(key),
			s.visitHonestShares(key, func(*node, *sharestore.Entry) error {
				return nil
			}))
	}))
}

// checkAttestedPools requires that no honest, active operator would refuse to attest a link for the pool of view.
func (s *simulation) checkAttestedPools(view *ledger.View) error {
	isActive := func(key signature.PublicKey) bool {
		operator := view.Registry.FindOperatorByKey(key)
		return operator != nil && operator.Status == state.StatusActive
	}
	for _, n := range s.nodes {
		if !isActive(n.key) || n.isCheater || n.isDestroyed {
			continue
		}
		for _, key := range n.process.operator.ListAdmittedKeys() {
			if !isActive(key) {
				return fmt.Errorf("%s attests only a pool with key %s, which is not that of an active operator", n.name, key)
			}
		}
	}
	return nil
}

// checkKeysMoved requires that retirements have ended, and that no key has an epoch from before a rotation of the pool.
func (s *simulation) checkKeysMoved() error {
	for _, operator := range s.history.view.Registry.Operators {
		isHonest := !s.findOperator(operator.SigningKey).isCheater
		if operator.Status == state.StatusRetiring || isHonest && operator.IsRemoved() && operator.CountKeys() > 0 {
			return fmt.Errorf("%s is %v, and holds %d keys", operator.Name, operator.Status, operator.CountKeys())
		}
		for _, epoch := range operator.Epochs {
			if epoch.Keys.Epoch <= s.rotatedEpochs[operator.SigningKey] && epoch.IsReferenced() && !operator.IsRemoved() {
				return fmt.Errorf("%d keys have epoch %d of %s after a rotation of the pool", epoch.GetKeyCount(),
					epoch.Keys.Epoch, operator.Name)
			}
		}
	}
	return nil
}

// checkFinalState runs the checks that need a converged cluster.
func (s *simulation) checkFinalState() error {
	view := s.referees[0].process.getView()
	result, counters := &s.result, view.Counters
	result.Keys, result.Reshares, result.Verdicts = counters.Keys, counters.Reshares, uint64(len(view.Registry.Verdicts))
	result.Disputed, result.Aborted = counters.DisputedSessions, counters.AbortedSessions
	result.AuthorityChanges = uint64(view.GetAuthority().Number)
	s.scanAuthorizations()
	expectedRows := readLedgerRows(s.referees[0].disk.getStorage().State)
	for _, n := range s.referees {
		if err := s.history.acknowledged.checkView(n.process.getView()); err != nil {
			return fmt.Errorf("final ledger of %s: %w", n.name, err)
		}
		if key, differs := s.findDifferentRow(readLedgerRows(n.disk.getStorage().State), expectedRows); differs {
			return fmt.Errorf("the state stores of %s and %s differ at key %q", n.name, s.referees[0].name, key)
		}
	}
	return errors.Join(checkCurrentKeyIndex(view), s.visitCurrentKeys(view, s.checkShares))
}

// checkCurrentKeyIndex compares the index with the closed sessions and the reference counts.
func checkCurrentKeyIndex(view *ledger.View) error {
	var indexed, expected []string
	keyCounts := make([]int64, len(view.Registry.Operators))
	_, err := view.ScanClosedSessions(0, math.MaxInt, func(closed *state.ClosedSession) bool {
		if key := closed.GetCurrentKey(); key != nil {
			expected = append(expected, fmt.Sprint(*key))
		}
		return true
	})
	for index := uint64(0); index < view.Size && err == nil; {
		index, err = view.ScanCurrentKeys(index, view.Size, math.MaxInt, func(key *state.CurrentKey) bool {
			for _, member := range key.Members {
				keyCounts[member.Operator]++
			}
			indexed = append(indexed, fmt.Sprint(*key))
			return true
		})
	}
	if err == nil && !slices.Equal(indexed, expected) {
		err = fmt.Errorf("the index has the current keys %v, expected %v", indexed, expected)
	}
	for id, operator := range view.Registry.Operators {
		if err == nil && operator.CountKeys() != keyCounts[id] {
			err = fmt.Errorf("%s has a count of %d keys, expected %d", operator.Name, operator.CountKeys(), keyCounts[id])
		}
	}
	return err
}

// findDifferentRow lets a replica lack released recovery data after a recovery, because segments and archives do not
// hold it. Replicas that have such a row must agree on it.
func (s *simulation) findDifferentRow(a, b map[string][]byte) (key string, differs bool) {
	const releaseTable, keptRecoveryDataTable = 'j', 'k'
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(a)), slices.Sorted(maps.Keys(b))) {
		isOptional := s.recoveryCount > 0 && (key[1] == releaseTable || key[1] == keptRecoveryDataTable)
		if isInBoth := (a[key] == nil) == (b[key] == nil); isInBoth && !bytes.Equal(a[key], b[key]) ||
			!isInBoth && !isOptional {
			return key, true
		}
	}
	return "", false
}

func readLedgerRows(store kv.Reader) map[string][]byte {
	rows := make(map[string][]byte)
	// Only the visitor can fail.
	_ = store.Scan(nil, []byte{replication.ReservedKeyPrefix}, func(key, value []byte) (bool, error) {
		rows[string(key)] = bytes.Clone(value)
		return true, nil
	})
	return rows
}

func listVaults(view *ledger.View, tenant string) []*state.Vault {
	return protocoltest.Require(view.ListVaults(tenant, "", int(view.Counters.Keys)))
}

// visitCurrentKeys skips closed vaults.
func (s *simulation) visitCurrentKeys(view *ledger.View, visit func(*query.Key) error) error {
	for _, tenant := range s.genesis.Tenants {
		for _, vault := range listVaults(view, tenant.Name) {
			if vault.Closing.State == state.VaultClosed {
				continue
			}
			if err := visit(protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))); err != nil {
				return fmt.Errorf("generation %d of vault %v: %w", len(vault.Generations)-1, vault.Owner, err)
			}
		}
	}
	return nil
}

// visitHonestShares fails unless every honest member's database holds a share of that generation.
func (s *simulation) visitHonestShares(key *query.Key, visit func(*node, *sharestore.Entry) error) error {
	for index, member := range key.Descriptor.Members {
		n := s.findOperator(member.SigningKey)
		if n.isCheater {
			continue
		}
		if n.isDestroyed {
			return fmt.Errorf("member %s has destroyed its key file", n.name)
		}
		store := protocoltest.Require(sharestore.Open(n.disk[0].Clone(), sharestore.Owner{ClusterID: s.genesis.ClusterID,
			SigningKey: n.key}))
		entry := protocoltest.Require(store.GetEntry(key.Record.PublicKey))
		// A restored ledger repeats the session ID of a lost generation.
		if entry == nil || entry.SessionID != key.Session.ID || entry.LedgerIndex != key.Session.CloseIndex ||
			int(entry.Index) != index+1 || entry.State != sharestore.StateStored {
			return fmt.Errorf("%s stores no share with index %d", n.name, index+1)
		}
		if err := visit(n, entry); err != nil {
			return err
		}
	}
	return nil
}

// checkShares verifies each honest member's share against the record's commitments.
func (s *simulation) checkShares(key *query.Key) error {
	session := protocoltest.Require(protocol.NewSession(key.Descriptor))
	authority := s.referees[0].process.getView().GetAuthorityAt(session.OpenIndex)
	if err := session.VerifyKeyRecord(key.Record, authority.VRFKey); err != nil {
		return err
	}
	commitments := protocoltest.Require(session.DecodeCommitments(&key.Record.Transcript))
	return s.visitHonestShares(key, func(n *node, entry *sharestore.Entry) error {
		keys := n.readKeyFile()
		for _, epoch := range keys.Epochs {
			if epoch.Epoch != entry.Epoch {
				continue
			}
			share, err := entry.OpenShare(protocol.NewKeyring(s.genesis.ClusterID, keys.SigningKey, epoch.Epoch, epoch.Secret))
			if err != nil {
				return fmt.Errorf("decrypt the share of %s: %w", n.name, err)
			}
			if !commitments.VerifyShare(session.Group, int(entry.Index), share) {
				return fmt.Errorf("the share of %s does not match the commitments", n.name)
			}
			s.result.Shares++
			return nil
		}
		return fmt.Errorf("the key file of %s lacks epoch %d", n.name, entry.Epoch)
	})
}
