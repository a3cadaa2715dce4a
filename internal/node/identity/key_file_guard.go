package identity

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
)

// MergeEpochs adds the epochs that only other has. It never removes or replaces a secret, and returns the epochs for
// which the two have different ones.
func (k *KeyFile) MergeEpochs(other *KeyFile) (added, conflicting []uint32, _ error) {
	if k.SigningKey.GetPublicKey() != other.SigningKey.GetPublicKey() {
		return nil, nil, fmt.Errorf("the key file has signing key %s, expected %s", k.SigningKey.GetPublicKey(),
			other.SigningKey.GetPublicKey())
	}
	for _, epoch := range other.Epochs {
		index, found := slices.BinarySearchFunc(k.Epochs, epoch, func(a, b EpochSecret) int {
			return cmp.Compare(a.Epoch, b.Epoch)
		})
		switch {
		case !found:
			k.Epochs, added = slices.Insert(k.Epochs, index, epoch), append(added, epoch.Epoch)
		case k.Epochs[index].Secret != epoch.Secret:
			conflicting = append(conflicting, epoch.Epoch)
		}
	}
	return added, conflicting, nil
}

func (k *KeyFile) cloneKeys() *KeyFile {
	cloned := *k
	cloned.Epochs = slices.Clone(k.Epochs)
	return &cloned
}

// ErrKeyFileMismatch wraps the reason why a key file is not known to hold the secrets in a daemon's memory.
var ErrKeyFileMismatch = errors.New("the key file does not hold the running node's secrets")

// KeyFileGuard keeps a daemon's secrets in its key file. Memory may hold their only copy, so each write also restores
// the ones that the file has lost. It is safe for concurrent use.
type KeyFileGuard struct {
	path    string
	wrapper KeyWrapper

	mutex sync.Mutex
	// held is the content at the daemon's start, or of the latest successful write.
	held *KeyFile
	// heldDigest is that of a stored form of held, which spares a check the unwrap command.
	heldDigest [sha256.Size]byte
	// repairCause is the latest defect that a write has repaired, or nil.
	repairCause error
}

// NewKeyFileGuard returns the guard of the file at path, from which keys were just read.
func (w KeyWrapper) NewKeyFileGuard(path string, keys *KeyFile) *KeyFileGuard {
	g := &KeyFileGuard{path: path, wrapper: w, held: keys.cloneKeys()}
	if content, err := readStoredKeyFile(path); err == nil {
		g.heldDigest = sha256.Sum256(content)
	}
	return g
}

// HasEpochs reports whether the daemon holds an epoch secret.
func (g *KeyFileGuard) HasEpochs() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.held.Epochs) > 0
}

// GetRepairCause returns the latest defect of the file that UpdateKeyFile has repaired, or nil.
func (g *KeyFileGuard) GetRepairCause() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.repairCause
}

// mergeContent returns the secrets of both content and memory, and what content lacks. It fails if a write of them
// could destroy a secret that only content has, or, if keepsErasures is set, undo another process's erasure.
func (g *KeyFileGuard) mergeContent(content []byte, keepsErasures bool) (merged *KeyFile, defect, err error) {
	plaintext, defect := g.wrapper.unwrapContent(content)
	if errors.Is(defect, errWrapCommand) || defect != nil && g.wrapper.UnwrapCommand == "" {
		return nil, nil, defect
	} else if defect == nil {
		merged, defect = DecodeKeyFile(plaintext)
	}
	if defect != nil {
		return g.held.cloneKeys(), errors.New("the file is damaged"), nil
	}
	// An erasure leaves a later epoch, or none once the operator has left the pool.
	isOlder := len(merged.Epochs) > 0 && merged.getLatestEpoch() < g.held.getLatestEpoch()
	added, conflicting, err := merged.MergeEpochs(g.held)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("%w: %w", ErrKeyFileMismatch, err)
	case len(conflicting) > 0:
		return nil, nil, fmt.Errorf("%w: it has other secrets for epochs %v", ErrKeyFileMismatch, conflicting)
	case len(added) > 0 && !isOlder && keepsErasures:
		return nil, nil, fmt.Errorf("%w: it lacks epochs %v, which a second copy of the operator may have erased",
			ErrKeyFileMismatch, added)
	case slices.Contains(added, g.held.getLatestEpoch()):
		defect = fmt.Errorf("the file lacks epochs %v", added)
	}
	return merged, defect, nil
}

// getLatestEpoch returns the highest epoch, or 0.
func (k *KeyFile) getLatestEpoch() uint32 {
	if len(k.Epochs) == 0 {
		return 0
	}
	return k.Epochs[len(k.Epochs)-1].Epoch
}

// CheckKeyFile returns nil if the file holds exactly the secrets in memory.
func (g *KeyFileGuard) CheckKeyFile() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	content, err := readStoredKeyFile(g.path)
	if err != nil || sha256.Sum256(content) == g.heldDigest {
		return err
	}
	plaintext, err := g.wrapper.unwrapContent(content)
	if err != nil {
		return err
	}
	stored, err := DecodeKeyFile(plaintext)
	if err != nil {
		return err
	}
	storedForm, storedErr := stored.Encode()
	heldForm, heldErr := g.held.Encode()
	if err := errors.Join(storedErr, heldErr); err != nil {
		return err
	} else if !slices.Equal(storedForm, heldForm) {
		return errors.New("the file has other secrets than the running node")
	}
	g.heldDigest = sha256.Sum256(content)
	return nil
}

// UpdateKeyFile is KeyWrapper.UpdateKeyFile, except that update also receives the epochs that the file has lost. Every
// error wraps ErrKeyFileNotReplaced, because a daemon that stopped would lose those. It never creates a missing file,
// whose directory may be the mount point of an absent volume.
func (g *KeyFileGuard) UpdateKeyFile(update func(*KeyFile) error) (*KeyFile, error) {
	return g.writeKeyFile(update, false)
}

// RestoreKeyFile is UpdateKeyFile without a change. It fails if another process may have erased epochs.
func (g *KeyFileGuard) RestoreKeyFile() error {
	_, err := g.writeKeyFile(func(*KeyFile) error { return nil }, true)
	return err
}

func (g *KeyFileGuard) writeKeyFile(update func(*KeyFile) error, keepsErasures bool) (*KeyFile, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var keys *KeyFile
	var written []byte
	var defect error
	err := replaceKeyFile(g.path, func(path string) ([]byte, error) {
		content, err := readStoredKeyFile(path)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrKeyFileMismatch, err)
		}
		if keys, defect, err = g.mergeContent(content, keepsErasures); err != nil {
			return nil, err
		}
		if defect != nil {
			if err := removeGroupAccess(path); err != nil {
				return nil, err
			}
		}
		if err := update(keys); err != nil {
			return nil, err
		}
		written, err = g.wrapper.encodeKeyFile(keys)
		return written, err
	})
	if errors.Is(err, ErrKeyFileNotReplaced) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrKeyFileNotReplaced, err)
	}
	g.held, g.heldDigest, g.repairCause = keys.cloneKeys(), sha256.Sum256(written), cmp.Or(defect, g.repairCause)
	return keys, nil
}

// removeGroupAccess is for a file that another program has created, whose mode its replacement would inherit.
func removeGroupAccess(path string) error {
	if info, err := os.Stat(path); err != nil || info.Mode()&0o070 == 0 {
		return err
	}
	return os.Chmod(path, 0o600)
}
