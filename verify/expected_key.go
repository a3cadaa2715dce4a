package verify

import (
	"encoding/hex"
	"errors"
	"fmt"
)

// ExpectedKey is what the owner of a vault knows independently of the referee. A zero field is not checked.
type ExpectedKey struct {
	VaultID string
	// RecoveryKey and SpendingKey are Ed25519 keys or uncompressed P-256 points. The key must be pinned to them.
	RecoveryKey, SpendingKey []byte
}

// WithExpectedKey returns a checker whose VerifyKey refuses a valid key that differs from expected.
func (c *Checker) WithExpectedKey(expected ExpectedKey) *Checker {
	copied := *c
	copied.expectedKey = expected
	return &copied
}

// checkReport sets report.Unchecked, or fails if report contradicts e.
func (e *ExpectedKey) checkReport(report *KeyReport) error {
	if e.VaultID == "" {
		report.Unchecked = append(report.Unchecked, "vault_id")
	} else if report.VaultID != e.VaultID {
		return fmt.Errorf("the key belongs to vault %q, expected %q", report.VaultID, e.VaultID)
	}
	if report.Pin == nil && len(e.RecoveryKey)+len(e.SpendingKey) > 0 {
		return errors.New("the key is not pinned, so three replicas can spend from it; `keyforge key reshare` pins it")
	}
	if len(e.RecoveryKey) == 0 {
		report.Unchecked = append(report.Unchecked, "recovery_key")
	} else if report.Pin.RecoveryKey != hex.EncodeToString(e.RecoveryKey) {
		return fmt.Errorf("the key is pinned to recovery key %s, expected %x", report.Pin.RecoveryKey, e.RecoveryKey)
	}
	if len(e.SpendingKey) == 0 {
		report.Unchecked = append(report.Unchecked, "spending_key")
	} else if report.Pin.SpendingKey != hex.EncodeToString(e.SpendingKey) {
		return fmt.Errorf("the key's pin names spending key %s, expected %x", report.Pin.SpendingKey, e.SpendingKey)
	}
	return nil
}

// uncheckedDescriptions explains each element of KeyReport.Unchecked.
var uncheckedDescriptions = map[string]string{
	"vault_id":     "that this is the vault that you asked for (--vault)",
	"recovery_key": "that the key is pinned to your recovery key (--recovery-key)",
	"spending_key": "that its pin names your spending key (--spending-key)",
}
