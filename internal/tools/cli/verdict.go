package cli

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newVerdictCommand() *cobra.Command {
	var after uint64
	var follow bool
	list := newClientCommand(&cobra.Command{
		Use:   "list",
		Short: "Print the ejections in ledger order",
		Long: "Print the ejections in ledger order: ledger index, time, operator, offense and session.\n`keyforge " +
			"evidence export LEDGER_INDEX` prints the evidence of one.",
		Args: cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		return listVerdicts(ctx, call, after, follow)
	})
	list.Flags().Uint64Var(&after, "after", 0, "start after this `LEDGER_INDEX`, or a cursor that --json has printed")
	list.Flags().BoolVar(&follow, "follow", false, "then print new verdicts until interrupted")
	return newCommandGroup("verdict", "Read the referee's verdicts", list)
}

func listVerdicts(ctx context.Context, call *clientInvocation, after uint64, follow bool) error {
	printVerdict := func(verdict client.Verdict) error {
		if index := record.GetCursorIndex(after); verdict.LedgerIndex <= index {
			fmt.Fprintf(call.stderr, "warning: a recovery has reused ledger index %d, so some verdicts may repeat; to "+
				"resume exactly, pass the cursor that --json prints\n", index)
		}
		after = verdict.Cursor
		if call.json {
			return printJSONLine(call.stdout, verdict)
		}
		_, err := fmt.Fprintf(call.stdout, "%-8d  %s  %s  %s  session %s\n",
			verdict.LedgerIndex, verdict.Time.Format(time.RFC3339), verdict.Operator, verdict.Offense, verdict.SessionID)
		return err
	}
	list := func(ctx context.Context) iter.Seq2[client.Verdict, error] {
		return call.client.ListVerdicts(ctx, after)
	}
	if err := printSequence(ctx, call.timeout, list, printVerdict); err != nil || !follow {
		return err
	}
	printOutage := func(cause error) { call.printOutage(cause, after) }
	for verdict, err := range call.client.WatchVerdictsAndOutages(ctx, after, printOutage) {
		if err == nil {
			err = printVerdict(verdict)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// printOutage reports the start of a watch's outage, or its end if cause is nil.
func (c *clientInvocation) printOutage(cause error, cursor uint64) {
	if now := time.Now().UTC().Format(time.RFC3339); cause != nil {
		fmt.Fprintf(c.stderr, "%s warning: the watch is interrupted; retrying: %v\n", now, cause)
	} else {
		fmt.Fprintf(c.stderr, "%s the watch has resumed after ledger index %d\n", now, record.GetCursorIndex(cursor))
	}
}
