package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/testbed"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newLoadCommand() *cobra.Command {
	var flags outputFlags
	var profiles, telemetryAddresses []string
	var warmup time.Duration
	cmd := &cobra.Command{
		Use:   "load SCENARIO --profile FILE... --report FILE",
		Short: "Send a scenario's load to a running cluster, and check what clients saw",
		Long: `Sends the phases of SCENARIO to a cluster that is already running, then checks the history, every
key, the ledger and the evidence. Each profile is one tenant; the first is the busiest and needs
administrator rights. Start adversaries with "up", inject faults from outside, and run
"audit-shares" on each machine afterwards.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(cmd)
			if err != nil {
				return err
			}
			parsed, err := readRemoteScenario(arguments[0])
			switch {
			case err != nil:
				return err
			case len(profiles) == 0:
				return command.NewUsageError("--profile FILE is required")
			case warmup < 0 || warmup >= parsed.Phases[0].Duration.ToDuration():
				return command.NewUsageError("--warmup is %v, expected less than the first phase's %v s", warmup,
					parsed.Phases[0].Duration)
			}
			options.Warmup, options.RefereeTelemetryAddresses = warmup, telemetryAddresses
			if len(parsed.Adversaries) > 0 {
				options.Logger.Warn(`the adversaries act only on machines that run "keyforge-testbed up"`)
			}
			result, err := testbed.RunRemote(cmd.Context(), parsed, profiles, options)
			if err != nil {
				return err
			}
			return flags.publishReport(cmd, result)
		},
	}
	flags.registerFlags(cmd)
	cmd.Flags().StringArrayVar(&profiles, "profile", nil, "client profile `FILE` of one tenant (repeatable)")
	cmd.Flags().StringSliceVar(&telemetryAddresses, "referee-telemetry", nil,
		"report the CPU time of the replica whose telemetry is at each `HOST:PORT`")
	cmd.Flags().DurationVar(&warmup, "warmup", 0, "measure as \"bench\" does, after this much of the first phase")
	return cmd
}

func newAuditSharesCommand() *cobra.Command {
	var profiles []string
	var timeout time.Duration
	var keysPath string
	cmd := &cobra.Command{
		Use:   "audit-shares (--profile FILE... | --keys FILE) OPERATOR_CONFIG...",
		Short: "Check that the operators on this machine hold a valid share of each of their keys",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, configPaths []string) error {
			if (len(profiles) == 0) == (keysPath == "") {
				return command.NewUsageError("expected either --profile FILE or --keys FILE")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			shareAudit := audit.ShareAudit{Operators: make(map[string]audit.ShareSource),
				StallTimeout: testbed.ShareStallTimeout}
			for _, path := range configPaths {
				var settings config.Operator
				if err := config.DecodeFile(path, &settings); err != nil {
					return fmt.Errorf("expected the configuration of an %s: %w", cluster.RoleOperator, err)
				}
				shareAudit.Operators[settings.Name] = control.NewClient(settings.DataDirectory)
			}
			var err error
			if keysPath != "" {
				shareAudit.Keys, err = readKeyList(keysPath)
			} else {
				shareAudit.Keys, err = listKeysOfProfiles(ctx, profiles)
			}
			if err != nil {
				return err
			}
			result, err := shareAudit.Run(ctx)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "keys=%d operators=%d shares_verified=%d violations=%d\n",
				len(shareAudit.Keys), len(shareAudit.Operators), result.ValidShareCount, len(result.Violations))
			return reportViolations(cmd, result.Violations)
		},
	}
	cmd.Flags().StringArrayVar(&profiles, "profile", nil,
		"client profile `FILE` of a tenant whose keys to audit (repeatable)")
	cmd.Flags().StringVar(&keysPath, "keys", "", "audit the keys that export-keys wrote to `FILE`")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "time limit of the whole audit")
	return cmd
}

// listKeys skips the certificates, which "load" verifies once instead of once per machine.
func listKeys(ctx context.Context, profile string) (keys []*client.Key, err error) {
	settings, err := client.LoadProfile(profile)
	if err != nil {
		return nil, err
	}
	settings.SkipKeyVerification, settings.CheckpointFile = true, ""
	tenant, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	defer tenant.Close()
	for key, err := range tenant.ListKeys(ctx, "") {
		if err != nil {
			return nil, err
		}
		if key.State != client.StateClosed { // The holders erase the shares of a closed vault.
			keys = append(keys, key)
		}
	}
	return keys, nil
}
