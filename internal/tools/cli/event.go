package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// eventListFlags holds the flags of `event list`.
type eventListFlags struct {
	cursor uint64
	follow bool
	kinds  []string
}

func newEventCommand() *cobra.Command {
	var f eventListFlags
	list := newClientCommand(&cobra.Command{
		Use:   "list",
		Short: "Verify and print the events of the tenant's vaults in ledger order",
		Long: `Verify and print the events of the tenant's vaults in ledger order: cursor, time, kind and vault ID.
To resume without a gap or a repetition, pass the cursor of the last event that you have handled in --after.`,
		Args: cobra.NoArgs,
	}, readTimeout, f.listEvents)
	list.Flags().Uint64Var(&f.cursor, "after", 0, "start after the event with this `CURSOR`")
	list.Flags().BoolVar(&f.follow, "follow", false, "then print new events until interrupted")
	list.Flags().StringSliceVar(&f.kinds, "kind", nil,
		fmt.Sprint("print only the events with these `NAMES`, out of ", auditlog.VaultEventKinds))
	return newCommandGroup("event", "Follow the tenant's vaults", list)
}

func (f *eventListFlags) listEvents(ctx context.Context, call *clientInvocation) error {
	for _, kind := range f.kinds {
		if !slices.Contains(auditlog.VaultEventKinds, auditlog.Kind(kind)) {
			return command.NewUsageError("--kind has %.40q, expected one of %s", kind, auditlog.VaultEventKinds)
		}
	}
	listContext, progress, cancel := withProgressTimeout(ctx, call.timeout)
	defer cancel()
	output := bufio.NewWriter(call.stdout)
	var writeErr error
	options := client.EventOptions{After: f.cursor, OnOutage: func(cause error) { call.printOutage(cause, f.cursor) },
		OnProgress: func() {
			if writeErr = progress.writeProgress(output.Flush); writeErr != nil {
				cancel()
			} else if f.follow {
				progress.timer.Stop() // --timeout applies only to the first response.
			}
		}}
	list := call.client.ListEvents
	if f.follow {
		list = call.client.WatchEvents
	}
	for event, err := range list(listContext, options) {
		if err == nil {
			progress.timer.Stop() // The reader of the output may be slow. OnProgress restarts the timeout.
			f.cursor, err = event.Cursor, f.printEvent(output, call, event)
		}
		if writeErr != nil {
			return writeErr
		} else if err != nil && (!f.follow || ctx.Err() == nil) {
			return err
		}
	}
	return writeErr
}

func (f *eventListFlags) printEvent(output io.Writer, call *clientInvocation, event *client.Event) error {
	// A recovery can stand for lost events of any kind.
	if len(f.kinds) > 0 && !slices.Contains(f.kinds, string(event.Kind)) && event.Kind != client.EventRecovery {
		return nil
	} else if call.json {
		return printJSONLine(output, event)
	}
	details := formatVaultID(event.VaultID)
	switch {
	case event.VaultID == "":
		details = (&client.AuditEvent{Kind: event.Kind}).Describe()
	case event.Generation > 0:
		details += fmt.Sprintf("  generation %d", event.Generation)
	case len(event.RequestID) > 0:
		details += fmt.Sprintf("  request %s", event.RequestID)
	}
	_, err := fmt.Fprintf(output, "%-8d  %s  %-8s  %s\n", event.Cursor, event.Time.Format(time.RFC3339), event.Kind,
		details)
	return err
}
