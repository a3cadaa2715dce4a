package client

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// maxUnconfirmedCount limits savedCheckpoint.Unconfirmed. Each element costs the next process one request.
const maxUnconfirmedCount = 8

// ledgerPrefix is a checkpoint without its signatures.
type ledgerPrefix struct {
	Size uint64          `json:"size"`
	Root protocol.Digest `json:"root"`
}

func getPrefix(checkpoint *record.Checkpoint) ledgerPrefix {
	return ledgerPrefix{checkpoint.Size, checkpoint.Root}
}

// savedCheckpoint is the checkpoint of a state file. It is immutable. See journal/checkpoint-file.md.
type savedCheckpoint struct {
	record.Checkpoint
	// Unconfirmed holds smaller checkpoints of other processes, which the writer had not compared with its ledger.
	Unconfirmed []ledgerPrefix `json:"unconfirmed,omitempty"`
	// ResetID changes with each ResetCheckpoint.
	ResetID string `json:"reset_id,omitempty"`
}

// listPrefixes returns what a ledger must extend, in ascending order of size.
func (s *savedCheckpoint) listPrefixes() []ledgerPrefix {
	if s.Size == 0 {
		return nil
	}
	return append(slices.Clone(s.Unconfirmed), getPrefix(&s.Checkpoint))
}

// checkpointFile is the checkpoint in a state file. It is safe for concurrent use.
type checkpointFile struct {
	authority      *protocol.AuthorityTracker
	authorityStore *authorityfile.Store
	// state is nil if the pin is not kept between runs.
	state        *stateFile
	lastVerified atomic.Pointer[savedCheckpoint]
}

// getBasePath returns Config.CheckpointFile after its symbolic links, or "" if the pin is not kept between runs.
func (f *checkpointFile) getBasePath() string {
	if f.state == nil {
		return ""
	}
	return f.state.basePath
}

// readCheckpoint returns an empty checkpoint if none is saved.
func (f *checkpointFile) readCheckpoint() (*savedCheckpoint, error) {
	if f.state == nil {
		return new(savedCheckpoint), nil
	}
	state, err := f.state.readState()
	if err != nil {
		return nil, err
	}
	return f.verifyCheckpoint(state.Checkpoint)
}

func (f *checkpointFile) verifyCheckpoint(saved *savedCheckpoint) (*savedCheckpoint, error) {
	if saved == nil {
		return new(savedCheckpoint), nil
	}
	if saved != f.lastVerified.Load() {
		if err := f.verifySignatures(&saved.Checkpoint); err != nil {
			return nil, fmt.Errorf("the checkpoint in %w %s: %w; if it is damaged or from another cluster, rename that file "+
				"and delete any file %s, and repeat any `keyforge spending-key enroll` of this host", errLocalFile,
				f.state.getPath(), err, f.state.basePath)
		}
		f.lastVerified.Store(saved)
	}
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
	if err := authorityfile.LoadChanges(f.authority, f.state.basePath+authorityFileSuffix); err != nil {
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
	return f.state.updateState(func(state *savedState) (bool, error) {
		saved, err := f.verifyCheckpoint(state.Checkpoint)
		if err != nil || isSuperseded(saved) {
			return false, err
		}
		unconfirmed := slices.DeleteFunc(saved.listPrefixes(), isConfirmed)
		return true, f.setCheckpoint(state, &savedCheckpoint{Checkpoint: *latest, ResetID: saved.ResetID,
			Unconfirmed: unconfirmed[max(len(unconfirmed)-maxUnconfirmedCount, 0):]})
	})
}

// replaceCheckpoint saves the result of fetchCurrent with a new ResetID, whichever checkpoint the file holds.
// It calls that under the lock, so the result covers each saved checkpoint that its ledger extends.
func (f *checkpointFile) replaceCheckpoint(fetchCurrent func() (*record.Checkpoint, error)) (*savedCheckpoint, error) {
	if f.state == nil {
		current, err := fetchCurrent()
		if err != nil {
			return nil, err
		}
		return &savedCheckpoint{Checkpoint: *current}, nil
	}
	var saved *savedCheckpoint
	err := f.state.updateState(func(state *savedState) (bool, error) {
		current, err := fetchCurrent()
		if err != nil {
			return false, err
		}
		saved = &savedCheckpoint{Checkpoint: *current, ResetID: rand.Text()}
		return true, f.setCheckpoint(state, saved)
	})
	return saved, err
}

func (f *checkpointFile) setCheckpoint(state *savedState, verified *savedCheckpoint) error {
	state.Checkpoint = verified
	f.lastVerified.Store(verified)
	// No other process could verify a checkpoint whose signers' keys are not stored.
	return f.authorityStore.SaveChanges()
}
