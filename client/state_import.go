package client

import (
	"errors"
	"slices"
)

// The suffixes of the chain files of earlier releases. This release only reads them.
const (
	chainFileSuffix   = ".chain"
	historyFileSuffix = ".history"
)

// importedChain is an element of a chain file.
type importedChain struct {
	TrustedChain
	// EnrollmentTime is in Unix milliseconds, or 0 if it is unknown.
	EnrollmentTime int64 `json:"enrollment_time_ms"`
}

// isSupersededBy reports whether other is a later enrollment. One that was never seen active may have been canceled.
func (c *importedChain) isSupersededBy(other *importedChain) bool {
	return c.EnrollmentTime > 0 && c.EnrollmentTime < other.EnrollmentTime && (other.wasSeenActive() || !c.wasSeenActive())
}

// succession is a chain of an imported file, and the chains that it has replaced there.
type succession struct {
	current  *TrustedChain
	replaced []*TrustedChain
}

// applyTo replaces a pending chain of state that s has superseded, unless state has itself replaced s.current.
func (s succession) applyTo(state *savedState) {
	index := slices.IndexFunc(state.Chains, s.current.hasSameTenant)
	if index < 0 {
		return
	}
	own := state.Chains[index]
	if !own.wasSeenActive() && !own.hasSameOpenings(s.current) && slices.ContainsFunc(s.replaced, own.hasSameOpenings) &&
		!slices.ContainsFunc(state.ReplacedChains, s.current.hasSameOpenings) {
		state.Chains[index] = s.current
		state.addReplacedChains([]*TrustedChain{own})
	}
}

// importFiles sets f.imported and f.successions. linkedPaths leads from the path in settings to f.basePath, and saved
// is the state file.
func (f *stateFile) importFiles(settings *Config, linkedPaths []string, saved *savedState) error {
	var chainPaths []string
	if settings.CheckpointFile != "" {
		for _, path := range slices.Backward(linkedPaths) {
			chainPaths = append(chainPaths, path+chainFileSuffix)
		}
		if saved.Checkpoint == nil && !settings.IgnoreCheckpoint {
			if err := readLocalFile(f.basePath, &f.imported.Checkpoint); err != nil {
				return err
			}
		}
	}
	if settings.ChainFile != "" {
		chainPaths = append(chainPaths, settings.ChainFile)
	}
	var current []*importedChain
	for _, path := range append(chainPaths, settings.profileChainFiles[settings.ChainFile]...) {
		chains, replaced, err := readChainFiles(path)
		if err != nil {
			return err
		}
		history := replaced
		for _, chain := range chains {
			f.successions = append(f.successions, succession{new(chain.TrustedChain), history})
			replaced = append(replaced, new(chain.TrustedChain))
			current = mergeImportedChain(current, chain)
		}
		f.imported.ReplacedChains = appendDistinctChains(f.imported.ReplacedChains, replaced)
	}
	for _, chain := range current {
		f.imported.Chains = append(f.imported.Chains, &chain.TrustedChain)
	}
	return nil
}

// readChainFiles reads the chain file at path and its history. It also reads the state file of a client with that
// Config.ChainFile, because the host may have enrolled before its profile had a checkpoint file.
func readChainFiles(path string) (chains []*importedChain, replaced []*TrustedChain, _ error) {
	paths, err := listLinkedPaths(path)
	if err != nil {
		return nil, nil, err
	}
	path = paths[len(paths)-1]
	var state struct {
		Chains         []*importedChain `json:"chains"`
		ReplacedChains []*TrustedChain  `json:"replaced_chains"`
	}
	err = errors.Join(readLocalFile(path+stateFileSuffix, &state), readLocalFile(path, &chains),
		readLocalFile(path+historyFileSuffix, &replaced))
	return deleteNilElements(append(state.Chains, chains...)),
		deleteNilElements(append(replaced, state.ReplacedChains...)), err
}

// mergeImportedChain keeps one chain for each tenant: the first, unless chain supersedes it.
func mergeImportedChain(current []*importedChain, chain *importedChain) []*importedChain {
	index := slices.IndexFunc(current, func(other *importedChain) bool { return other.hasSameTenant(&chain.TrustedChain) })
	switch {
	case index < 0:
		return append(current, chain)
	case current[index].hasSameOpenings(&chain.TrustedChain):
		kept := current[index]
		kept.WasActive = kept.IsPending && (kept.WasActive || chain.wasSeenActive())
		if kept.EnrollmentTime > 0 {
			kept.EnrollmentTime = max(kept.EnrollmentTime, chain.EnrollmentTime)
		}
	case current[index].isSupersededBy(chain):
		current[index] = chain
	}
	return current
}

func readLocalFile(path string, target any) error {
	content, err := readOptionalFile(path)
	if err != nil {
		return err
	}
	return decodeLocalFile(path, content, target)
}

func deleteNilElements[T any](elements []*T) []*T {
	return slices.DeleteFunc(elements, func(element *T) bool { return element == nil })
}
