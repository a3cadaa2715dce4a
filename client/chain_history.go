package client

import (
	"bytes"
	"slices"
)

// historyFileSuffix extends the name of the chain file. The history is a separate file, because earlier releases
// delete every entry of a tenant from the chain file when they save one. See journal/chain-history.md.
const historyFileSuffix = ".history"

func (t *TrustedChain) hasSameOpenings(other *TrustedChain) bool {
	return t.hasSameRoot(other) && bytes.Equal(t.Salt, other.Salt)
}

func (t *TrustedChain) wasSeenActive() bool { return !t.IsPending || t.WasActive }

// extendHistory returns a copy of history that includes chains. It keeps pending chains too, since keys may pin a chain
// whose activation this host has not seen.
func extendHistory(history, chains []*TrustedChain) []*TrustedChain {
	history = slices.Clone(history)
	for _, chain := range chains {
		if index := slices.IndexFunc(history, chain.hasSameOpenings); index < 0 {
			history = append(history, chain)
		} else if chain.wasSeenActive() && !history[index].wasSeenActive() {
			history[index] = chain
		}
	}
	return history
}

func (s *chainStore) readHistory() (history []*TrustedChain, err error) {
	if s.path != "" {
		history, _, err = readChainFile(s.path + historyFileSuffix)
	}
	return history, err
}

// saveHistory adds chains to the history file. The caller must hold the lock of the chain file.
func (s *chainStore) saveHistory(chains []*TrustedChain) error {
	saved, err := s.readHistory()
	if err != nil {
		return err
	}
	if extended := extendHistory(saved, chains); !slices.Equal(extended, saved) {
		return s.writeChainFile(s.path+historyFileSuffix, extended)
	}
	return nil
}

// listOwnChains returns the client's current and replaced chains with recoveryKey, the newest first. If no chain names
// the client's certificate, they must all have one tenant. An unreadable history yields an error and the other chains.
func (s *chainStore) listOwnChains(recoveryKey []byte) ([]*TrustedChain, error) {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	history, err := s.readHistory()
	history = extendHistory(history, s.history)
	slices.Reverse(history)
	chains := extendHistory(nil, slices.Concat(*s.chains.Load(), history))
	own := s.findChain("")
	chains = slices.DeleteFunc(chains, func(chain *TrustedChain) bool {
		return !bytes.Equal(chain.RecoveryKey, recoveryKey) || !chain.matchesCluster(s.clusterID) ||
			own != nil && !s.isOwnChain(chain, own.Tenant)
	})
	hasOtherTenant := func(chain *TrustedChain) bool { return chain.Tenant != chains[0].Tenant }
	if own == nil && slices.ContainsFunc(chains, hasOtherTenant) {
		chains = slices.DeleteFunc(chains, func(chain *TrustedChain) bool { return !s.isOwnChain(chain, "") })
	}
	return chains, err
}
