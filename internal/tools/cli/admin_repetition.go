package cli

import (
	"context"
	"errors"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// authorityFinder returns the authority whose change has the effect that a command's arguments ask for, or nil unless
// current still has that effect.
type authorityFinder func(arguments []string, current *protocol.Authority) *protocol.Authority

// confirmRepetition reports whether the running command repeats an authority change that is in effect. It resubmits
// that change, which adds no record and waits until the witnesses have stored it.
func (c *adminInvocation) confirmRepetition(ctx context.Context, find authorityFinder) (isConfirmed bool, err error) {
	for find != nil && !c.writesProposal {
		changed := find(c.arguments, c.getAuthority())
		if changed == nil || c.hasUndecidedChange() {
			break
		}
		if err := c.client.CheckAuthorityConflict(); err != nil {
			return false, err
		}
		signed := new(record.SignedAction)
		if err := wire.Decode(changed.ListChanges(changed.Number - 1)[0], signed); err != nil {
			return false, err
		}
		proposal := administration.NewProposal(changed.Previous, []*administration.Change{administration.NewAction(signed)})
		if err := c.submitAndRelease(ctx, proposal); err != nil {
			return false, err
		}
		// Replicas that are cut off also confirm the change, and may lack a later one. The refusal of a removed
		// administrator follows a read barrier, and carries the changes too.
		if _, err := c.getCurrentStatus(ctx); err != nil && !errors.Is(err, client.ErrAccessDenied) {
			return false, command.WithExitStatus(command.ExitUnavailable, err)
		}
		if err := c.client.CheckAuthorityConflict(); err != nil {
			return false, err
		}
		if latest := find(c.arguments, c.getAuthority()); latest != nil && latest.Number == changed.Number {
			return true, nil
		}
	}
	return false, nil
}

// runUnlessRepeated calls run, unless the command repeats a change. It also succeeds if run has lost against a
// concurrent command with the same effect.
func (c *adminInvocation) runUnlessRepeated(ctx context.Context, find authorityFinder, run func() error) error {
	if isConfirmed, err := c.confirmRepetition(ctx, find); isConfirmed || err != nil {
		return err
	}
	runErr := run()
	if runErr != nil && !errors.Is(runErr, client.ErrIncomplete) && !errors.Is(runErr, client.ErrUnavailable) {
		if isConfirmed, err := c.confirmRepetition(ctx, find); isConfirmed || err != nil {
			return err
		}
	}
	return runErr
}
