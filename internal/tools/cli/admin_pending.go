package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// A signed authority change never expires, and nodes follow the first that they see. A second change with its number
// could split the cluster, so the CLI keeps each one until the referee has decided on it.

// pendingChangeError means that an earlier run of the same command has signed proposal.
type pendingChangeError struct {
	proposal *administration.Proposal
	path     string
}

func (e *pendingChangeError) Error() string {
	return fmt.Sprintf(`this change is signed already: run "keyforge admin submit %s"`, e.path)
}

// checkPendingChange returns a *pendingChangeError if edit repeats the retained change, and a usage error if the next
// change would have its number.
func (c *adminInvocation) checkPendingChange(edit authorityEditor) error {
	proposal, err := c.readProposal(c.pendingPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pending := getAuthorityChange(proposal)
	if pending == nil {
		return fmt.Errorf("%s holds no authority change; delete it", c.pendingPath)
	}
	current := c.getAuthority()
	previous := current.FindByNumber(pending.Number - 1)
	var requested protocol.AuthorityChange
	if previous != nil && edit(c.arguments, previous, &requested) == nil && hasSameEffect(&requested, pending) {
		return &pendingChangeError{proposal, c.pendingPath}
	}
	if current.Number < pending.Number {
		return command.NewUsageError(`authority change %d is signed, and no replica reports it: run "keyforge admin submit `+
			`%s" first`, pending.Number, c.pendingPath)
	}
	return nil
}

// hasSameEffect disregards the value of a new VRF key, which each run generates.
func hasSameEffect(a *protocol.AuthorityChange, b *record.ChangeAuthority) bool {
	return slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Administrators, b.Administrators) &&
		a.AdministratorQuorum == b.AdministratorQuorum && a.ReplacesVRFKey() == b.ReplacesVRFKey()
}

// submitAndRetain is submitProposal, and keeps an authority change in c.pendingPath until it is committed or rejected.
func (c *adminInvocation) submitAndRetain(ctx context.Context, proposal *administration.Proposal) error {
	if getAuthorityChange(proposal) == nil {
		return c.submitProposal(ctx, proposal)
	}
	content, err := proposal.Encode()
	if err == nil {
		err = fileio.ReplaceFile(c.pendingPath, content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("save the signed change before its submission, or pass --output: %w", err)
	}
	if err = c.submitProposal(ctx, proposal); err != nil && !errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("%w; repeating the command resubmits the signed change in %s", err, c.pendingPath)
	}
	return errors.Join(err, os.Remove(c.pendingPath))
}

// getAuthorityChange returns nil for any other proposal.
func getAuthorityChange(proposal *administration.Proposal) (change *record.ChangeAuthority) {
	if signed := proposal.Changes[0].GetSignedAction(); signed != nil {
		change, _ = signed.Action.(*record.ChangeAuthority)
	}
	return change
}
