package client

import (
	"os"
	"reflect"
	"slices"
)

// inheritChains returns the chains of the files at paths, of which earlier ones take precedence, and adds their
// histories to that of s.
func (s *chainStore) inheritChains(paths []string) (inherited []*TrustedChain, err error) {
	for _, path := range paths {
		source, err := loadChainStore(&Config{ChainFile: path}, s.certificateKey)
		if err != nil {
			return nil, err
		}
		history, err := source.readHistory()
		if err != nil {
			return nil, err
		}
		s.history = extendHistory(s.history, history)
		inherited = appendMissingTenants(inherited, *source.chains.Load())
		s.sourcePaths = append(s.sourcePaths, source.path)
		if s.isProfileFile {
			s.linkStores = append(s.linkStores, source)
		}
	}
	if !s.isProfileFile {
		for _, chain := range inherited {
			chain.IsCopy = true // A later enrollment without the checkpoint file then supersedes the original at s.path.
		}
	}
	return inherited, nil
}

// reloadLinkStores adopts an enrollment that followed a change of the profile's target.
func (s *chainStore) reloadLinkStores() error {
	if len(s.linkStores) == 0 {
		return nil
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	for _, source := range s.linkStores {
		previous := source.chains.Load()
		if err := source.reloadChains(); err != nil {
			return err
		}
		current, own := source.chains.Load(), s.findChain("")
		if current != previous && (own == nil || slices.ContainsFunc(*current, func(other *TrustedChain) bool {
			return s.isOwnChain(other, own.Tenant) && own.isSupersededBy(other)
		})) {
			s.history = extendHistory(s.history, *s.chains.Load())
			s.chains.Store(new(appendMissingTenants(slices.Clone(*s.chains.Load()), *current)))
		}
	}
	return nil
}

// copyOwnChain makes the client's chain independent of the file from which it was loaded. New calls it.
func (s *chainStore) copyOwnChain() {
	if chain := s.findChain(""); chain != nil && !s.isConfigured {
		for _, destination := range append([]*chainStore{s}, s.linkStores...) {
			s.copyChain(destination.path, chain, true)
		}
	}
}

// copyChain writes chain with IsCopy, and the history, to path. A new file gets the access of the client's
// other chain files, because any user's client may create it.
// Errors are ignored: the directory may be read-only, and the next client repeats the attempt.
func (s *chainStore) copyChain(path string, chain *TrustedChain, keepOriginal bool) {
	chain = new(*chain)
	chain.IsCopy = true
	destination := &chainStore{certificateKey: s.certificateKey, clusterID: s.clusterID, path: path,
		isProfileFile: s.isProfileFile, privateKeyPath: s.privateKeyPath, history: s.history}
	for _, sourcePath := range append(slices.Clone(s.sourcePaths), s.path) {
		if _, err := os.Stat(sourcePath); err == nil {
			destination.isProfileFile, destination.privateKeyPath = true, sourcePath
		}
	}
	destination.writeCopy(chain, func(saved []*TrustedChain) bool {
		for _, other := range saved {
			*chain = *chain.mergeEntry(other) // Another profile may have repeated the enrollment since s was loaded.
		}
		return keepOriginal && s.isRedundantCopy(saved, chain)
	})
}

// replaceSupersededSources copies chain to the files beside the profile that hold an earlier enrollment of other keys,
// which would apply again after the removal of checkpoint_file. It omits the history, which may hold other tenants.
func (s *chainStore) replaceSupersededSources(chain *TrustedChain) {
	chain = new(*chain)
	chain.IsCopy = true
	for _, path := range s.sourcePaths {
		destination := &chainStore{certificateKey: s.certificateKey, clusterID: s.clusterID, path: path,
			isProfileFile: true, privateKeyPath: path}
		destination.writeCopy(chain, func(saved []*TrustedChain) bool {
			return !slices.ContainsFunc(saved, func(other *TrustedChain) bool {
				return s.isOwnChain(other, chain.Tenant) && other.isSupersededBy(chain)
			})
		})
	}
}

// writeCopy is writeChain, except that it ignores errors, and creates no lock file for a redundant copy.
func (s *chainStore) writeCopy(chain *TrustedChain, isRedundant func(saved []*TrustedChain) bool) {
	if saved, _, err := s.readChains(); err == nil && !isRedundant(saved) {
		_ = s.writeChain(chain, isRedundant)
	}
}

// isRedundantCopy is true if saved holds the copy chain already, or an original of the client's tenant.
func (s *chainStore) isRedundantCopy(saved []*TrustedChain, chain *TrustedChain) bool {
	return slices.ContainsFunc(saved, func(other *TrustedChain) bool {
		return s.isOwnChain(other, chain.Tenant) && (!other.IsCopy || reflect.DeepEqual(other, chain))
	})
}
