// Package ledger is the referee's replicated state: a deterministic transition function over an
// ordered key-value store, the Merkle log of the records that it accepts, and the queries on both.
// It has no clock, and the outside checker replays the same function. docs/formats.md is its specification.
//
// Memory holds only the registry. Load reads the registry and a bounded number of recent rows,
// so neither depends on the number of keys.
package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Ledger applies commands. Apply, Replay, Publish and Reload must not run concurrently with each other.
// GetView is safe from any goroutine.
type Ledger struct {
	store     Reader
	applied   View
	published atomic.Pointer[View]
}

// Result is the outcome of one command.
type Result struct {
	// Command is nil if the command is malformed. It aliases the encoding.
	Command *Command
	// Rejection is nil, or a *Rejection. The remaining fields are set only if it is nil.
	Rejection error
	// Index is the ledger index of the new entry.
	Index uint64
	// Session is the new state of the session of an Open, Issue or Abort.
	Session *Session
	// ClosedSession is set by an Issue or Abort.
	ClosedSession *ClosedSession
	// ChangesEnrollment is set if the record changed a tenant's Enrollment.
	ChangesEnrollment bool
	// Closing is set by a RequestClosing or AdvanceClosing.
	Closing *Closing
	// ReleasedIssueIndex is that of the last generation of a vault that the record closed, or 0.
	ReleasedIssueIndex uint64
	// Verdict is set by a Convict.
	Verdict *Verdict
}

// Load returns the ledger in store, which it does not write. A store without ledger rows holds the genesis state.
func Load(store Reader, genesis *protocol.Genesis) (*Ledger, error) {
	l := &Ledger{store: store, applied: View{Genesis: genesis}}
	if err := l.Reload(); err != nil {
		return nil, err
	}
	return l, nil
}

// Reload discards the in-memory state and publishes the store's. Call it after a state transfer.
func (l *Ledger) Reload() error {
	view, err := loadView(l.store, l.applied.Genesis)
	if err != nil {
		return fmt.Errorf("load the ledger: %w", err)
	}
	view.vaultHashKey = l.applied.vaultHashKey
	l.applied = *view
	l.Publish()
	return nil
}

// Publish makes the applied commands visible to GetView. Call it after committing their batch.
func (l *Ledger) Publish() {
	view := l.applied
	view.reader = l.store
	l.published.Store(&view)
}

// GetView returns the state as of the last Publish.
func (l *Ledger) GetView() *View { return l.published.Load() }

// Apply runs one encoded Command. The batch must show the writes of all earlier commands.
// A refusal is reported in the result. After an error other than ErrUnchanged, the caller must discard the batch
// and stop.
func (l *Ledger) Apply(batch Batch, encoded []byte) (Result, error) {
	if err := l.applied.completeSelection(batch); err != nil {
		return Result{}, err
	}
	command := new(Command)
	if err := wire.Decode(encoded, command); err != nil {
		return Result{Rejection: newRejection(ErrInvalid, "%v", err)}, nil
	}
	return l.applyCommand(batch, command)
}

func (l *Ledger) applyCommand(batch Batch, command *Command) (Result, error) {
	view := &l.applied
	if err := view.completeSelection(batch); err != nil {
		return Result{}, err
	}
	view.reader = batch
	applyBody, err := prepareMutation(view, command)
	if _, isRejection := errors.AsType[*Rejection](err); isRejection {
		return Result{Command: command, Rejection: err}, nil
	}
	if errors.Is(err, ErrRow) {
		err = fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	t := transaction{view: view, writer: batch, index: view.Size, result: Result{Command: command, Index: view.Size}}
	if err == nil {
		applyBody(&t)
		err = t.appendEntry(&command.Record)
	}
	if err != nil {
		return Result{}, fmt.Errorf("apply %T at ledger index %d: %w", command.Body, t.index, err)
	}
	return t.result, nil
}

// CheckCommand returns the *Rejection that command would meet at this view, or nil, or a storage error.
// A leader uses it to keep invalid input out of the Raft log. It verifies what Apply verifies, and also
// refuses protocol versions that this build does not implement.
func (v *View) CheckCommand(command *Command) error {
	decoded := new(Command)
	if err := wire.Decode(wire.Encode(command), decoded); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	if selection := GetVersionSelection(decoded.Body); selection != nil {
		if err := selection.Version.CheckSessionSupport(); err != nil {
			return newRejection(ErrInvalid, "%v", err)
		}
	}
	_, err := prepareMutation(v, decoded)
	if signed, isAction := decoded.Body.(*record.SignedAction); isAction && err == nil {
		return checkSubmittedAction(v, signed)
	}
	return err
}
