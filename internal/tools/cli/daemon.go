package cli

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/upgrade"
)

// daemonConfig is a pointer to the configuration of one role.
type daemonConfig[T any] interface {
	*T
	GetNode() *config.Node
	GetMaxProcs() int
	CheckDataDirectory(configPath string) error
}

// NewRunCommand returns the "run" command of a role, which serves until SIGINT or SIGTERM.
func NewRunCommand[T any, P daemonConfig[T]](
	role string,
	load func(path string, flags config.Flags) (P, error),
	run func(context.Context, P, *telemetry.Telemetry) error,
) *cobra.Command {
	var path string
	overrides := config.NewFlags[T]()
	cmd := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Run the " + role + " until SIGINT or SIGTERM",
		Long: "Run the " + role + ` until SIGINT or SIGTERM.

Each flag except --config overrides a key of the file and has an environment variable:
--log-level overrides KEYFORGE_LOG_LEVEL, which overrides log.level.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if path == "" {
				return command.NewUsageError("--config is required")
			}
			settings, err := load(path, overrides)
			if err != nil {
				return err
			}
			if err := settings.CheckDataDirectory(path); err != nil {
				return err
			}
			node := settings.GetNode()
			if count := settings.GetMaxProcs(); count > 0 {
				runtime.GOMAXPROCS(count)
			}
			if !node.Telemetry.Pprof && node.Telemetry.ProfileDirectory == "" {
				disableHeapProfile()
			}
			return upgrade.RunNode(cmd.Context(), settings, cmd.ErrOrStderr(), func(ctx context.Context) error {
				for {
					observability, err := telemetry.Start(node, cmd.ErrOrStderr())
					if err != nil {
						return err
					}
					err = ignoreInterrupt(ctx, run(ctx, settings, observability))
					if closeErr := observability.Close(); closeErr != nil || !errors.Is(err, replication.ErrOutdatedBoot) {
						return errors.Join(err, closeErr)
					}
					observability.Logger.Warn("restarting the replica", "cause", err)
				}
			})
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "configuration file (required)")
	for _, override := range overrides {
		if flag := cmd.Flags().VarPF(override, override.Name, "", override.Usage); override.IsBoolean {
			flag.NoOptDefVal = "true"
		}
		command.AllowEmptyValue(cmd, override.Name) // It clears the file's setting.
	}
	return cmd
}

// disableHeapProfile ends the sampling of allocations, which takes 1% of a busy operator's processor time.
var disableHeapProfile = sync.OnceFunc(func() { runtime.MemProfileRate = 0 })
