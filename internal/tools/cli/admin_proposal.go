package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// adminInvocation is one run of an administrator's command. Only submitProposal needs the network.
type adminInvocation struct {
	*clientInvocation
	genesis  *protocol.Genesis
	keyPaths []string
	// pendingPath holds the signed authority change whose submission has not finished.
	pendingPath string
	// writesProposal is set by --output.
	writesProposal bool
	// hasOverride is the value of overrideFlag.
	hasOverride bool
	// status is set while a change is built, if a replica responds.
	status *keyforgev1.GetStatusResponse
}

func newAdminInvocation(call *clientInvocation) (*adminInvocation, error) {
	path, err := call.getProfilePath()
	if err != nil {
		return nil, err
	}
	profile, err := config.LoadProfile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := config.LoadGenesis(profile.Genesis)
	return &adminInvocation{clientInvocation: call, genesis: genesis,
		pendingPath: cmp.Or(profile.CheckpointFile, path) + ".pending",
		keyPaths:    append([]string{profile.PrivateKey}, profile.AdministratorKeys...)}, err
}

func newAdminSubcommand(cmd *cobra.Command, run func(context.Context, *adminInvocation) error) *cobra.Command {
	return newClientCommand(cmd, sessionTimeout, func(ctx context.Context, client *clientInvocation) error {
		call, err := newAdminInvocation(client)
		if err != nil {
			return err
		}
		call.hasOverride, _ = cmd.Flags().GetBool(overrideFlag) // It is false for a command without the flag.
		return run(ctx, call)
	})
}

// changeBuilder returns the unsigned changes of a command.
type changeBuilder func(context.Context, *adminInvocation) ([]*administration.Change, error)

// newChangeCommand makes cmd sign the changes that build returns, and submit them or write them to --output.
// findRepeated is nil if the ledger detects a repetition.
func newChangeCommand(cmd *cobra.Command, findRepeated authorityFinder, build changeBuilder) *cobra.Command {
	outputPath := cmd.Flags().String("output", "",
		"write a proposal to the new `FILE` for other administrators to approve, and submit nothing")
	return newAdminSubcommand(cmd, func(ctx context.Context, call *adminInvocation) error {
		status, err := call.probeReplicas(ctx)
		if err != nil {
			return err
		}
		call.status, call.writesProposal = status, *outputPath != ""
		return call.runUnlessRepeated(ctx, findRepeated, func() error { return call.signChanges(ctx, build, *outputPath) })
	})
}

func (c *adminInvocation) signChanges(ctx context.Context, build changeBuilder, outputPath string) error {
	changes, err := build(ctx, c)
	if pending, isRepetition := errors.AsType[*pendingChangeError](err); isRepetition && !c.writesProposal {
		if isFulfilled, err := c.finishPendingChange(ctx, pending.proposal); isFulfilled || err != nil {
			return err
		}
		changes, err = build(ctx, c)
	}
	if err != nil {
		return err
	}
	proposal := administration.NewProposal(c.getAuthority(), changes)
	if c.writesProposal {
		if err := c.checkTargets(ctx, changes); err != nil {
			return command.WithExitStatus(command.ExitUsage, err)
		}
		return c.approveAndWrite(proposal, func(content []byte) error {
			return fileio.CreateFile(outputPath, content, 0o644)
		})
	}
	if err := c.approveProposal(proposal); err != nil {
		return err
	}
	if proposal.CountMissingSignatures() > 0 {
		return command.NewUsageError(
			`the profile holds %d of the %d administrator keys that a change needs: pass `+
				`--output FILE and collect the others with "keyforge admin approve"`,
			len(proposal.ListSigners()), proposal.GetQuorum())
	}
	return c.submitAndRetain(ctx, proposal)
}

// getCurrentStatus returns the leader's status, which follows a read barrier.
func (c *adminInvocation) getCurrentStatus(ctx context.Context) (*keyforgev1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, min(c.timeout, readTimeout))
	defer cancel()
	status, err := c.client.GetStatus(ctx)
	if err == nil && status.GetReplica() != status.GetLeader() {
		return nil, fmt.Errorf("no leader responded, and the ledger of %s may be stale", status.GetReplica())
	}
	return status, err
}

// checkTargets refuses unknown nodes and operators before other administrators sign.
func (c *adminInvocation) checkTargets(ctx context.Context, changes []*administration.Change) error {
	var operatorNames []string
	for _, change := range changes {
		if signed := change.GetSignedAction(); signed != nil {
			switch action := signed.Action.(type) {
			case *record.SetAddress:
				return state.ValidateAddress(action, c.genesis)
			case *record.MoveNode:
				return state.ValidateAddress(&action.SetAddress, c.genesis)
			}
			for _, retirement := range record.ListRetirements(signed.Action) {
				operatorNames = append(operatorNames, retirement.Operator)
			}
		}
	}
	if len(operatorNames) == 0 {
		return nil
	}
	status, err := c.getCurrentStatus(ctx)
	if err != nil {
		// The signing key may be kept offline.
		_, err = fmt.Fprintln(c.stderr, "warning: cannot check the operator names:", err)
		return err
	}
	for _, name := range operatorNames {
		if !slices.ContainsFunc(status.GetOperators(), func(operator *keyforgev1.OperatorStatus) bool {
			return operator.GetName() == name
		}) {
			return fmt.Errorf("no operator is named %q", name)
		}
	}
	return nil
}

// newProposalCommand makes cmd read the proposal that its argument names.
func newProposalCommand(
	name, description string, run func(context.Context, *adminInvocation, *administration.Proposal) error,
) *cobra.Command {
	return newAdminSubcommand(&cobra.Command{Use: name + " PROPOSAL", Short: description, Args: cobra.ExactArgs(1)},
		func(ctx context.Context, call *adminInvocation) error {
			proposal, err := call.readProposal(call.arguments[0])
			if err != nil {
				return err
			}
			return run(ctx, call, proposal)
		})
}

func (c *adminInvocation) readProposal(path string) (*administration.Proposal, error) {
	content, err := fileio.ReadFile(path, administration.MaxFileSize)
	if err != nil {
		return nil, err
	}
	proposal, err := administration.ParseProposal(c.genesis, content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return proposal, nil
}

func newShowProposalCommand() *cobra.Command {
	return newProposalCommand("show", "Verify a proposal and print what it does and who signed it; works offline",
		func(_ context.Context, call *adminInvocation, proposal *administration.Proposal) error {
			return call.printProposal(proposal)
		})
}

func newApproveProposalCommand() *cobra.Command {
	return newProposalCommand("approve", "Add the profile's signatures to a proposal file; works offline",
		func(ctx context.Context, call *adminInvocation, proposal *administration.Proposal) error {
			if getRecoveryInstruction(proposal) == "" { // Otherwise no replica serves, and the operators may know less.
				if _, err := call.probeReplicas(ctx); err != nil { // The responses carry the authority changes.
					return err
				}
				if proposal.IsStale(call.getAuthority()) {
					return errors.New("the administrators have changed since this proposal was written; write a new one")
				}
				if err := checkChangeNumber(proposal, call.getAuthority()); err != nil {
					return err
				}
			}
			return call.approveAndUpdate(ctx, proposal, call.arguments[0])
		})
}

func newSubmitProposalCommand() *cobra.Command {
	return newProposalCommand("submit", "Commit a proposal that a quorum has signed; repeating it is safe",
		func(ctx context.Context, call *adminInvocation, proposal *administration.Proposal) error {
			if missingCount := proposal.CountMissingSignatures(); missingCount > 0 {
				return fmt.Errorf(`%s lacks %d of %s: collect them with "keyforge admin approve"`, call.arguments[0],
					missingCount, protocol.FormatCount(proposal.GetQuorum(), "signature", "signatures"))
			}
			if instruction := getRecoveryInstruction(proposal); instruction != "" {
				return command.NewUsageError("%s authorizes a recovery: %s", call.arguments[0], instruction)
			}
			return call.submitAndRelease(ctx, proposal)
		})
}

// getRecoveryInstruction returns the next step of a proposal that no leader can commit, or "" for any other.
func getRecoveryInstruction(proposal *administration.Proposal) string {
	switch {
	case isProposalOf[*record.RecoverLedger](proposal):
		return `repeat the "keyforge referee recover" command that wrote this file`
	case isProposalOf[*record.Fence](proposal):
		return `pass this file to "keyforge referee restore --fence"`
	}
	return ""
}

func isProposalOf[A record.Action](proposal *administration.Proposal) bool {
	signed := proposal.Changes[0].GetSignedAction()
	if signed == nil {
		return false
	}
	_, isMatch := signed.Action.(A)
	return isMatch
}

func (c *adminInvocation) approveProposal(proposal *administration.Proposal) error {
	for _, path := range c.keyPaths {
		key, err := c.keyReader.OpenIdentityKey(path)
		if err != nil {
			return err
		}
		if err := proposal.Approve(key); err != nil {
			return fmt.Errorf("%s: %w", fileio.DescribeKeyPath(path), err)
		}
	}
	return nil
}

func (c *adminInvocation) approveAndWrite(proposal *administration.Proposal, write func([]byte) error) error {
	if err := c.approveProposal(proposal); err != nil {
		return err
	}
	content, err := proposal.Encode()
	if err == nil {
		err = write(content)
	}
	if err != nil {
		return err
	}
	return c.printProposal(proposal)
}

// approveAndUpdate is approveAndWrite for the file at path, which others may have signed since it was read.
func (c *adminInvocation) approveAndUpdate(ctx context.Context, proposal *administration.Proposal, path string) error {
	if err := c.approveProposal(proposal); err != nil {
		return err
	}
	if err := fileio.UpdateFile(ctx, path, administration.MaxFileSize, func(content []byte) ([]byte, error) {
		current, err := administration.ParseProposal(c.genesis, content)
		if err == nil {
			err = proposal.AddApprovals(current)
		}
		if err != nil {
			return nil, fmt.Errorf("%s has changed since it was read; nothing was saved: %w", path, err)
		}
		return proposal.Encode()
	}); err != nil {
		return err
	}
	return c.printProposal(proposal)
}

func (c *adminInvocation) printProposal(proposal *administration.Proposal) error {
	var descriptions []string
	isFence := isProposalOf[*record.Fence](proposal)
	for _, change := range proposal.Changes {
		description := change.Describe()
		if signed := change.GetSignedAction(); signed != nil && signed.CanExpire() && !isFence {
			description += fmt.Sprintf(" (signatures expire at %s)", signed.Expiry)
		}
		descriptions = append(descriptions, description)
	}
	signers, missingCount := proposal.ListSigners(), proposal.CountMissingSignatures()
	if c.json {
		return printJSONLine(c.stdout, map[string]any{"changes": descriptions, "signers": signers,
			"missing_signature_count": missingCount})
	}
	nextStep := `Next: "keyforge admin submit".`
	if missingCount > 0 {
		nextStep = fmt.Sprintf(`Next: "keyforge admin approve", by %d more.`, missingCount)
	} else if instruction := getRecoveryInstruction(proposal); instruction != "" {
		nextStep = "Next: " + instruction + "."
	}
	heading := "Once submitted, the ledger of cluster %s records that the administrators"
	if isFence {
		heading = "Once a restore uses this file, the administrators of cluster %s have"
	}
	_, err := fmt.Fprintf(c.stdout, heading+"\n  %s\nSigned by: %s. %s\n",
		proposal.ClusterID, strings.Join(descriptions, "\n  "), cmp.Or(strings.Join(signers, ", "), "nobody"), nextStep)
	return err
}

// checkChangeNumber refuses an authority change whose number is that of another in authority. A replica that has
// missed that one could adopt it.
func checkChangeNumber(proposal *administration.Proposal, authority *protocol.Authority) error {
	change := getAuthorityChange(proposal)
	if change == nil {
		return nil
	}
	known := authority.FindByNumber(change.Number)
	if known == nil || known.Change == nil ||
		bytes.Equal(wire.Encode(known.Change), wire.Encode(&change.AuthorityChange)) {
		return nil
	}
	return fmt.Errorf("%w: another authority change has number %d; sign a new one, or first run `keyforge key reconcile "+
		"--accept-loss` if a disaster recovery has lost the other", client.ErrConflict, change.Number)
}

// submitProposal commits the changes in order, and stops at the first uncommitted one. The timeout applies to each.
func (c *adminInvocation) submitProposal(ctx context.Context, proposal *administration.Proposal) error {
	if err := checkChangeNumber(proposal, c.getAuthority()); err != nil {
		return err
	}
	submit := c.client.SubmitAdminAction
	if c.hasOverride {
		submit = c.client.SubmitAdminActionWithOverride
	}
	submitChange := func(change *administration.Change) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		return submit(ctx, change.Encode())
	}
	var retentionErr error
	for sliceIndex, change := range proposal.Changes {
		index, err := submitChange(change)
		if errors.Is(err, client.ErrUnavailable) && c.resubmitLostChanges(ctx, proposal) {
			index, err = submitChange(change)
		}
		switch {
		case err != nil:
			err = fmt.Errorf("change %d of %d: %w", sliceIndex+1, len(proposal.Changes), err)
			if errors.Is(err, client.ErrIncomplete) { // An unreachable pool must not hold back later revocations.
				retentionErr, err = errors.Join(retentionErr, err), nil
			}
		case c.json:
			err = printJSONLine(c.stdout, map[string]any{"change": change.Describe(), "ledger_index": index})
		case index == 0:
			_, err = fmt.Fprintf(c.stdout, "already in effect: %s\n", change.Describe())
		default:
			_, err = fmt.Fprintf(c.stdout, "ledger index %d: %s\n", index, change.Describe())
		}
		if err != nil {
			return errors.Join(retentionErr, err)
		}
	}
	return retentionErr
}
