// Package audit checks the state of a cluster after a run: keys, shares, evidence and ejections.
// It trusts no node's own checks or reports.
package audit

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/client"
)

// violationList collects messages. It is safe for concurrent use.
type violationList struct {
	mutex    sync.Mutex
	messages []string
}

func (l *violationList) addViolation(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.messages = append(l.messages, fmt.Sprintf(format, arguments...))
}

func (l *violationList) listSorted() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(slices.Values(l.messages))
}

// CheckKeys returns one message for each key that is partial, or shares its public key, session or
// ledger index with another vault.
func CheckKeys(keys []*client.Key, committeeSize, threshold int) []string {
	var violations violationList
	owners := make(map[string]*client.Key, 3*len(keys))
	for _, key := range keys {
		memberCount, dealerCount := countDistinct(key.Committee), countDistinct(key.Qualified)
		switch {
		case key.Threshold != threshold || len(key.Commitments) != threshold:
			violations.addViolation("vault %s has threshold %d and %d commitments, expected %d", key.VaultID, key.Threshold,
				len(key.Commitments), threshold)
		case memberCount != committeeSize || len(key.Committee) != committeeSize:
			violations.addViolation("vault %s has %d distinct members of %d, expected %d", key.VaultID, memberCount,
				len(key.Committee), committeeSize)
		case dealerCount < threshold || slices.Min(key.Qualified) < 1 || slices.Max(key.Qualified) > committeeSize:
			violations.addViolation("vault %s has the qualified set %v, expected at least %d members", key.VaultID,
				key.Qualified, threshold)
		}
		for _, identifier := range []string{fmt.Sprintf("public key %x", []byte(key.PublicKey)), "session " + key.SessionID,
			fmt.Sprint("ledger index ", key.LedgerIndex)} {
			if other := owners[identifier]; other != nil {
				violations.addViolation("vaults %s and %s both have %s", other.VaultID, key.VaultID, identifier)
			}
			owners[identifier] = key
		}
	}
	return violations.listSorted()
}

func countDistinct[T int | string](values []T) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}
