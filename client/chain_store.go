package client

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// chainStore holds the trusted chains of the tenants that share a state file. It is safe for concurrent use.
type chainStore struct {
	certificateKey, clusterID []byte
	file                      *stateFile
	// profileCopy is the result of selectProfileCopy. It only supplies the tenants that chains lacks.
	profileCopy *stateFile
	// chains also holds a chain whose save has failed. Its value changes only with its content.
	chains atomic.Pointer[[]*TrustedChain]
	// isConfigured is set by Config.TrustedChain, which takes precedence over the file.
	isConfigured bool
	// pendingSize is the size of a ledger at which two replicas reported that the chain was still pending, or at which
	// restored was read.
	pendingSize atomic.Uint64
	// restored, if set, verifies the pins of a client with Config.IgnoreCheckpoint. It is not saved.
	restored atomic.Pointer[TrustedChain]

	saveMutex sync.Mutex
	// loaded is the state when chains was last compared with it.
	loaded atomic.Pointer[savedState]
	// isUncheckedPinLogged is set once verifyPin has accepted a pin without a chain.
	isUncheckedPinLogged atomic.Bool
}

func loadChainStore(settings *Config, certificateKey []byte) (*chainStore, error) {
	file, err := openStateFile(settings)
	if err != nil {
		return nil, err
	}
	state, err := file.readState()
	if err != nil {
		return nil, err
	}
	s := &chainStore{certificateKey: certificateKey, file: file, profileCopy: selectProfileCopy(settings),
		isConfigured: settings.TrustedChain != nil}
	chains := slices.Clone(state.Chains)
	if s.isConfigured {
		configured := *settings.TrustedChain
		configured.CertificateKey, configured.ClusterID = certificateKey, nil // It is never ignored.
		chains = slices.Insert(chains, 0, &configured)
	}
	s.chains.Store(&chains)
	s.loaded.Store(state)
	return s, nil
}

// reloadChains adopts what other processes have saved. The deletion of the file removes no chain.
func (s *chainStore) reloadChains() error {
	if s.isConfigured {
		return nil
	}
	return cmp.Or(s.reloadStateFile(), s.reloadProfileCopy())
}

func (s *chainStore) reloadProfileCopy() error {
	if s.profileCopy == nil || s.findChain("") != nil {
		return nil
	}
	state, err := s.profileCopy.readState()
	if err != nil {
		return err
	}
	previous := s.chains.Load()
	if chains := appendMissingTenants(*previous, state.Chains); len(chains) > len(*previous) {
		s.chains.CompareAndSwap(previous, &chains) // A concurrent change takes precedence, and the next call repeats this.
	}
	return nil
}

func (s *chainStore) reloadStateFile() error {
	if state, err := s.file.readState(); err != nil || state == s.loaded.Load() {
		return err
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	state, err := s.file.readState()
	if err != nil {
		return err
	}
	// Most changes of the file only advance its checkpoint. Without the file, only the imported chains would remain.
	if state.encoded != nil && !reflect.DeepEqual(state.Chains, s.loaded.Load().Chains) {
		s.chains.Store(new(appendMissingTenants(state.Chains, *s.chains.Load())))
	}
	s.loaded.Store(state)
	return nil
}

func (s *chainStore) isOwnChain(chain *TrustedChain, tenant string) bool {
	return chain.matchesCluster(s.clusterID) &&
		(chain.Tenant == tenant || bytes.Equal(chain.CertificateKey, s.certificateKey))
}

// findChain returns the chain of the client's certificate or of tenant, or nil. The caller must not modify it.
func (s *chainStore) findChain(tenant string) *TrustedChain {
	for _, chain := range *s.chains.Load() {
		if s.isOwnChain(chain, tenant) {
			return chain
		}
	}
	return nil
}

// bindCertificate stores the chain of tenant under the client's certificate, unless that has one. Two replicas must
// have named tenant as the certificate's.
func (s *chainStore) bindCertificate(tenant string) error {
	chain := s.findChain(tenant)
	if chain == nil || s.findChain("") != nil {
		return nil
	}
	return s.saveChain(new(*chain))
}

// saveChain replaces the chain of the client's tenant, and keeps the stored links of the same chain. The client uses
// chain even if the save fails.
func (s *chainStore) saveChain(chain *TrustedChain) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	chain.CertificateKey, chain.ClusterID = s.certificateKey, s.clusterID
	if stored := s.findChain(chain.Tenant); stored != nil && !s.isConfigured && stored.hasSameOpenings(chain) {
		chain.ClusterID = stored.ClusterID // A chain that was stored without one may belong to another cluster.
	}
	previous := *s.chains.Load()
	adoptChain := func(storedChains []*TrustedChain) {
		chain = new(*chain) // Other goroutines may read the earlier value.
		for _, stored := range storedChains {
			chain.mergeLinks(stored)
		}
		s.chains.Store(&[]*TrustedChain{chain})
	}
	adoptChain(previous)
	var written *savedState
	replaceChain := func(state *savedState) (bool, error) {
		adoptChain(state.Chains)
		replaced := slices.Concat(previous, state.Chains)
		state.Chains = append(slices.DeleteFunc(state.Chains, func(other *TrustedChain) bool {
			return s.isOwnChain(other, chain.Tenant)
		}), chain)
		state.addReplacedChains(replaced)
		written = state
		return true, nil
	}
	if s.profileCopy != nil {
		if err := s.profileCopy.updateState(replaceChain); err != nil {
			slog.Warn("the Keyforge credential chain is not saved beside the profile, so programs with another home "+
				"directory check no pin; set checkpoint_file", "error", err)
		}
	}
	if err := s.file.updateState(replaceChain); err != nil {
		return fmt.Errorf("save the credential chain: %w", err)
	}
	s.loaded.Store(written)
	return nil
}

// saveEnrolledChain is saveChain for an enrollment, which fails only if the caller has named a checkpoint file.
func (s *chainStore) saveEnrolledChain(chain *TrustedChain) error {
	err := s.saveChain(chain)
	if s.file.isOptional {
		logUnsavedChain(err)
		return nil
	}
	return err
}

// logUnsavedChain logs an error of saveChain that must not fail the call.
func logUnsavedChain(err error) {
	if err != nil {
		slog.Warn("the Keyforge credential chain is not saved for later processes", "error", err)
	}
}

// verifyPin accepts any pin if the client has no chain, and logs the first one.
func (s *chainStore) verifyPin(tenant, vaultID string, descriptor *protocol.Descriptor) error {
	if chain := s.findChain(tenant); chain != nil {
		if restored := s.restored.Load(); restored != nil && !chain.IsPending && restored.hasSameRoot(chain) {
			chain = restored
		}
		return chain.verifyDescriptor(vaultID, descriptor)
	}
	if descriptor.Pin != (protocol.Digest{}) && !s.isUncheckedPinLogged.Swap(true) {
		slog.Warn("this host has no Keyforge credential chain, so it does not check whose keys a pin names; repeat "+
			"`keyforge spending-key enroll` with the public recovery key, or set Config.TrustedChain", "tenant", tenant)
	}
	return nil
}

// listOwnChains returns the client's current and replaced chains with recoveryKey, the newest first. If no chain names
// the client's certificate, they must all have one tenant. An unreadable file yields an error and the current chains.
func (s *chainStore) listOwnChains(recoveryKey []byte) ([]*TrustedChain, error) {
	var stored []*TrustedChain
	state, err := s.file.readState()
	if err == nil {
		stored = slices.Concat(state.ReplacedChains, state.Chains)
		slices.Reverse(stored)
	}
	own := s.findChain("")
	chains := slices.DeleteFunc(appendDistinctChains(*s.chains.Load(), stored), func(chain *TrustedChain) bool {
		return !bytes.Equal(chain.RecoveryKey, recoveryKey) || !chain.matchesCluster(s.clusterID) ||
			own != nil && !s.isOwnChain(chain, own.Tenant)
	})
	chains = appendDistinctChains(nil, chains)
	hasOtherTenant := func(chain *TrustedChain) bool { return chain.Tenant != chains[0].Tenant }
	if own == nil && slices.ContainsFunc(chains, hasOtherTenant) {
		chains = slices.DeleteFunc(chains, func(chain *TrustedChain) bool { return !s.isOwnChain(chain, "") })
	}
	return chains, err
}

// GetTrustedChain returns the chain against which the client checks each key's pin, or nil. Pass it in
// Config.TrustedChain to the tenant's hosts that store no chain. After a rotation of the client's certificate,
// call GetSpendingKey first, which finds the certificate's chain.
func (c *Client) GetTrustedChain() *TrustedChain {
	_ = c.chains.reloadChains() // Every call that returns a key reports a damaged file.
	if chain := c.chains.findChain(""); chain != nil {
		return new(*chain)
	}
	return nil
}
