package cli

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// approverFlags holds the flags of `spending-key enroll` that replace the tenant's approvers.
type approverFlags struct {
	cmd                  *cobra.Command
	paths, requiredPaths []string
	quorum               uint32
	removesApprovers     bool
}

var approverFlagNames = []string{"approver", "quorum", "required-approver"}

func (f *approverFlags) addFlags(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().StringArrayVar(&f.paths, "approver", nil, "`FILE` with an approver's public key; repeatable")
	cmd.Flags().Uint32Var(&f.quorum, "quorum", 0, "the `NUMBER` of --approver keys that must approve each signature")
	cmd.Flags().StringArrayVar(&f.requiredPaths, "required-approver", nil,
		"`FILE` with a public key that must approve each signature, besides the quorum; repeatable")
	cmd.Flags().BoolVar(&f.removesApprovers, "no-approvers", false, "remove all approvers")
	cmd.MarkFlagsRequiredTogether("approver", "quorum")
	for _, name := range approverFlagNames {
		cmd.MarkFlagsMutuallyExclusive(name, "no-approvers")
	}
}

func (f *approverFlags) isSet() bool {
	return f.removesApprovers || slices.ContainsFunc(approverFlagNames, f.cmd.Flags().Changed)
}

func (f *approverFlags) readPublicKeys(paths ...string) (keys []crypto.PublicKey, _ error) {
	for _, path := range paths {
		_, key, err := newKeyReader(f.cmd).ReadKeyOrPublicKey(path)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func (f *approverFlags) readPolicy() (policy client.ApprovalPolicy, err error) {
	policy.Quorum = f.quorum
	if policy.Approvers, err = f.readPublicKeys(f.paths...); err == nil {
		policy.RequiredApprovers, err = f.readPublicKeys(f.requiredPaths...)
	}
	return policy, err
}

// enrollApprovers is enrollSpendingKey with approvers. It needs only the public key in path.
func (c *clientInvocation) enrollApprovers(
	ctx context.Context, path string, keys tenantKeys, flags *approverFlags, abandonLostChain bool,
) (*client.SpendingKeyStatus, error) {
	policy, err := flags.readPolicy()
	if err != nil {
		return nil, err
	}
	_, spendingKey, err := c.keyReader.ReadKeyOrPublicKey(path)
	if err != nil {
		return nil, err
	}
	if keys.recovery == nil {
		return nil, command.NewUsageError("only the recovery key names approvers; pass it in --recovery-key, or create " +
			"one with `keyforge spending-key create recovery.pem` if the tenant has none")
	}
	previous, err := c.readStatusOrOutage(ctx, keys)
	isOutage := errors.Is(err, errReadOutage)
	switch {
	case err == nil && previous.GetRecoveryKey() == "", isOutage && c.client.GetTrustedChain() == nil:
		err = c.checkChainLocation() // This may be the first enrollment.
	case isOutage, errors.Is(err, client.ErrLedgerDiverged): // A leak cannot wait for the witnesses or `key reconcile`.
		err = nil
	}
	if err != nil {
		return nil, err
	}
	status, err := c.client.EnrollApproversWithOptions(ctx, spendingKey, policy, keys.recovery,
		client.ApproverOptions{AbandonLostChain: abandonLostChain})
	if replacedKey := previous.GetActiveKey(); status != nil && replacedKey != "" &&
		replacedKey != status.GetActiveKey() && !flags.removesApprovers {
		fmt.Fprintf(c.stderr, "Destroy every copy of the replaced spending key, %s. Three replicas could hide its "+
			"replacement from operators that join later.\n", replacedKey)
	}
	return status, err
}

func formatApprovalPolicy(policy *keyforgev1.ApprovalPolicy) (text string) {
	if count := len(policy.GetApprovers()); count > 0 {
		text = fmt.Sprintf("quorum   %d of %d approvers\n", policy.GetQuorum(), count)
	}
	for _, key := range policy.GetApprovers() {
		text += fmt.Sprintf("approver %s\n", key)
	}
	for _, key := range policy.GetRequiredApprovers() {
		text += fmt.Sprintf("required %s\n", key)
	}
	return text
}
