// Package command holds what the three programs share: exit statuses, error output, signal
// handling and the version command.
package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Exit statuses of every program.
const (
	ExitSuccess     = 0
	ExitFailure     = 1
	ExitUsage       = 2
	ExitUnavailable = 3 // the referee is unreachable or overloaded
	ExitNotFound    = 4
	ExitPartial     = 5 // only the intact part of a damaged backup was restored
	ExitReplaced    = 6 // another machine runs this replica, so a supervisor must not restart it
)

type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

// WithExitStatus returns err annotated with the exit status that it causes, or nil if err is nil.
func WithExitStatus(status int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, status}
}

// NewUsageError formats an error that causes ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return WithExitStatus(ExitUsage, fmt.Errorf(format, arguments...))
}

// RunMain calls run with the process's arguments and exits with its result. The first SIGINT or
// SIGTERM cancels the context, and the second one terminates the process.
func RunMain(run func(ctx context.Context, arguments []string, stdout, stderr io.Writer) int) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// Execute runs root, prints any error to stderr and returns the exit status. An error from a RunE
// function causes ExitFailure unless WithExitStatus annotated it. An error that precedes RunE (an
// unknown command, a bad flag, a wrong argument count) causes ExitUsage. RunE runs under failstop.Run, so the
// caller must exit after a failure.
func Execute(ctx context.Context, root *cobra.Command, arguments []string, stdout, stderr io.Writer) int {
	if index := slices.IndexFunc(arguments, fileio.HasKeyContent); index >= 0 {
		fmt.Fprintf(stderr, "%s: argument %d %v; pass the file's path instead\n", root.Name(), index+1, fileio.ErrKeyContent)
		return ExitUsage
	}
	root.SetArgs(append([]string{}, arguments...)) // cobra replaces nil with os.Args
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.Version = getVersion()
	root.InitDefaultCompletionCmd(arguments...)
	defaultStatus := ExitUsage
	prepareCommands(root, func() { defaultStatus = ExitFailure })

	executed, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	status := defaultStatus
	if annotated, ok := errors.AsType[exitError](err); ok {
		status = annotated.status
	}
	fmt.Fprintf(stderr, "%s: %v\n", root.Name(), err)
	if status == ExitUsage {
		fmt.Fprintf(stderr, "Run \"%s --help\" for usage.\n", executed.CommandPath())
	}
	return status
}

// prepareCommands makes each command in the tree read decimal integers, refuse empty values and URLs, and call onRun
// before its RunE. It makes each group refuse a missing or unknown subcommand, which cobra would answer with status 0.
func prepareCommands(cmd *cobra.Command, onRun func()) {
	cmd.Flags().VisitAll(requireDecimal)
	cmd.PersistentFlags().VisitAll(requireDecimal)
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
			if err := cmp.Or(checkEmptyValues(cmd, arguments), checkURLs(cmd, arguments)); err != nil {
				return err
			}
			onRun()
			return failstop.Run(func() error { return run(cmd, arguments) })
		}
	} else if !cmd.Runnable() {
		cmd.Args, cmd.RunE, cmd.SuggestionsMinimumDistance = cobra.ArbitraryArgs, refuseSubcommand, 2
	}
	for _, child := range cmd.Commands() {
		prepareCommands(child, onRun)
	}
}

func refuseSubcommand(cmd *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		cmd.PrintErrln(cmd.UsageString())
		return errors.New("a command is required")
	}
	if suggestions := cmd.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q; did you mean %s?", arguments[0], strings.Join(suggestions, " or "))
	}
	return fmt.Errorf("unknown command %q", arguments[0])
}
