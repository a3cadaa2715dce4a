package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// maxValidity limits --valid-for, because a signed proposal cannot be withdrawn.
const maxValidity = 90 * 24 * time.Hour

func newAdminCommand() *cobra.Command {
	cmd := newCommandGroup("admin", "Change the pool, tenants, keys, addresses and protocol version",
		newAdmitCommand(), newRetireCommand(), newAddTenantCommand(), newRevokeTenantCommand(),
		newSetAddressCommand(), newSetProtocolVersionCommand(), newRotatePoolCommand(),
		newAddAuditorCommand(), newRevokeAuditorCommand(), newAddArchivistCommand(), newRevokeArchivistCommand(),
		newChangeAdministratorsCommand(), newReplaceNodeKeyCommand(), newReplaceVRFKeyCommand(),
		newExemptKeysCommand(), newResumeTenantCommand(), newShowProposalCommand(), newApproveProposalCommand(),
		addOverrideFlag(newSubmitProposalCommand()), newAppendChangeCommand(),
	)
	cmd.Long = `Each change needs the signatures of a quorum of administrators.

If the profile holds a quorum of keys, a command commits its change at once. Otherwise pass
--output FILE, let other administrators run "admin approve FILE", and run "admin submit FILE".`
	return cmd
}

func newAdmitCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use: "admit JOIN_REQUEST...", Short: `Admit operators, by the files that "keyforge operator init" wrote`,
		Args: cobra.MinimumNArgs(1),
	}, nil, func(_ context.Context, call *adminInvocation) (changes []*administration.Change, err error) {
		for _, path := range call.arguments {
			if _, err := identity.ReadKeyFile(path); err == nil {
				return nil,
					fmt.Errorf(
						"%s is a secret key file, expected NAME.join.json; its operator has disclosed it and must generate a new one",
						path)
			}
			request, err := cluster.ReadJoinRequest(path)
			if err != nil {
				return nil, err
			}
			changes = append(changes, administration.NewAdmission(*request))
		}
		return changes, nil
	})
}

// newActionCommand is newChangeCommand for changes whose signatures expire.
func newActionCommand(cmd *cobra.Command, build func(arguments []string) ([]record.Action, error)) *cobra.Command {
	return newQueryingActionCommand(cmd, func(_ context.Context, call *adminInvocation) ([]record.Action, error) {
		return build(call.arguments)
	})
}

// newQueryingActionCommand is newActionCommand for actions that depend on the cluster's state.
func newQueryingActionCommand(
	cmd *cobra.Command, build func(context.Context, *adminInvocation) ([]record.Action, error),
) *cobra.Command {
	validity := cmd.Flags().Duration("valid-for", 7*24*time.Hour, "time within which the change must be submitted")
	return newChangeCommand(cmd, nil, func(ctx context.Context, call *adminInvocation) ([]*administration.Change, error) {
		if *validity <= 0 || *validity > maxValidity {
			return nil, command.NewUsageError("--valid-for is %s, expected a positive duration of at most %s", *validity,
				maxValidity)
		}
		actions, err := build(ctx, call)
		authority := call.getAuthority()
		var changes []*administration.Change
		for _, action := range actions {
			change := newActionChange(action, *validity)
			change.GetSignedAction().BindToAuthority(authority)
			changes = append(changes, change)
		}
		return changes, err
	})
}

func newActionChange(action record.Action, validity time.Duration) *administration.Change {
	signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(time.Now().Add(validity))}
	rand.Read(signed.Nonce[:])
	return administration.NewAction(signed)
}

func readParty(name, certificatePath string) (protocol.Party, error) {
	if err := validateNameArgument("NAME", name); err != nil {
		return protocol.Party{}, err
	}
	key, err := identity.ReadCertificateKey(certificatePath)
	return protocol.Party{Name: name, Key: key}, err
}

func validateNameArgument(field, name string) error {
	return command.WithExitStatus(command.ExitUsage, protocol.ValidateName(field, name))
}

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retire OPERATOR...", Short: "Remove operators from the pool, without a verdict", Args: cobra.MinimumNArgs(1),
		Long: `Stop drawing the operators. Each stays "retiring", and must keep running, until the referee has
reshared all of its keys. It is then "retired". Name several at once: one reshare replaces them all.`,
	}
	isImmediate := cmd.Flags().Bool("immediate", false,
		"retire at once, whatever that does to keys and pool: for a stolen or lost key file")
	return newActionCommand(cmd, func(names []string) (actions []record.Action, err error) {
		for _, name := range names {
			if err := validateNameArgument("OPERATOR", name); err != nil {
				return nil, err
			}
		}
		for joint := range slices.Chunk(names, record.MaxRetiredOperatorCount) {
			actions = append(actions, record.NewRetirement(joint, *isImmediate))
		}
		return actions, nil
	})
}

func newAddTenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-tenant NAME CERTIFICATE",
		Short: `Give a certificate from "keyforge credentials create" access to the vaults of NAME`, Args: cobra.ExactArgs(2),
	}
	isRotation := cmd.Flags().Bool("rotate", false, "add a second certificate; the first works until it is revoked")
	return newActionCommand(cmd, func(arguments []string) ([]record.Action, error) {
		party, err := readParty(arguments[0], arguments[1])
		if *isRotation && err == nil {
			cmd.PrintErrln("note: this suspends the tenant's signing, unless it has a recovery key or has run " +
				"`keyforge spending-key approve-certificate` for the new certificate")
			return []record.Action{&record.AddTenantKey{Party: party}}, nil
		}
		return []record.Action{&record.AddTenant{Party: party}}, err
	})
}

func newSetAddressCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set-address NODE HOST:PORT",
		Short: "Tell all nodes the new link address of a referee replica or coordinator", Args: cobra.ExactArgs(2)}
	apiAddress := cmd.Flags().String("api-address", "", "`HOST:PORT` of the client API; required for a referee replica")
	return newQueryingActionCommand(cmd, func(_ context.Context, call *adminInvocation) ([]record.Action, error) {
		arguments := call.arguments
		if size := max(len(arguments[1]), len(*apiAddress)); size > record.MaxAddressSize {
			return nil, command.NewUsageError("an address has %d bytes, expected at most %d", size, record.MaxAddressSize)
		}
		err := config.ValidateAddress("the address", arguments[1])
		if err == nil && *apiAddress != "" {
			err = config.ValidateAddress("--api-address", *apiAddress)
		}
		if err != nil {
			return nil, command.WithExitStatus(command.ExitUsage, err)
		}
		action := &record.MoveNode{ProposalTime: record.NewTimestamp(time.Now()),
			SetAddress: record.SetAddress{Node: arguments[0], Address: arguments[1], APIAddress: *apiAddress}}
		return []record.Action{action}, validateNameArgument("NODE", arguments[0])
	})
}

func newSetProtocolVersionCommand() *cobra.Command {
	return newQueryingActionCommand(addOverrideFlag(&cobra.Command{
		Use: "set-protocol-version VERSION", Short: "Complete an upgrade, irreversibly", Args: cobra.ExactArgs(1),
		Long: `Select the protocol version of this release, after which the previous release no longer runs the cluster.

Sign it in advance with --output. The submission waits until the replicas run this release, a following archive
holds the whole ledger, and a coordinator, 95% of the operators and spare witnesses are connected.`,
	}), func(_ context.Context, call *adminInvocation) ([]record.Action, error) {
		// A faulty leader could halt every replica with the signatures of a version that no build has.
		if version := call.arguments[0]; version != strconv.Itoa(int(protocol.LatestVersion)) {
			return nil, command.NewUsageError("VERSION is %q, expected %d", version, protocol.LatestVersion)
		}
		actions := []record.Action{&record.SetProtocolVersion{Version: protocol.LatestVersion}}
		if authority := call.getAuthority(); !authority.IsGenesisSigned() {
			actions = append(actions, record.NewChangeAuthority(authority))
		}
		return actions, nil
	})
}

const overrideFlag = "force"

func addOverrideFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool(overrideFlag, false,
		"select the protocol version with only a following archive and a quorum of the witnesses")
	return cmd
}
