package client

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

const (
	verdictPageSize = 500
	// verdictPollTimeout is how long one request of a watch waits for a verdict.
	verdictPollTimeout = 2 * time.Second
	// watchOutageTimeout is the time without a response after which a watch reports an outage.
	// It covers a poll that stalls at its end, and its hedge.
	watchOutageTimeout = 3 * verdictPollTimeout
)

// Verdict is the permanent ejection of an operator, on stored evidence.
type Verdict struct {
	LedgerIndex uint64 `json:"ledger_index"`
	// Time comes from the clock of the leader that proposed the verdict. LedgerIndex defines the order.
	Time      time.Time `json:"time"`
	Operator  string    `json:"operator"`
	Offense   string    `json:"offense"`
	SessionID string    `json:"session_id"`
}

// ListVerdicts iterates in ledger order over the verdicts with a ledger index above afterIndex. It
// includes every verdict that was committed before the call. An error ends the iteration.
func (c *Client) ListVerdicts(ctx context.Context, afterIndex uint64) iter.Seq2[Verdict, error] {
	return iterateVerdicts(afterIndex, false, func(after uint64) ([]Verdict, bool, error) {
		return c.readVerdictPage(ctx, after, 0)
	})
}

// WatchVerdicts is like ListVerdicts, but then yields new verdicts until ctx ends, each exactly once,
// also across failovers. To resume later, pass the last LedgerIndex as afterIndex.
// It logs an outage and its end to slog.Default.
func (c *Client) WatchVerdicts(ctx context.Context, afterIndex uint64) iter.Seq2[Verdict, error] {
	return c.WatchVerdictsAndOutages(ctx, afterIndex, func(cause error) {
		if cause != nil {
			slog.WarnContext(ctx, "the Keyforge verdict watch is interrupted; retrying", "error", cause)
		} else {
			slog.InfoContext(ctx, "the Keyforge verdict watch has resumed")
		}
	})
}

// WatchVerdictsAndOutages is WatchVerdicts with a callback instead of the log. The iterating goroutine calls
// onOutage with the cause after 6 s without a response from a quorum, and with nil at the next response.
func (c *Client) WatchVerdictsAndOutages(
	ctx context.Context, afterIndex uint64, onOutage func(cause error),
) iter.Seq2[Verdict, error] {
	return iterateVerdicts(afterIndex, true, func(after uint64) ([]Verdict, bool, error) {
		poll, cancel := context.WithTimeout(context.WithValue(ctx, longPollKey{}, true), watchOutageTimeout)
		defer cancel()
		verdicts, hasMore, err := c.readVerdictPage(poll, after, verdictPollTimeout)
		if errors.Is(err, context.DeadlineExceeded) && getContextError(ctx) == nil {
			onOutage(err)
			if verdicts, hasMore, err = c.readVerdictPage(ctx, after, 0); err == nil {
				onOutage(nil)
			}
		}
		return verdicts, hasMore, err
	})
}

func iterateVerdicts(
	afterIndex uint64, isWatch bool, readPage func(afterIndex uint64) (verdicts []Verdict, hasMore bool, err error),
) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		for after, hasMore := afterIndex, true; hasMore || isWatch; {
			var verdicts []Verdict
			var err error
			if verdicts, hasMore, err = readPage(after); err != nil {
				yield(Verdict{}, err)
				return
			}
			for _, verdict := range verdicts {
				after = verdict.LedgerIndex
				if !yield(verdict, nil) {
					return
				}
			}
		}
	}
}

func (c *Client) readVerdictPage(
	ctx context.Context, afterIndex uint64, pollTimeout time.Duration,
) (verdicts []Verdict, hasMore bool, err error) {
	page, err := invokePinned(ctx, c, func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListVerdictsResponse,
		error) {
		return service.ListVerdicts(ctx, &keyforgev1.ListVerdictsRequest{
			AfterLedgerIndex: afterIndex, PageSize: verdictPageSize, WaitMs: uint32(pollTimeout.Milliseconds()), Pin: pin,
		})
	})
	if err != nil {
		return nil, false, err
	}
	for _, message := range page.GetVerdicts() {
		if message.GetLedgerIndex() <= afterIndex {
			return nil, false, newVerificationError("the listing has verdict %d after verdict %d", message.GetLedgerIndex(),
				afterIndex)
		}
		afterIndex = message.GetLedgerIndex()
		verdictTime, err := time.Parse(time.RFC3339, message.GetTime())
		if err != nil {
			return nil, false, newVerificationError("time of verdict %d: %w", afterIndex, err)
		}
		verdicts = append(verdicts, Verdict{afterIndex, verdictTime, message.GetOperator(), message.GetOffense(),
			message.GetSessionId()})
	}
	return verdicts, page.GetHasMore() && len(verdicts) > 0, nil
}
