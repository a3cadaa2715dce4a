// Package state is the ledger's transition function, with the state that it reads and writes. Rules lists what each
// protocol version has changed in it.
package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Machine applies commands. It is not safe for concurrent use.
type Machine struct {
	applied View
	// announced holds the commands from AnnounceCommands that Apply has not reached.
	announced []announcedCommand
}

// NewMachine returns a machine for the ledger of genesis. LoadState must precede the first command.
func NewMachine(genesis *protocol.Genesis) *Machine { return &Machine{applied: View{Genesis: genesis}} }

// LoadState replaces the in-memory state with that in store, which it does not write.
func (m *Machine) LoadState(store table.Reader) error {
	view, err := loadView(store, m.applied.Genesis)
	if err != nil {
		return err
	}
	view.vaultHashKey = m.applied.vaultHashKey
	m.applied, m.announced = *view, nil
	return nil
}

// SetVaultHashKey sets the secret from which salts are derived.
func (m *Machine) SetVaultHashKey(key protocol.Secret) { m.applied.vaultHashKey = key }

// GetAppliedView returns the state after the last command, which the next one modifies. It reads that command's batch.
func (m *Machine) GetAppliedView() *View { return &m.applied }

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
	// Superseded is the generation that a reshare or a closing has ended.
	Superseded *ClosedSession
	// Verdict is set by a Convict.
	Verdict *Verdict
}

// Apply runs one encoded Command. The batch must show the writes of all earlier commands.
// A refusal is reported in the result. After an error other than ErrUnchanged, the caller must discard the batch
// and stop.
func (m *Machine) Apply(batch table.Batch, encoded []byte) (Result, error) {
	if err := m.applied.completeSelection(batch); err != nil {
		return Result{}, err
	}
	command, err := m.takeCommand(encoded)
	if err != nil {
		return Result{Rejection: newRejection(ErrInvalid, "%v", err)}, nil
	}
	return m.applyCommand(batch, command)
}

func (m *Machine) applyCommand(batch table.Batch, command *Command) (Result, error) {
	view := &m.applied
	if err := view.completeSelection(batch); err != nil {
		return Result{}, err
	}
	view.Rows.Reader = batch
	applyBody, err := prepareMutation(view, command)
	if _, isRejection := errors.AsType[*Rejection](err); isRejection {
		return Result{Command: command, Rejection: err}, nil
	}
	if errors.Is(err, table.ErrRow) {
		err = fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	t := transaction{view: view, writer: batch, index: view.Size, result: Result{Command: command, Index: view.Size}}
	if err == nil && view.Rules.IndexesCurrentState {
		err = t.migrateIndices()
	}
	if err == nil {
		applyBody(&t)
		if t.changesWitnessEligibility && view.Rules.WitnessesEntries {
			t.updateWitnessSet()
		}
		err = t.appendEntry(command)
	}
	if err != nil {
		return Result{}, fmt.Errorf("apply %T at ledger index %d: %w", command.Body, t.index, err)
	}
	return t.result, nil
}

// CheckCommand returns the *Rejection that command would meet at this view, or nil, or a storage error.
// A leader uses it to keep invalid input out of the Raft log. It verifies what Apply verifies, and also
// refuses protocol versions that this build does not implement.
func (v *View) CheckCommand(command *Command) error { return v.CheckCommands([]*Command{command})[0] }

// CheckCommands returns the result of CheckCommand for each command by itself. It verifies their signatures together.
func (v *View) CheckCommands(commands []*Command) []error {
	errs, decoded, encoded := make([]error, len(commands)), make([]*Command, len(commands)), make([][]byte, len(commands))
	for index, command := range commands {
		encoded[index] = wire.Encode(command)
		var err error
		if decoded[index], err = decodeCommand(encoded[index]); err != nil {
			errs[index] = newRejection(ErrInvalid, "%v", err)
		} else if issue, isIssue := decoded[index].Body.(*record.Issue); isIssue {
			v.precomputeIssue(issue, decoded[index], encoded[index])
		}
	}
	v.verifyIssues(slices.Clone(decoded))
	for index := range commands {
		if errs[index] == nil {
			errs[index] = v.checkDecodedCommand(decoded[index], encoded[index])
		}
	}
	return errs
}

func (v *View) checkDecodedCommand(decoded *Command, encoded []byte) error {
	if selection := GetVersionSelection(decoded.Body); selection != nil {
		if err := selection.Version.CheckSessionSupport(); err != nil {
			return newRejection(ErrInvalid, "%v", err)
		}
	}
	_, err := prepareMutation(v, decoded)
	if issue, isIssue := decoded.Body.(*record.Issue); isIssue && err == nil {
		start, end := locateKeyRecord(decoded, issue, len(encoded))
		v.checkedKeys.storeDigest(decoded.precomputed.openIndex, encoded[start:end], decoded.precomputed.verificationDigest)
	}
	if signed, isAction := decoded.Body.(*record.SignedAction); isAction && err == nil {
		return checkSubmittedAction(v, signed)
	}
	if extension, isLink := decoded.Body.(*record.ExtendChain); isLink && err == nil { // Apply checks from version 7.
		return checkLinkTime(v, extension)
	}
	return err
}
