package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Replay is Apply for a decoded entry of a ledger export, which has no owners and no recovery data. Unless startCheck
// is nil, it receives the checks of draw proofs and of replicas' verifications, and may run them on any goroutine.
// The ledger is then valid only once all of them have returned nil.
func (m *Machine) Replay(batch table.Batch, decoded record.Record, startCheck func(func() error)) (Result, error) {
	return m.applyConcurrently(batch, &Command{Record: decoded, isReplay: true}, startCheck)
}

// Rebuild is Replay for a command with a verified Owner, which it stores. The command may lack its RecoveryData.
func (m *Machine) Rebuild(batch table.Batch, command Command, startCheck func(func() error)) (Result, error) {
	command.isReplay, command.isRebuild = true, true
	return m.applyConcurrently(batch, &command, startCheck)
}

func (m *Machine) applyConcurrently(
	batch table.Batch, command *Command, startCheck func(func() error),
) (Result, error) {
	m.applied.startCheck = startCheck
	defer func() { m.applied.startCheck = nil }()
	return m.applyCommand(batch, command)
}

// runProofCheck returns the result of check, which must not read the view. With a startCheck, it only starts it.
func (v *View) runProofCheck(check func() error) error {
	if v.startCheck == nil {
		return check()
	}
	index := v.Size
	v.startCheck(func() error {
		if err := check(); err != nil {
			return fmt.Errorf("ledger index %d: %w", index, err)
		}
		return nil
	})
	return nil
}
