package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	profileVariable = "KEYFORGE_PROFILE"
	readTimeout     = 10 * time.Second
	sessionTimeout  = 30 * time.Second
	// ecdsaTimeout leaves a minute of an authorization's lifetime for a retry with its request ID. A key's first signature
	// on a slow cluster can need minutes.
	ecdsaTimeout = protocol.MaxAuthorizationLifetime/2 - time.Minute
	// keyCacheAnnotation marks a command that reads a key again after another one.
	keyCacheAnnotation = "caches-keys"
)

// clientFlags holds the flags that all client commands share.
type clientFlags struct {
	profile string
	json    bool
	timeout time.Duration
	// hasTimeoutFlag is set if timeout is not the command's default.
	hasTimeoutFlag bool
}

// getECDSATimeout returns the timeout of an ECDSA signature.
func (f *clientFlags) getECDSATimeout() time.Duration {
	if f.hasTimeoutFlag {
		return f.timeout
	}
	return ecdsaTimeout
}

// clientInvocation is one run of a client command.
type clientInvocation struct {
	*clientFlags
	settings  client.Config
	client    *client.Client
	arguments []string
	stdout    io.Writer
	stderr    io.Writer
	keyReader identity.KeyReader
}

// newKeyReader returns a reader whose key commands end at a signal, and after --timeout if cmd has that flag.
func newKeyReader(cmd *cobra.Command) identity.KeyReader {
	timeout, _ := cmd.Flags().GetDuration("timeout") // It is 0 without the flag.
	return identity.KeyReader{Context: cmd.Context(), Timeout: timeout}
}

func addClientFlags(cmd *cobra.Command, defaultTimeout time.Duration) *clientFlags {
	flags := new(clientFlags)
	cmd.Flags().StringVar(&flags.profile, "profile", "",
		"client profile `FILE`, such as DIR/client.toml of a dev cluster (default $"+profileVariable+")")
	cmd.Flags().BoolVar(&flags.json, "json", false, "print JSON, one object per line")
	cmd.Flags().DurationVar(&flags.timeout, "timeout", defaultTimeout, "fail after this long without a result")
	return flags
}

func (f *clientFlags) getProfilePath() (string, error) {
	if err := config.CheckEnvironment(); err != nil {
		return "", command.WithExitStatus(command.ExitUsage, err)
	}
	if f.profile != "" {
		return f.profile, nil
	}
	if path := os.Getenv(profileVariable); path != "" {
		return path, nil
	}
	return "",
		command.NewUsageError("no profile: pass --profile FILE or set %s; `keyforge dev --dir DIR` writes DIR/client.toml",
			profileVariable)
}

// newClientCommand completes cmd with the client flags, and makes it call run with a connected client.
// The context of run has no deadline.
func newClientCommand(
	cmd *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *clientInvocation) error,
) *cobra.Command {
	flags := addClientFlags(cmd, defaultTimeout)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if flags.timeout <= 0 {
			return command.NewUsageError("--timeout is %s, expected a positive duration such as 30s", flags.timeout)
		}
		flags.hasTimeoutFlag = cmd.Flags().Changed("timeout")
		path, err := flags.getProfilePath()
		if err != nil {
			return err
		}
		settings, err := client.LoadProfile(path)
		if err != nil {
			return err
		}
		settings.CertificateTimeout = flags.timeout
		if cmd.Annotations[keyCacheAnnotation] == "" {
			settings.KeyCacheSize = 1
		}
		connection, err := client.New(settings)
		if err != nil {
			return err
		}
		err = run(cmd.Context(), &clientInvocation{flags, settings, connection, arguments, cmd.OutOrStdout(),
			cmd.ErrOrStderr(), newKeyReader(cmd)})
		if closeErr := connection.Close(); closeErr != nil {
			cmd.PrintErrln("warning:", closeErr)
		}
		return annotateExitStatus(err)
	}
	return cmd
}

// newRequestCommand is newClientCommand for a command that --timeout limits as a whole.
func newRequestCommand(
	cmd *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *clientInvocation) error,
) *cobra.Command {
	return newClientCommand(cmd, defaultTimeout, func(ctx context.Context, call *clientInvocation) error {
		ctx, cancel := context.WithTimeout(ctx, call.timeout)
		defer cancel()
		return run(ctx, call)
	})
}

func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: description}
	cmd.AddCommand(subcommands...)
	return cmd
}

func annotateExitStatus(err error) error {
	switch {
	case errors.Is(err, client.ErrInvalidArgument):
		return command.WithExitStatus(command.ExitUsage, err)
	case errors.Is(err, client.ErrNotFound):
		return command.WithExitStatus(command.ExitNotFound, err)
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrIncomplete),
		errors.Is(err, objectstore.ErrUnavailable):
		return command.WithExitStatus(command.ExitUnavailable, err)
	default:
		return err
	}
}
