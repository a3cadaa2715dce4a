package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/administration"
	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

func newAdminCommand() *cobra.Command {
	cmd := newCommandGroup("admin", "Change the pool, tenants, addresses and protocol version",
		newAdmitCommand(), newRetireCommand(), newAddTenantCommand(), newRevokeTenantCommand(),
		newSetAddressCommand(), newSetProtocolVersionCommand(),
		newShowProposalCommand(), newApproveProposalCommand(), newSubmitProposalCommand(),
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
	}, func(_ context.Context, call *adminInvocation) (changes []*administration.Change, err error) {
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
	return newChangeCommand(cmd, func(ctx context.Context, call *adminInvocation) ([]*administration.Change, error) {
		if *validity <= 0 {
			return nil, command.NewUsageError("--valid-for is %s, expected a positive duration", *validity)
		}
		actions, err := build(ctx, call)
		var changes []*administration.Change
		for _, action := range actions {
			signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(time.Now().Add(*validity))}
			rand.Read(signed.Nonce[:])
			changes = append(changes, administration.NewAction(signed))
		}
		return changes, err
	})
}

func validateNameArgument(field, name string) error {
	return command.WithExitStatus(command.ExitUsage, protocol.ValidateName(field, name))
}

func newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retire OPERATOR...", Short: "Remove operators from the pool, without a verdict", Args: cobra.MinimumNArgs(1),
		Long: `Stop drawing the operators. Each stays "retiring", and must keep running, until the referee has
reshared every key that would lose its margin without it. It is then "retired".`,
	}
	isImmediate := cmd.Flags().Bool("immediate", false,
		"retire at once, whatever that does to keys and pool: for a stolen or lost key file")
	return newActionCommand(cmd, func(names []string) (actions []record.Action, err error) {
		for _, name := range names {
			if err := validateNameArgument("OPERATOR", name); err != nil {
				return nil, err
			}
			actions = append(actions, &record.Retire{Operator: name, Immediate: *isImmediate})
		}
		return actions, nil
	})
}

func newAddTenantCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use:   "add-tenant NAME CERTIFICATE",
		Short: `Give a certificate from "keyforge credentials create" access to the vaults of NAME`, Args: cobra.ExactArgs(2),
	}, func(arguments []string) ([]record.Action, error) {
		if err := validateNameArgument("NAME", arguments[0]); err != nil {
			return nil, err
		}
		key, err := identity.ReadCertificateKey(arguments[1])
		return []record.Action{&record.AddTenant{Party: protocol.Party{Name: arguments[0], Key: key}}}, err
	})
}

func newSetAddressCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set-address NODE HOST:PORT",
		Short: "Tell all nodes the new link address of a referee replica or coordinator", Args: cobra.ExactArgs(2)}
	apiAddress := cmd.Flags().String("api-address", "", "`HOST:PORT` of the client API; required for a referee replica")
	return newActionCommand(cmd, func(arguments []string) ([]record.Action, error) {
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
		return []record.Action{&record.SetAddress{Node: arguments[0], Address: arguments[1], APIAddress: *apiAddress}},
			validateNameArgument("NODE", arguments[0])
	})
}

func newSetProtocolVersionCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "set-protocol-version VERSION", Short: "Select the protocol version of new sessions", Args: cobra.ExactArgs(1),
	}, func(arguments []string) ([]record.Action, error) {
		version, err := strconv.ParseUint(arguments[0], 10, 8)
		if err != nil || version == 0 {
			return nil, command.NewUsageError("VERSION is %q, expected 1 to 255", arguments[0])
		}
		return []record.Action{&record.SetProtocolVersion{Version: protocol.Version(version)}}, nil
	})
}
