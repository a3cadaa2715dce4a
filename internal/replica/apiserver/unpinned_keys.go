package apiserver

import (
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// closingPageSize bounds the closed vaults that one status request reads.
const closingPageSize = 4096

// unpinnedKeyCounter counts the keys that lack a pin and are not closed. The ledger's counters include closed keys,
// so it scans the closings, and caches the result.
type unpinnedKeyCounter struct {
	mutex sync.Mutex
	// closedCount is the highest count of any scan on the branch of restartTerm.
	closedCount, restartTerm uint64
	scan                     closingScan
}

// closingScan counts the closed unpinned keys.
type closingScan struct {
	// holderChangeIndex is the ledger's at the start of the scan. Each closed vault advances that.
	holderChangeIndex, count uint64
	nextVaultHash            protocol.Digest
	isRunning                bool
}

// countKeys returns an upper bound until its calls have completed the scan, and with an error.
func (c *unpinnedKeyCounter) countKeys(view *ledger.View) (count uint64, err error) {
	totalCount := view.Counters.Keys - view.Counters.PinnedKeys
	if totalCount == 0 {
		return 0, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if restartTerm := view.GetLatestRecovery().RestartTerm; c.restartTerm != restartTerm {
		c.closedCount, c.restartTerm, c.scan = 0, restartTerm, closingScan{}
	}
	if !c.scan.isRunning && c.scan.holderChangeIndex < view.HolderChangeIndex {
		c.scan = closingScan{holderChangeIndex: view.HolderChangeIndex, isRunning: true}
	}
	if c.scan.isRunning {
		err = c.scan.readPage(view)
	}
	c.closedCount = max(c.closedCount, c.scan.count)
	return totalCount - min(c.closedCount, totalCount), err
}

func (s *closingScan) readPage(view *ledger.View) error {
	closings, err := view.ListClosings(state.VaultClosed, s.nextVaultHash, closingPageSize+1)
	if err != nil {
		return err
	}
	count := s.count
	for index, closing := range closings {
		vault, err := view.FindVaultByPublicKey(closing.Request.PublicKey)
		switch {
		case err != nil:
			return err
		case index == closingPageSize:
			s.nextVaultHash = vault.Hash
		case closing.ChangeIndex < view.Size && !vault.IsPinned():
			count++
		}
	}
	s.count, s.isRunning = count, len(closings) > closingPageSize
	return nil
}
