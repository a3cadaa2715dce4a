package simulation

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
)

// keyHistory covers every branch of the ledger.
type keyHistory struct {
	// issuedKeys holds the generations that a client has received, or that a converged cluster has held.
	issuedKeys []issuedKey
	// closedKeys holds, by public key, whether the vault was closed in the latest converged ledger that had it.
	closedKeys map[string]bool
	// dealtConstants holds, by its commitment, the restoreCount at which a dealer first sent a constant term.
	dealtConstants map[string]int
	wipedOperators []*node
	// restoreCount counts the losses of the replicas' disks, and acceptedRestoreCount is its value at the latest step 3.
	restoreCount, acceptedRestoreCount int
}

type issuedKey struct {
	owner      log.Owner
	curve      group.ID
	publicKey  []byte
	generation uint32
	members    []*node
	// isSettled is set if a converged cluster has held the generation.
	isDisputed, isSettled bool
	restoreCount          int
}

func (k *issuedKey) String() string {
	return fmt.Sprintf("generation %d of key %x of vault %v (disputed: %t)", k.generation, k.publicKey, k.owner,
		k.isDisputed)
}

// addIssuedKey adds the current generation of vault.
func (s *simulation) addIssuedKey(view *ledger.View, vault *state.Vault, isSettled bool) {
	key := protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
	issued := issuedKey{owner: vault.Owner, curve: vault.Curve, publicKey: key.Record.PublicKey,
		generation: key.Session.Generation, isDisputed: key.Record.Dispute != nil, isSettled: isSettled,
		restoreCount: s.restoreCount}
	for _, member := range key.Descriptor.Members {
		issued.members = append(issued.members, s.findOperator(member.SigningKey))
	}
	s.issuedKeys = append(s.issuedKeys, issued)
}

// addSettledKeys adds the keys and closings of a converged cluster.
func (s *simulation) addSettledKeys(view *ledger.View) {
	for _, t := range s.tenants {
		for _, vault := range listVaults(view, t.name) {
			s.addIssuedKey(view, vault, true)
			s.closedKeys[string(s.issuedKeys[len(s.issuedKeys)-1].publicKey)] = vault.Closing.State == state.VaultClosed
		}
	}
}

// listLostKeys returns the latest known generation of each open key that view lacks. With includesReshares, it adds
// the lost generations of other keys until step 3, after which a reshare can drop their shares.
func (s *simulation) listLostKeys(view *ledger.View, includesReshares bool) (lost []*issuedKey) {
	for index := range s.issuedKeys {
		key := &s.issuedKeys[index]
		vault, err := view.FindVaultByPublicKey(key.publicKey)
		isLostReshare := err == nil && len(vault.Generations) <= int(key.generation) &&
			key.restoreCount >= s.acceptedRestoreCount
		if !s.closedKeys[string(key.publicKey)] && (err != nil || includesReshares && isLostReshare) {
			lost = append(slices.DeleteFunc(lost, func(other *issuedKey) bool {
				return slices.Equal(other.publicKey, key.publicKey)
			}), key)
		}
	}
	return lost
}

// rescueLostKeys requires that the operators' exports yield each key that the ledger lacks. Only the threshold of a
// disputed key's members is sure to have synced it, so the wiped disk of one can leave too few shares.
func (s *simulation) rescueLostKeys() {
	for _, key := range s.listLostKeys(s.history.view, false) {
		shares := s.exportShares(key.publicKey)
		_, err := rescue.CombineShares(key.publicKey, shares, nil, func(share control.Share) {
			s.reportViolation(fmt.Errorf("share %d of %v is invalid", share.Index, key))
		})
		if err == nil {
			s.result.RescuedKeys++
		} else if !s.isExplainedByWipes(key, shares) {
			s.reportViolation(fmt.Errorf("rescue %v: %w", key, err))
		}
	}
}

// isExplainedByWipes reports whether shares reach the threshold of a disputed key only with those of wiped members.
func (s *simulation) isExplainedByWipes(key *issuedKey, shares []control.Share) bool {
	exportedCount, wipedCount := 0, 0
	for offset, member := range key.members {
		if slices.ContainsFunc(shares, func(share control.Share) bool {
			return share.Generation == key.generation && share.Index == offset+1
		}) {
			exportedCount++
		} else if slices.Contains(s.wipedOperators, member) {
			wipedCount++
		}
	}
	threshold := int(s.genesis.Threshold)
	return key.isDisputed && !key.isSettled && exportedCount < threshold && exportedCount+wipedCount >= threshold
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
	for _, key := range s.listLostKeys(view, false) {
		s.startRequest(request{owner: key.owner, curve: key.curve})
	}
}

// checkNewKey requires that the tenant has accepted the latest loss, and that no dealing of key predates that loss.
func (s *simulation) checkNewKey(owner log.Owner, key *protocol.KeyRecord) error {
	if s.findTenant(owner.Tenant).hasUnacceptedLoss {
		return fmt.Errorf("vault %v got a key before its tenant accepted the loss", owner)
	}
	for _, header := range key.Headers {
		if count, isKnown := s.dealtConstants[string(header.Constant)]; isKnown && count < s.restoreCount {
			return fmt.Errorf("dealer %d of the key of vault %v repeats a constant term from before a restore", header.Dealer,
				owner)
		}
	}
	return nil
}
