package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/pool/coordinator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newCoordinatorCommand() *cobra.Command {
	return newCommandGroup("coordinator", "Relay the messages of signatures",
		NewRunCommand("coordinator", config.LoadCoordinator, coordinator.Run), newNodeKeyCommand(false))
}

func newOperatorCommand() *cobra.Command {
	return newCommandGroup("operator", "Set up, run and inspect an operator",
		newOperatorInitCommand(),
		NewRunCommand("operator", config.LoadOperator, operator.Run),
		newOperatorStatusCommand(),
		newOperatorRotateCommand(),
		newOperatorReplayCommand(),
		newOperatorResetCommand(),
		newOperatorBackupCommand(),
		newOperatorRestoreCommand(),
	)
}

// controlInvocation is one run of a command that calls the local operator daemon.
type controlInvocation struct {
	client         *control.Client
	arguments      []string
	json           bool
	stdout, stderr io.Writer
}

// newControlCommand completes cmd with the flags that find the daemon, and makes it call run within --timeout.
func newControlCommand(cmd *cobra.Command, run func(context.Context, *controlInvocation) error) *cobra.Command {
	path := cmd.Flags().String("config", "", "the operator's configuration `FILE` (required)")
	useJSON := cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "fail after this long without a result")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *path == "" {
			return command.NewUsageError("--config is required")
		}
		settings, err := config.LoadOperator(*path, nil)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		switch err := run(ctx, &controlInvocation{control.NewClient(settings.DataDirectory), arguments, *useJSON,
			cmd.OutOrStdout(), cmd.ErrOrStderr()}); {
		case errors.Is(err, control.ErrNotFound):
			return command.WithExitStatus(command.ExitNotFound, err)
		case errors.Is(err, control.ErrUnavailable):
			return command.WithExitStatus(command.ExitUnavailable, err)
		case errors.Is(err, context.DeadlineExceeded):
			return command.WithExitStatus(command.ExitUnavailable,
				fmt.Errorf(`no result within --timeout %s; "keyforge operator status" shows what the daemon waits for`, *timeout))
		default:
			return err
		}
	}
	return cmd
}

func newShareCommand() *cobra.Command {
	return newCommandGroup("share", "Export and combine shares",
		newShareExportCommand(), newShareRecoverCommand(), newShareCombineCommand())
}

// grantSeparator separates the grants of a tenant that does not know which of its chains a lost key pins.
const grantSeparator = ","

func newShareExportCommand() *cobra.Command {
	var grantText string
	cmd := newControlCommand(&cobra.Command{
		Use:   "export PUBLIC_KEY --config FILE",
		Short: "Print this operator's secret share of a key",
		Long: `Print this operator's secret share of a key, with its index. The operator daemon must be running.

The share is that of the key's current generation. If the referee does not confirm that,
it is the stored one, and is marked as unconfirmed.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *controlInvocation) error {
		publicKey, err := control.ParsePublicKey(call.arguments[0])
		if err != nil {
			return command.WithExitStatus(command.ExitUsage, err)
		}
		if err := restrictOutputFile(call.stdout); err != nil {
			return err
		}
		if grantText == "" {
			return call.printShare(call.client.ExportShare(ctx, publicKey, nil))
		}
		var grants []*protocol.Grant
		for text := range strings.SplitSeq(grantText, grantSeparator) {
			grant, err := protocol.ParseGrant(text)
			if err != nil {
				return command.NewUsageError("--grant: %w", err)
			}
			grants = append(grants, grant)
		}
		var failures []error
		for _, grant := range grants {
			share, err := call.client.ExportShare(ctx, publicKey, grant)
			if err == nil {
				return call.printShare(share, nil)
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
	cmd.Flags().StringVar(&grantText, "grant", "",
		"the tenant's authorization in `HEX`, with which a pinned key needs no referee; commas separate alternatives")
	return cmd
}

// printShare prints share, or returns err.
func (c *controlInvocation) printShare(share *control.Share, err error) error {
	if err != nil {
		return err
	}
	if share.Unconfirmed {
		fmt.Fprintf(c.stderr,
			"warning: the share is unconfirmed: the referee does not answer, or its ledger lacks generation %d\n",
			share.Generation)
	}
	if c.json {
		return printJSONLine(c.stdout, share)
	}
	if count := len(share.OtherGenerations); count > 0 {
		fmt.Fprintf(c.stderr, "note: --json also prints %s that the ledger lacks\n",
			protocol.FormatCount(count, "other share", "other shares"))
	}
	_, err = fmt.Fprintf(c.stdout, "curve       %s\ngeneration  %d\nindex       %d\nshare       %x\n", share.Curve,
		share.Generation, share.Index, []byte(share.Share))
	return err
}

func newOperatorStatusCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use: "status --config FILE", Short: "Show a running operator's connectivity and share health", Args: cobra.NoArgs,
	}, func(ctx context.Context, call *controlInvocation) error {
		return call.printStatus(call.client.GetStatus(ctx))
	})
}

func newOperatorRotateCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "rotate --config FILE",
		Short: "Register a new epoch secret",
		Long: `Create a new epoch secret and wait until the referee has registered it. Back up the key file afterwards.

The referee then reshares the keys of earlier epochs.
The daemon erases each earlier secret once a referee backup covers those reshares.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, call *controlInvocation) error {
		return call.printStatus(call.client.RotateEpoch(ctx))
	})
}

func newOperatorReplayCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use: "replay --config FILE", Short: "Derive all shares from the ledger again, keeping the stored ones meanwhile",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, call *controlInvocation) error {
		return call.printReplayStart(call.client.ReplayOutcomes(ctx))
	})
}

func newOperatorResetCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use: "reset --config FILE", Short: "Follow a ledger that has lost entries which this operator has seen",
		Long: `Make a halted operator follow the ledger of "keyforge referee recover --accept-loss".
The daemon must be running.

Run it only after the administrators have confirmed the loss to you. The operator replaces its pinned checkpoint,
and derives all shares again. Shares that the ledger lacks stay in the data directory, and can still be exported.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, call *controlInvocation) error {
		return call.printReplayStart(call.client.ResetCheckpoint(ctx))
	})
}

// printReplayStart reports that a replay has started, or returns err.
func (c *controlInvocation) printReplayStart(status *control.Status, err error) error {
	if err != nil || c.json {
		return c.printStatus(status, err)
	}
	_, err = fmt.Fprintf(c.stdout, "%s: the replay has started; follow it with `keyforge operator status`\n", status.Name)
	return err
}

// printStatus prints status, or returns err.
func (c *controlInvocation) printStatus(status *control.Status, err error) error {
	if err != nil {
		return err
	}
	if c.json {
		return printJSONLine(c.stdout, status)
	}
	_, err = io.WriteString(c.stdout, formatOperatorStatus(status))
	return err
}

func formatOperatorStatus(status *control.Status) string {
	readiness, progress := "yes", "caught up"
	if !status.Ready {
		readiness = "no: " + status.Reason
	}
	if !status.CaughtUp {
		progress = "not caught up"
	}
	text := fmt.Sprintf(`operator      %s
signing key   %s
membership    %s
ready         %s
leader        %s
referees      %s
coordinators  %s
protocol      version %d
epoch         %d (key file holds %v)
ledger index  %d, %s
shares        %d stored, %d recovering, %d lost
sessions      %d open
evidence      %d pending
witness       %s
`, status.Name, status.SigningKey, status.Membership, readiness, cmp.Or(status.Leader, "none"),
		formatLinks(status.Referees), formatLinks(status.Coordinators), status.MaxProtocolVersion,
		status.CurrentEpoch, status.StoredEpochs, status.LedgerIndex, progress,
		status.ShareCount, status.RecoveringShareCount, status.LostShareCount, status.OpenSessionCount,
		status.PendingEvidenceCount, formatWitnessStore(&status.Witness))
	if status.HasUnrecordedShares {
		text += "warning: keep the data directory: it holds shares of keys or reshares that a recovery has lost, which the " +
			"key file and the ledger cannot reproduce\n"
	}
	for _, warning := range status.Warnings {
		text += "warning: " + warning + "\n"
	}
	return text
}

func formatWitnessStore(store *control.WitnessStatus) string {
	coverage := "no coverage yet"
	if first := store.FirstPosition; first != nil {
		coverage = fmt.Sprintf("covers from index %d of term %d", first.Index, first.Term)
	}
	return fmt.Sprintf("%.1f MiB, head %d in term %d, %s", float64(store.SizeBytes)/(1<<20), store.HeadSize, store.Term,
		coverage)
}

func formatLinks(links []control.Link) string {
	var problems []string
	for _, link := range links {
		if !link.Connected {
			problems = append(problems, fmt.Sprintf("\n              %s: %s", link.Name, cmp.Or(link.Error, "not connected")))
		}
	}
	return fmt.Sprintf("%d of %d connected%s", len(links)-len(problems), len(links), strings.Join(problems, ""))
}
