package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

const (
	vaultHashSize = len(protocol.Digest{})
	saltPairSize  = 2 * vaultHashSize
	saltPageSize  = 512 * saltPairSize
)

// ScanVaultSalts visits pages of concatenated pairs: each vault's hash and salt.
func (v *View) ScanVaultSalts(visit func(pairs []byte) error) error {
	for start := tableVaults.newKey(nil); ; {
		var pairs []byte
		err := v.reader.Scan(start, (tableVaults + 1).newKey(nil), func(key, value []byte) (bool, error) {
			var vault Vault
			err := decodeRow(key, value, &vault)
			salt := protocol.DeriveVaultSalt(v.vaultHashKey, vault.Owner.Tenant, vault.Owner.VaultID)
			pairs, start = append(append(pairs, key[2:]...), salt[:]...), append(bytes.Clone(key), 0)
			return len(pairs) < saltPageSize, err
		})
		if err != nil || len(pairs) == 0 {
			return err
		}
		if err := visit(pairs); err != nil {
			return err
		}
	}
}

// PrivateRowChecker compares a backup's owners and recovery data, which no restore can rebuild, with its entries.
// Its memory grows with the number of vaults.
type PrivateRowChecker struct {
	previousKey []byte
	// headSize is the ledger size at which a restore would stop, and lastIndex that of the last entry.
	headSize, lastIndex uint64
	hasVersion3Rules    bool
	vaults              map[protocol.Digest]*checkedVault
	recoveryDigests     map[uint64]protocol.Digest // By issue index.
	openIndices         map[protocol.SessionID]uint64
	// missing holds the issue indices whose recovery data is absent and not released so far. The next two maps lead to it.
	missing            map[uint64]bool
	missingByOpenIndex map[uint64]uint64
	missingByPublicKey map[string]uint64
}

type checkedVault struct {
	// ownerKey is the key of its row in tableOwners.
	ownerKey []byte
	// needsSalt is set if the hash binds the owner, as it does from protocol version 3, until a salt proves that.
	hasRow, isOpened, needsSalt bool
}

// NewPrivateRowChecker returns a checker without rows.
func NewPrivateRowChecker(genesis *protocol.Genesis) *PrivateRowChecker {
	return &PrivateRowChecker{headSize: 1, hasVersion3Rules: genesis.ProtocolVersion >= protocol.Version3,
		vaults: map[protocol.Digest]*checkedVault{}, recoveryDigests: map[uint64]protocol.Digest{},
		openIndices: map[protocol.SessionID]uint64{}, missing: map[uint64]bool{},
		missingByOpenIndex: map[uint64]uint64{}, missingByPublicKey: map[string]uint64{}}
}

// AddRow takes the store's rows in key order, in which the entries are last.
func (c *PrivateRowChecker) AddRow(key, value []byte) error {
	if bytes.Compare(key, c.previousKey) <= 0 {
		return fmt.Errorf("row key %x is not in ascending order", key)
	}
	if c.previousKey = append(c.previousKey[:0], key...); len(key) < 2 || key[0] != KeyPrefix {
		return nil
	}
	switch t := table(key[1]); {
	case t == tableHead && len(key) == 2:
		var row head
		err := decodeRow(key, value, &row)
		c.headSize = row.Size
		return err
	case t == tableOwners:
		if len(value) != vaultHashSize || c.vaults[protocol.Digest(value)] != nil {
			return fmt.Errorf("vault hash %x is malformed or has two owners", value)
		}
		c.vaults[protocol.Digest(value)] = &checkedVault{ownerKey: bytes.Clone(key)}
	case t == tableVaults:
		var row Vault
		if err := decodeRow(key, value, &row); err != nil {
			return err
		}
		copy(row.Hash[:], key[2:])
		vault := c.vaults[row.Hash]
		if vault == nil || !bytes.Equal(key[2:], row.Hash[:]) || !bytes.Equal(vault.ownerKey, newOwnerKey(row.Owner)) {
			return fmt.Errorf("the rows of vault %x name different owners", key[2:])
		}
		vault.hasRow = true
	case t != tableRecoveries && t != tableEntries:
	case len(key) != len(t.newIndexKey(0)):
		return fmt.Errorf("row key %x holds no ledger index", key)
	case t == tableRecoveries:
		var recovery protocol.Recovery
		if err := decodeRow(key, value, &recovery); err != nil {
			return err
		}
		c.recoveryDigests[parseIndexKey(key)] = recovery.ComputeDigest()
	default:
		var entry record.Record
		if err := decodeRow(key, value, &entry); err != nil {
			return err
		}
		c.lastIndex = parseIndexKey(key)
		return c.addEntry(c.lastIndex, entry.Body)
	}
	return nil
}

// addEntry must cover every record kind that calls deleteRecovery.
func (c *PrivateRowChecker) addEntry(index uint64, body record.Body) error {
	switch body := body.(type) {
	case *record.SignedAction:
		if action, isVersion := body.Action.(*record.SetProtocolVersion); isVersion {
			c.hasVersion3Rules = action.Version >= protocol.Version3
		}
	case *record.Open:
		c.openIndices[body.DeriveSessionID()] = index
		if vault := c.vaults[body.VaultHash]; vault == nil || !vault.hasRow {
			return fmt.Errorf("vault %s has no owner", body.VaultHash)
		} else if !vault.isOpened {
			vault.isOpened, vault.needsSalt = true, c.hasVersion3Rules
		}
	case *record.Abort:
		delete(c.openIndices, body.SessionID)
	case *record.Issue:
		c.addIssue(index, body)
	case *record.ReleaseRecovery:
		for _, issueIndex := range body.IssueIndices {
			delete(c.missing, issueIndex)
		}
	case *record.ConfirmShares:
		for _, confirmation := range body.Confirmations {
			if confirmation.ReleasesRecovery {
				delete(c.missing, c.missingByOpenIndex[confirmation.OpenIndex])
			}
		}
	}
	return nil
}

func (c *PrivateRowChecker) addIssue(index uint64, issue *record.Issue) {
	publicKey, openIndex := string(issue.Key.PublicKey), c.openIndices[issue.SessionID]
	delete(c.openIndices, issue.SessionID)
	delete(c.missing, c.missingByPublicKey[publicKey])
	if dispute := issue.Key.Dispute; dispute == nil {
		return
	} else if dispute.RecoveryDigest == c.recoveryDigests[index] {
		delete(c.recoveryDigests, index)
		return
	}
	c.missing[index], c.missingByOpenIndex[openIndex], c.missingByPublicKey[publicKey] = true, index, index
}

// CheckRows follows the last AddRow. saltPairs concatenates the pages of ScanVaultSalts, and needs no trust.
func (c *PrivateRowChecker) CheckRows(saltPairs []byte) error {
	if c.headSize != c.lastIndex+1 {
		return fmt.Errorf("the ledger size is %d, expected %d", c.headSize, c.lastIndex+1)
	}
	if indices := slices.AppendSeq(slices.Collect(maps.Keys(c.missing)), maps.Keys(c.recoveryDigests)); len(indices) > 0 {
		return fmt.Errorf("the recovery data of ledger index %d is missing or has another digest", slices.Min(indices))
	}
	for ; len(saltPairs) >= saltPairSize; saltPairs = saltPairs[saltPairSize:] {
		hash, salt := protocol.Digest(saltPairs), protocol.Digest(saltPairs[vaultHashSize:])
		if vault := c.vaults[hash]; vault != nil && vault.needsSalt {
			tenant, vaultID, _ := bytes.Cut(vault.ownerKey[2:], []byte{0})
			vault.needsSalt = hash != protocol.ComputeTenantVaultHash(salt, string(tenant), string(vaultID))
		}
	}
	for hash, vault := range c.vaults {
		if !vault.isOpened || vault.needsSalt {
			return fmt.Errorf("no entry proves the owner of vault %s", hash)
		}
	}
	return nil
}
