package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	chainFileSuffix  = ".chain"
	maxChainFileSize = 1 << 20
)

// TrustedChain is link 0 of a tenant's credential chain, as a client saw it when it enrolled. With it, the client
// refuses every key that another party could spend from. It holds no private key.
type TrustedChain struct {
	Tenant string `json:"tenant"`
	// ClusterID is empty if release 36c4681 saved the chain. A client ignores the stored chains of other clusters.
	ClusterID Hex `json:"cluster_id,omitempty"`
	// CertificateKey is that of the client. It selects the chain even if replicas lie about the tenant's name.
	CertificateKey   Hex `json:"certificate_key"`
	FirstSpendingKey Hex `json:"first_spending_key"`
	RecoveryKey      Hex `json:"recovery_key"`
	// Salt hides which keys belong to the tenant.
	Salt Hex `json:"salt"`
	// IsPending is set until the client has seen the end of the enrollment delay.
	IsPending bool `json:"pending,omitempty"`
	// WasActive is set for a chain that is pending again, because a recovery has lost its activation.
	WasActive bool `json:"was_active,omitempty"`
	// StartIndex is the ledger index after which every session pins the chain.
	StartIndex uint64 `json:"start_index"`
	// IsCopy is set for an entry that a client copied from another chain file, which takes precedence while it exists.
	IsCopy bool `json:"copy,omitempty"`
	// EnrollmentTime is when this host last enrolled the chain, in Unix milliseconds, or 0 if that is unknown.
	// A later copy of another chain takes precedence over an original.
	EnrollmentTime int64 `json:"enrollment_time_ms,omitempty"`
}

func (t *TrustedChain) getRoot() *protocol.ChainRoot {
	return &protocol.ChainRoot{Tenant: t.Tenant, SpendingKey: []byte(t.FirstSpendingKey),
		RecoveryKey: []byte(t.RecoveryKey)}
}

func (t *TrustedChain) hasSameRoot(other *TrustedChain) bool {
	return t.Tenant == other.Tenant && bytes.Equal(t.FirstSpendingKey, other.FirstSpendingKey) &&
		bytes.Equal(t.RecoveryKey, other.RecoveryKey)
}

// isSupersededBy reports whether other is the copy of a later enrollment, as after a profile's link has returned to an
// earlier target.
func (t *TrustedChain) isSupersededBy(other *TrustedChain) bool {
	return other.IsCopy && !t.hasSameOpenings(other) && t.EnrollmentTime > 0 && t.EnrollmentTime < other.EnrollmentTime
}

// mergeEntry returns t, or a copy with the later enrollment time or the activation that other has for the same chain.
func (t *TrustedChain) mergeEntry(other *TrustedChain) *TrustedChain {
	if !t.hasSameOpenings(other) {
		return t
	}
	if t.EnrollmentTime > 0 && t.EnrollmentTime < other.EnrollmentTime {
		t = new(*t)
		t.EnrollmentTime = other.EnrollmentTime
	}
	if !t.wasSeenActive() && other.wasSeenActive() {
		t = new(*t)
		t.WasActive = true
	}
	return t
}

// matchesCluster is true unless both IDs are known and differ.
func (t *TrustedChain) matchesCluster(clusterID []byte) bool {
	return len(t.ClusterID) == 0 || len(clusterID) == 0 || bytes.Equal(t.ClusterID, clusterID)
}

func (t *TrustedChain) hasSameTenant(other *TrustedChain) bool {
	return t.Tenant == other.Tenant && t.matchesCluster(other.ClusterID)
}

// newOpening omits the chain's later links, which decide only who signs messages.
func (t *TrustedChain) newOpening(vaultID string) *protocol.PinOpening {
	var salt protocol.Digest
	copy(salt[:], t.Salt)
	return &protocol.PinOpening{Salt: protocol.DerivePinSalt(salt, vaultID),
		Chain: protocol.CredentialChain{Root: *t.getRoot()}}
}

// verifyDescriptor checks the pin of a generation of the vault with vaultID.
func (t *TrustedChain) verifyDescriptor(vaultID string, descriptor *protocol.Descriptor) error {
	switch {
	case descriptor.Pin != protocol.Digest{}:
		err := t.newOpening(vaultID).VerifyPin(descriptor.ClusterID, descriptor.Pin)
		if err != nil && t.IsPending {
			return fmt.Errorf("%w; %w: if you have enrolled other keys since, repeat `keyforge spending-key enroll` with "+
				"them on this host; after a disaster recovery, run `keyforge key reconcile --accept-loss` before and after that",
				err, ErrInactiveChain)
		}
		return err
	case !t.IsPending && descriptor.OpenIndex >= t.StartIndex:
		return fmt.Errorf("its session has no pin, although it follows the enrollment of recovery key %s; if a "+
			"disaster recovery has lost that, run `keyforge key reconcile`", t.RecoveryKey)
	}
	return nil
}

// chainStore holds the trusted chains of the tenants that share a checkpoint file. It is safe for concurrent use.
type chainStore struct {
	certificateKey, clusterID []byte
	// path is empty if the chains are not kept between runs.
	path   string
	chains atomic.Pointer[[]*TrustedChain]
	// isProfileFile is set if path is Config.ChainFile, whose directory may be read-only or belong to another user.
	isProfileFile bool
	// privateKeyPath selects the owner and the readers of such a file. The key's readers can request the salt anyway.
	privateKeyPath string
	// sourcePaths names the files whose chains the store inherits.
	sourcePaths []string
	// linkStores read the files beside the symbolic links to the profile, if isProfileFile is set.
	linkStores []*chainStore
	// isConfigured is set by Config.TrustedChain, which takes precedence over later changes of the file.
	isConfigured bool
	// pendingSize is the size of a ledger at which two replicas reported that the chain was still pending, or at which
	// restored was read.
	pendingSize atomic.Uint64
	// restored, if set, verifies the pins of a client with Config.IgnoreCheckpoint. It is not saved.
	restored atomic.Pointer[TrustedChain]

	saveMutex sync.Mutex
	// history holds the earlier values of chains. saveMutex guards it.
	history []*TrustedChain
	// loaded is the content of the file when chains was last read from it.
	loaded atomic.Pointer[[]byte]
}

func loadChainStore(settings *Config, certificateKey []byte) (*chainStore, error) {
	s := &chainStore{certificateKey: certificateKey, path: settings.ChainFile, isConfigured: settings.TrustedChain != nil,
		isProfileFile: settings.CheckpointFile == "", privateKeyPath: settings.privateKeyPath}
	inheritedPaths := settings.linkChainFiles[settings.ChainFile]
	if !s.isProfileFile {
		// The host may have enrolled before its profile had a checkpoint file.
		inheritedPaths = slices.Concat([]string{settings.ChainFile}, inheritedPaths)
		s.path = settings.CheckpointFile + chainFileSuffix
	}
	inherited, err := s.inheritChains(inheritedPaths)
	if err != nil {
		return nil, err
	}
	resolved, err := followLinks(s.path, func(_, _ string) {})
	if err != nil {
		return nil, fmt.Errorf("credential chain %w %s: %w", errLocalFile, s.path, err)
	}
	s.path = resolved
	chains, content, err := s.readChains()
	chains = s.mergeChains(chains, inherited)
	if s.isConfigured {
		configured := *settings.TrustedChain
		configured.CertificateKey, configured.ClusterID = certificateKey, nil // It is never ignored.
		chains = slices.Insert(chains, 0, &configured)
	}
	s.chains.Store(&chains)
	s.loaded.Store(&content)
	return s, err
}

func (s *chainStore) readChains() (chains []*TrustedChain, content []byte, err error) {
	if s.path == "" {
		return nil, nil, nil
	}
	return readChainFile(s.path)
}

func (s *chainStore) writeChainFile(path string, chains []*TrustedChain) error {
	data, err := json.MarshalIndent(chains, "", "  ")
	if err != nil {
		return err
	}
	if s.isProfileFile {
		return fileio.ReplaceFileWithAccessOf(s.privateKeyPath, path, data)
	}
	return fileio.ReplaceFile(path, data, 0o600)
}

func readChainFile(path string) (chains []*TrustedChain, content []byte, err error) {
	content, err = fileio.ReadFile(path, maxChainFileSize)
	if err == nil {
		err = json.Unmarshal(content, &chains)
	}
	if errors.Is(err, fs.ErrPermission) {
		return nil, nil, fmt.Errorf("credential chain %w %s: %w; let this user read it", errLocalFile, path, err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("credential chain %w %s: %w; if it is damaged, restore it, or rename it and "+
			"repeat `keyforge spending-key enroll`", errLocalFile, path, err)
	}
	return slices.DeleteFunc(chains, func(chain *TrustedChain) bool { return chain == nil }), content, nil
}

// reloadChains adopts what other processes have saved. The deletion of the file removes no chain.
func (s *chainStore) reloadChains() error {
	if s.path == "" || s.isConfigured {
		return nil
	}
	if err := s.reloadLinkStores(); err != nil {
		return err
	}
	content, err := fileio.ReadFile(s.path, maxChainFileSize)
	if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(content, *s.loaded.Load()) {
		return nil
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	chains, content, err := s.readChains()
	if err != nil || bytes.Equal(content, *s.loaded.Load()) {
		return err
	}
	chains = s.mergeChains(chains, *s.chains.Load())
	s.history = extendHistory(s.history, *s.chains.Swap(&chains))
	s.loaded.Store(&content)
	return nil
}

// mergeChains is appendMissingTenants for the chains at s.path. Beside a checkpoint file, an original that was seen
// active takes precedence over a fallback that never was, since that enrollment may have been canceled.
func (s *chainStore) mergeChains(chains, fallbacks []*TrustedChain) []*TrustedChain {
	return appendMissingTenants(chains, slices.DeleteFunc(slices.Clone(fallbacks), func(fallback *TrustedChain) bool {
		return !s.isProfileFile && !fallback.wasSeenActive() && slices.ContainsFunc(chains, func(chain *TrustedChain) bool {
			return !chain.IsCopy && chain.wasSeenActive() && chain.hasSameTenant(fallback)
		})
	}))
}

// appendMissingTenants appends the elements of fallbacks whose tenant has none in chains. They also replace those
// with IsCopy, unless isSupersededBy decides between the two.
func appendMissingTenants(chains, fallbacks []*TrustedChain) []*TrustedChain {
	for _, fallback := range fallbacks {
		if index := slices.IndexFunc(chains, fallback.hasSameTenant); index < 0 {
			chains = append(chains, fallback)
		} else if chain := chains[index]; chain.IsCopy && !fallback.isSupersededBy(chain) || chain.isSupersededBy(fallback) {
			chains[index] = fallback.mergeEntry(chain)
		} else {
			chains[index] = chain.mergeEntry(fallback)
		}
	}
	return chains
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

// saveChain replaces the chain of the client's tenant. The history keeps both, for the export of lost keys.
func (s *chainStore) saveChain(chain *TrustedChain) error { return s.replaceChain(chain, false) }

func (s *chainStore) replaceChain(chain *TrustedChain, isEnrollment bool) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	chain.CertificateKey, chain.ClusterID, chain.IsCopy = s.certificateKey, s.clusterID, false
	stored := cmp.Or(s.findChain(chain.Tenant), new(TrustedChain))
	isStored := !s.isConfigured && stored.hasSameOpenings(chain)
	if isStored {
		chain.ClusterID = stored.ClusterID // A chain of release 36c4681 may belong to another cluster.
	}
	switch {
	case s.path == "" || !s.isProfileFile && len(chain.ClusterID) == 0: // Another cluster's chain must not supersede it.
		chain.EnrollmentTime = 0
	case isStored && !isEnrollment:
		chain.EnrollmentTime = stored.EnrollmentTime
	default:
		chain.EnrollmentTime = max(time.Now().UnixMilli(), stored.EnrollmentTime+1)
	}
	s.history = extendHistory(s.history, *s.chains.Swap(&[]*TrustedChain{chain}))
	if s.path == "" {
		return nil
	}
	err := s.writeChain(chain, nil)
	for _, destination := range s.linkStores {
		s.copyChain(destination.path, chain, false)
	}
	if !s.isProfileFile {
		s.replaceSupersededSources(chain)
	}
	return err
}

// writeChain stores chain and the history under the lock of the chain file, unless isRedundant is set and is true for
// the file's chains.
func (s *chainStore) writeChain(chain *TrustedChain, isRedundant func(saved []*TrustedChain) bool) error {
	lock, err := fileio.LockFileWithTimeout(s.path + ".lock")
	if err != nil {
		return fmt.Errorf("save the credential chain: %w", err)
	}
	defer lock.Close()
	chains, _, err := s.readChains()
	if err != nil || isRedundant != nil && isRedundant(chains) {
		return err
	}
	if err := s.saveHistory(slices.Concat(s.history, chains, []*TrustedChain{chain})); err != nil {
		return err
	}
	chains = slices.DeleteFunc(chains, func(other *TrustedChain) bool { return s.isOwnChain(other, chain.Tenant) })
	return s.writeChainFile(s.path, append(chains, chain))
}

// saveEnrolledChain is saveChain for an enrollment, which fails only if the caller has named a file to write.
func (s *chainStore) saveEnrolledChain(chain *TrustedChain) error {
	if s.isProfileFile {
		logUnsavedChain(s.replaceChain(chain, true))
		return nil
	}
	return s.replaceChain(chain, true)
}

// logUnsavedChain logs an error of saveChain that must not fail the call. The client uses the chain nevertheless.
func logUnsavedChain(err error) {
	if err != nil {
		slog.Warn("the Keyforge credential chain is not saved for later processes", "error", err)
	}
}

// verifyPin accepts any pin if the client has never enrolled.
func (s *chainStore) verifyPin(tenant, vaultID string, descriptor *protocol.Descriptor) error {
	if chain := s.findChain(tenant); chain != nil {
		if restored := s.restored.Load(); restored != nil && !chain.IsPending && restored.hasSameRoot(chain) {
			chain = restored
		}
		return chain.verifyDescriptor(vaultID, descriptor)
	}
	return nil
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
