package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	stateFileSuffix  = ".state"
	lockFileSuffix   = ".lock"
	maxStateFileSize = 4 << 20
)

// errLocalFile marks a failure to read one of the profile's files, which no other replica can remedy.
var errLocalFile = errors.New("file")

// savedState is what a host trusts besides the genesis. It is immutable once it is read or written.
type savedState struct {
	// Checkpoint is nil until a client has pinned one.
	Checkpoint *savedCheckpoint `json:"checkpoint,omitempty"`
	// Chains has the current chain of each tenant that has enrolled on the host.
	Chains []*TrustedChain `json:"chains,omitempty"`
	// ReplacedChains has their earlier chains, oldest first, which the keys of a lost ledger may pin. It only grows.
	ReplacedChains []*TrustedChain `json:"replaced_chains,omitempty"`
	// encoded is the content of the file, which lacks what stateFile.imported has added.
	encoded []byte
}

func (s *savedState) cloneState() *savedState {
	return &savedState{Checkpoint: s.Checkpoint, Chains: slices.Clone(s.Chains),
		ReplacedChains: slices.Clone(s.ReplacedChains)}
}

// addReplacedChains adds the chains that are not current to ReplacedChains.
func (s *savedState) addReplacedChains(chains []*TrustedChain) {
	s.ReplacedChains = appendDistinctChains(s.ReplacedChains,
		slices.DeleteFunc(slices.Clone(chains), func(chain *TrustedChain) bool {
			return slices.ContainsFunc(s.Chains, chain.hasSameOpenings)
		}))
}

// stateFile is the file of a savedState, which processes share. It is safe for concurrent use.
// See journal/client-state.md.
type stateFile struct {
	// basePath is Config.CheckpointFile or, without one, Config.ChainFile. If it is empty, the state is only in memory.
	basePath string
	// isOptional is set without Config.CheckpointFile. The directory is then created, and may be read-only.
	isOptional bool
	// accessPath, or else basePath, names the file whose owner and readers a new state file gets.
	accessPath string
	// imported supplies the checkpoint and the tenants that the file lacks.
	imported savedState
	// successions has the enrollments that the imported files have recorded after an earlier one.
	successions []succession
	lastRead    atomic.Pointer[savedState]
	memoryMutex sync.Mutex
}

// openStateFile reads the state that settings name, and migrates the files of earlier releases into it.
func openStateFile(settings *Config) (*stateFile, error) {
	namedPath := cmp.Or(settings.CheckpointFile, settings.ChainFile)
	paths, err := listLinkedPaths(namedPath)
	if err != nil {
		return nil, err
	}
	f := &stateFile{basePath: paths[len(paths)-1], isOptional: settings.CheckpointFile == ""}
	if paths := settings.profileChainFiles[namedPath]; len(paths) > 0 && paths[0] == namedPath {
		f.accessPath = settings.privateKeyPath // The user has no state directory.
	}
	saved, err := f.readState()
	if err != nil {
		return nil, err
	}
	if err := f.importFiles(settings, paths, saved); err != nil {
		return nil, err
	}
	f.lastRead.Store(nil)
	merged, err := f.readState()
	if err == nil && !bytes.Equal(encodeState(merged), encodeState(saved)) {
		// The directory may be read-only. The imported files stay in place, so the next client imports them again.
		_ = f.updateState(func(*savedState) (bool, error) { return true, nil })
	}
	return f, err
}

// selectProfileCopy returns the file beside the profile that repeats the chains of the user's state directory, or nil
// if settings name another state. It reaches the other users of the profile, and outlasts a container's home directory.
func selectProfileCopy(settings *Config) *stateFile {
	paths := settings.profileChainFiles[settings.ChainFile]
	if settings.CheckpointFile != "" || len(paths) == 0 || paths[0] == settings.ChainFile {
		return nil
	}
	return &stateFile{basePath: paths[0], accessPath: settings.privateKeyPath}
}

func (f *stateFile) getPath() string { return f.basePath + stateFileSuffix }

// readState returns the same pointer as long as the file has the same content.
func (f *stateFile) readState() (*savedState, error) {
	var content []byte
	var err error
	if f.basePath != "" {
		if content, err = readOptionalFile(f.getPath()); err != nil {
			return nil, err
		}
	}
	previous := f.lastRead.Load()
	if previous != nil && bytes.Equal(previous.encoded, content) {
		return previous, nil
	}
	state := &savedState{encoded: content}
	if err := decodeLocalFile(f.getPath(), content, state); err != nil {
		return nil, err
	}
	if slices.Contains(slices.Concat(state.Chains, state.ReplacedChains), nil) {
		return nil, newDamagedFileError(f.getPath(), errors.New("a chain is null"))
	}
	state.Checkpoint = cmp.Or(state.Checkpoint, f.imported.Checkpoint)
	for _, s := range f.successions {
		s.applyTo(state)
	}
	state.Chains = appendMissingTenants(state.Chains, f.imported.Chains)
	state.addReplacedChains(slices.Concat(f.imported.ReplacedChains, f.imported.Chains))
	f.lastRead.Store(state)
	return state, nil
}

// updateState calls change with a copy of the state, under the file's lock, and saves that copy if isChanged is true.
// After a nil return the change survives a power loss.
func (f *stateFile) updateState(change func(*savedState) (isChanged bool, _ error)) error {
	unlock, err := f.lockState()
	if err != nil {
		return err
	}
	defer unlock()
	saved, err := f.readState()
	if err != nil {
		return err
	}
	state := saved.cloneState()
	if isChanged, err := change(state); err != nil || !isChanged {
		return err
	}
	if f.basePath != "" {
		state.encoded = encodeState(state)
		// The users who shared the checkpoint file of an earlier release must be able to read its successor.
		if err := fileio.ReplaceFileWithAccessOf(cmp.Or(f.accessPath, f.basePath), f.getPath(), state.encoded); err != nil {
			return err
		}
	}
	f.lastRead.Store(state)
	return nil
}

func (f *stateFile) lockState() (unlock func(), _ error) {
	if f.basePath == "" {
		f.memoryMutex.Lock()
		return f.memoryMutex.Unlock, nil
	}
	if f.isOptional {
		if err := fileio.CreateDirectory(filepath.Dir(f.basePath), 0o700); err != nil {
			return nil, err
		}
	}
	lock, err := fileio.LockFileWithTimeout(f.basePath + lockFileSuffix)
	if err != nil {
		return nil, err
	}
	return func() { _ = lock.Close() }, nil
}

func encodeState(state *savedState) []byte {
	encoded, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("a savedState has no JSON encoding: %v", err))
	}
	return append(encoded, '\n')
}

// readOptionalFile returns nil if path does not exist.
func readOptionalFile(path string) ([]byte, error) {
	content, err := fileio.ReadFile(path, maxStateFileSize)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("state %w %s: %w; let this user read it", errLocalFile, path, err)
	case err != nil:
		return nil, newDamagedFileError(path, err)
	case len(content) == 0:
		return nil, newDamagedFileError(path, errors.New("it is empty"))
	}
	return content, nil
}

// decodeLocalFile leaves target unchanged if content is nil.
func decodeLocalFile(path string, content []byte, target any) error {
	if content == nil {
		return nil
	}
	if err := json.Unmarshal(content, target); err != nil {
		return newDamagedFileError(path, err)
	}
	return nil
}

func newDamagedFileError(path string, cause error) error {
	return fmt.Errorf("state %w %s: %w; if it is damaged or from another cluster, restore it, or rename it and repeat "+
		"any `keyforge spending-key enroll` of this host", errLocalFile, path, cause)
}
