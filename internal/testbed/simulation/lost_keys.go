package simulation

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
)

// keyHistory covers every branch of the ledger.
type keyHistory struct {
	// issuedKeys holds the acknowledged new keys, and the generations that a converged cluster has held.
	issuedKeys []issuedKey
	// replacedDiskCount counts the operators' data directories that were wiped, rolled back or duplicated.
	replacedDiskCount int
	// closedKeys holds, by public key, whether a branch that a last resort has left had closed the vault.
	closedKeys map[string]bool
	// dealtConstants holds, by its commitment, the recoveryCount at which a dealer first sent a constant term.
	dealtConstants map[string]int
	// restoreCount counts the losses of the replicas' disks, and wipeCount the operators' data directories lost with them.
	restoreCount, wipeCount int
	// recoveryCount counts the recoveries that administrators have started.
	recoveryCount int
}

type issuedKey struct {
	owner      log.Owner
	curve      group.ID
	publicKey  []byte
	generation uint32
	// replacedDiskCount is that of the keyHistory at the key's request, or -1 if every member has had time to store it.
	replacedDiskCount int
}

func (k *issuedKey) String() string {
	return fmt.Sprintf("generation %d of key %x of vault %v", k.generation, k.publicKey, k.owner)
}

// addSettledKeys adds the keys of a converged cluster.
func (s *simulation) addSettledKeys(view *ledger.View) {
	for _, t := range s.tenants {
		for _, vault := range listVaults(view, t.name) {
			key := protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
			s.issuedKeys = append(s.issuedKeys, issuedKey{vault.Owner, vault.Curve, key.Record.PublicKey,
				key.Session.Generation, -1})
		}
	}
}

// acknowledgeNewKey waits as the API server does before it responds to a create, and adds the key to issuedKeys.
func (p *process) acknowledgeNewKey(view *ledger.View, owner log.Owner, replacedDiskCount int, done func(error)) {
	s, vault := p.simulation, protocoltest.Require(view.FindVault(owner))
	p.referee.WaitForStoredShares(protocoltest.Require(apiserver.ListNewKeyIndices(view, vault)), false, func(err error) {
		if err == nil {
			key := protocoltest.Require(view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex))
			if !slices.ContainsFunc(s.issuedKeys, func(k issuedKey) bool { return slices.Equal(k.publicKey, key.PublicKey) }) {
				s.issuedKeys = append(s.issuedKeys, issuedKey{owner, vault.Curve, key.PublicKey, 0, replacedDiskCount})
			}
		}
		done(err)
	})
}

// markUnsettledKeys notes the closings of a branch that the last resort may lose.
func (s *simulation) markUnsettledKeys(branch *ledger.View) {
	for index := range s.issuedKeys {
		key := &s.issuedKeys[index]
		if vault, err := branch.FindVaultByPublicKey(key.publicKey); err == nil {
			if vault.Closing.State == state.VaultClosed {
				s.closedKeys[string(key.publicKey)] = true
			}
		}
	}
}

// listLostKeys returns the latest known generation of each open key that view lacks.
func (s *simulation) listLostKeys(view *ledger.View) (lost []*issuedKey) {
	for index := range s.issuedKeys {
		key := &s.issuedKeys[index]
		if _, err := view.FindVaultByPublicKey(key.publicKey); err != nil && !s.closedKeys[string(key.publicKey)] {
			lost = append(slices.DeleteFunc(lost, func(other *issuedKey) bool {
				return slices.Equal(other.publicKey, key.publicKey)
			}), key)
		}
	}
	return lost
}

// rescueLostKeys requires that the operators' exports yield each key that the ledger lacks. Only a threshold of
// members must have stored a key that was just acknowledged, so each data directory that was lost since may be missing.
func (s *simulation) rescueLostKeys() {
	for _, key := range s.listLostKeys(s.history.view) {
		shares := s.exportShares(key.publicKey)
		_, err := rescue.CombineShares(key.publicKey, shares, nil, func(share control.Share) {
			s.reportViolation(fmt.Errorf("share %d of %v is invalid", share.Index, key))
		})
		firstShares := slices.DeleteFunc(shares, func(share control.Share) bool { return share.Generation > 0 })
		if err == nil {
			s.result.RescuedKeys++
		} else if key.replacedDiskCount < 0 || len(firstShares) >= int(s.genesis.Threshold) ||
			len(firstShares)+s.replacedDiskCount-key.replacedDiskCount < int(s.genesis.Threshold) {
			s.reportViolation(fmt.Errorf("rescue %v: %w", key, err))
		}
	}
}

func (s *simulation) exportShares(publicKey []byte) (shares []control.Share) {
	pendingCount := 0
	for _, n := range s.operators {
		p := n.process
		if p == nil {
			continue
		}
		pendingCount++
		p.Schedule(0, func() {
			p.operator.ExportShare(publicKey, func(exported *operator.Share, err error) {
				pendingCount--
				if err != nil {
					s.logger.Debug("export refused", "node", n.name, "error", err)
					return
				}
				for _, share := range append(exported.OtherGenerations, exported) {
					s.logger.Debug("export", "node", n.name, "generation", share.Generation, "index", share.LedgerIndex)
					shares = append(shares, share.ConvertToExport())
				}
			})
		})
	}
	s.waitUntil("the exports finish", func() error {
		if pendingCount > 0 {
			return fmt.Errorf("%d operators have not answered", pendingCount)
		}
		return nil
	})
	return shares
}

// requestLostVaults creates a key for each vault whose key the ledger lacks, as clients without a checkpoint do.
func (s *simulation) requestLostVaults(view *ledger.View) {
	for _, key := range s.listLostKeys(view) {
		s.startRequest(request{owner: key.owner, curve: key.curve})
	}
}

// checkNewKey requires that the tenant has accepted the latest loss, and that no dealing of key predates a recovery.
func (s *simulation) checkNewKey(owner log.Owner, key *protocol.KeyRecord) error {
	if s.findTenant(owner.Tenant).hasUnacceptedLoss {
		return fmt.Errorf("vault %v got a key before its tenant accepted the loss", owner)
	}
	for _, header := range key.Headers {
		if count, isKnown := s.dealtConstants[string(header.Constant)]; isKnown && count < s.recoveryCount {
			return fmt.Errorf("dealer %d of the key of vault %v repeats a constant term from before a recovery", header.Dealer,
				owner)
		}
	}
	return nil
}
