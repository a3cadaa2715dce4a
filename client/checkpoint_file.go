package client

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	maxCheckpointFileSize = 4 << 10
	// maxUnconfirmedCount limits savedCheckpoint.Unconfirmed. Each element costs the next process one request.
	maxUnconfirmedCount = 8
)

// errLocalFile marks a failure to read one of the profile's files, which no other replica can remedy.
var errLocalFile = errors.New("file")

// ledgerPrefix is a checkpoint without its signatures.
type ledgerPrefix struct {
	Size uint64          `json:"size"`
	Root protocol.Digest `json:"root"`
}

func getPrefix(checkpoint *record.Checkpoint) ledgerPrefix {
	return ledgerPrefix{checkpoint.Size, checkpoint.Root}
}

// savedCheckpoint is the content of a checkpoint file. It is immutable. See journal/checkpoint-file.md.
type savedCheckpoint struct {
	record.Checkpoint
	// Unconfirmed holds smaller checkpoints of other processes, which the writer had not compared with its ledger.
	Unconfirmed []ledgerPrefix `json:"unconfirmed,omitempty"`
	// ResetID changes with each ResetCheckpoint.
	ResetID string `json:"reset_id,omitempty"`
	encoded []byte
}

// listPrefixes returns what a ledger must extend, in ascending order of size.
func (s *savedCheckpoint) listPrefixes() []ledgerPrefix {
	if s.Size == 0 {
		return nil
	}
	return append(slices.Clone(s.Unconfirmed), getPrefix(&s.Checkpoint))
}

// checkpointFile is shared by the processes of a profile. It is safe for concurrent use.
type checkpointFile struct {
	authority      *protocol.AuthorityTracker
	authorityStore *authorityfile.Store
	// path is empty if the pin is not kept between runs.
	path     string
	lastRead atomic.Pointer[savedCheckpoint]
}

// readCheckpoint returns an empty checkpoint if none is saved.
func (f *checkpointFile) readCheckpoint() (*savedCheckpoint, error) {
	if f.path == "" {
		return new(savedCheckpoint), nil
	}
	data, err := fileio.ReadFile(f.path, maxCheckpointFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return new(savedCheckpoint), nil
	} else if err != nil {
		return nil, fmt.Errorf("checkpoint %w: %w", errLocalFile, err)
	}
	if previous := f.lastRead.Load(); previous != nil && bytes.Equal(previous.encoded, data) {
		return previous, nil
	}
	saved := &savedCheckpoint{encoded: data}
	if err = json.Unmarshal(data, saved); err == nil {
		err = f.verifySignatures(&saved.Checkpoint)
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint %w %s: %w; if it is damaged or from another cluster, delete it, and the next "+
			"response is pinned", errLocalFile, f.path, err)
	}
	f.lastRead.Store(saved)
	return saved, nil
}

func (f *checkpointFile) verifySignatures(checkpoint *record.Checkpoint) error {
	verify := func(authority *protocol.Authority) error {
		_, err := validity.VerifyCheckpoint(authority, checkpoint) // An earlier release saved one signature.
		return err
	}
	if f.authority.GetAuthority().VerifyHistorical(verify) == nil {
		return nil
	}
	// The process that saved checkpoint may have stored the replacement of a signer's key.
	if err := authorityfile.LoadChanges(f.authority, f.path+authorityFileSuffix); err != nil {
		return err
	}
	return f.authority.GetAuthority().VerifyHistorical(verify)
}

// advanceCheckpoint saves latest, unless the file holds a checkpoint that is not smaller, or was reset after the reset
// with resetID. It keeps each saved prefix for which isConfirmed is false.
func (f *checkpointFile) advanceCheckpoint(
	latest *record.Checkpoint, resetID string, isConfirmed func(ledgerPrefix) bool,
) error {
	isSuperseded := func(saved *savedCheckpoint) bool {
		return saved.Size >= latest.Size || saved.ResetID != "" && saved.ResetID != resetID
	}
	if saved, err := f.readCheckpoint(); err != nil || isSuperseded(saved) {
		return err
	}
	lock, err := fileio.LockFileWithTimeout(f.path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	saved, err := f.readCheckpoint()
	if err != nil || isSuperseded(saved) {
		return err
	}
	unconfirmed := slices.DeleteFunc(saved.listPrefixes(), isConfirmed)
	return f.writeCheckpoint(&savedCheckpoint{Checkpoint: *latest, ResetID: saved.ResetID,
		Unconfirmed: unconfirmed[max(len(unconfirmed)-maxUnconfirmedCount, 0):]})
}

// replaceCheckpoint saves the result of fetchCurrent with a new ResetID, whatever the file holds. It calls that under
// the lock, so the result covers each saved checkpoint that its ledger extends.
func (f *checkpointFile) replaceCheckpoint(fetchCurrent func() (*record.Checkpoint, error)) (*savedCheckpoint, error) {
	if f.path != "" {
		lock, err := fileio.LockFileWithTimeout(f.path + ".lock")
		if err != nil {
			return nil, err
		}
		defer lock.Close()
	}
	current, err := fetchCurrent()
	if err != nil {
		return nil, err
	}
	saved := &savedCheckpoint{Checkpoint: *current}
	if f.path == "" {
		return saved, nil
	}
	saved.ResetID = rand.Text()
	return saved, f.writeCheckpoint(saved)
}

func (f *checkpointFile) writeCheckpoint(saved *savedCheckpoint) (err error) {
	// No other process could verify a checkpoint whose signers' keys are not stored.
	if err := f.authorityStore.SaveChanges(); err != nil {
		return err
	}
	if saved.encoded, err = json.Marshal(saved); err != nil {
		return err
	}
	f.lastRead.Store(saved)
	return fileio.ReplaceFile(f.path, saved.encoded, 0o600)
}
