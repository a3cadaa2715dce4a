package cli

import (
	"bytes"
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
	if c.writesProposal && current.Number >= pending.Number {
		return nil
	}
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

// hasUndecidedChange reports whether c.pendingPath may hold a change that follows the known authority.
func (c *adminInvocation) hasUndecidedChange() bool {
	proposal, err := c.readProposal(c.pendingPath)
	if err != nil { // checkPendingChange reports an unreadable file.
		return !errors.Is(err, fs.ErrNotExist)
	}
	pending := getAuthorityChange(proposal)
	return pending != nil && pending.Number > c.getAuthority().Number
}

// hasSameEffect disregards the value of a new VRF key, which each run generates.
func hasSameEffect(a *protocol.AuthorityChange, b *record.ChangeAuthority) bool {
	return slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Administrators, b.Administrators) &&
		a.AdministratorQuorum == b.AdministratorQuorum && a.ReplacesVRFKey() == b.ReplacesVRFKey()
}

// finishPendingChange resubmits the retained proposal, and reports whether that fulfills the running command. It does
// not if a later change has reverted it, or if its VRF key may have been in use, and so have leaked, before this run.
func (c *adminInvocation) finishPendingChange(
	ctx context.Context, proposal *administration.Proposal,
) (isFulfilled bool, err error) {
	pending := getAuthorityChange(proposal)
	replacesOnlyVRFKey := pending.ReplacesVRFKey() && len(pending.Nodes) == 0
	wasUndecided := c.status != nil && c.getAuthority().Number < pending.Number
	if wasUndecided && replacesOnlyVRFKey { // The probe may have reached only replicas that are behind.
		_, err := c.getCurrentStatus(ctx)
		wasUndecided = err == nil && c.getAuthority().Number < pending.Number
	}
	if err := c.submitAndRetain(ctx, proposal); err != nil {
		return false, err
	}
	if err := c.client.CheckAuthorityConflict(); err != nil && !wasUndecided {
		return false, err // The client may lack a change that has reverted this one.
	}
	if isInEffect(pending, c.getAuthority()) && (wasUndecided || !replacesOnlyVRFKey) {
		return true, nil
	}
	_, err = fmt.Fprintf(c.stderr, "note: authority change %d is from an earlier run; this run signs a new one\n",
		pending.Number)
	return false, err
}

// isInEffect reports whether current has the node keys and the administrators that change sets.
func isInEffect(change *record.ChangeAuthority, current *protocol.Authority) bool {
	nodes := slices.Concat(current.Referees, current.Coordinators)
	return !slices.ContainsFunc(change.Nodes, func(node protocol.Party) bool { return !slices.Contains(nodes, node) }) &&
		(change.AdministratorQuorum == 0 || change.AdministratorQuorum == current.AdministratorQuorum &&
			slices.Equal(change.Administrators, current.Administrators))
}

// submitAndRelease is submitProposal, and deletes c.pendingPath once the referee has decided on the change in it.
func (c *adminInvocation) submitAndRelease(ctx context.Context, proposal *administration.Proposal) error {
	err := c.submitProposal(ctx, proposal)
	// checkPendingChange reports an unreadable file.
	if retained, readErr := c.readProposal(c.pendingPath); readErr == nil && !isUndecided(err) &&
		bytes.Equal(retained.Changes[0].Encode(), proposal.Changes[0].Encode()) {
		if removeErr := os.Remove(c.pendingPath); !errors.Is(removeErr, fs.ErrNotExist) { // Processes share the file.
			return errors.Join(err, removeErr)
		}
	}
	return err
}

func isUndecided(submitErr error) bool {
	return submitErr != nil && !errors.Is(submitErr, client.ErrConflict)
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
	if err = c.submitAndRelease(ctx, proposal); isUndecided(err) {
		return fmt.Errorf("%w; repeating the command resubmits the signed change in %s", err, c.pendingPath)
	} else if errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("%w; if a disaster recovery has lost a change that this profile knows, first run "+
			"`keyforge key reconcile --accept-loss`", err)
	}
	return err
}

// getAuthorityChange returns nil for any other proposal.
func getAuthorityChange(proposal *administration.Proposal) (change *record.ChangeAuthority) {
	if signed := proposal.Changes[0].GetSignedAction(); signed != nil {
		change, _ = signed.Action.(*record.ChangeAuthority)
	}
	return change
}
