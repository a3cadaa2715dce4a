package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// afterAllVerdicts is the after_ledger_index of a request for the checkpoint alone.
	afterAllVerdicts = math.MaxUint64
	// verdictPageSize keeps a page, with its evidence, near 1 MB.
	verdictPageSize = 32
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
	// Cursor is the afterIndex that resumes after this verdict. It differs from LedgerIndex after a disaster recovery.
	Cursor uint64 `json:"cursor,string"`
}

// ListVerdicts iterates in ledger order over the verdicts with a ledger index above afterIndex. It
// includes every verdict that was committed before the call. Two replicas must list the same verdicts, if there are two
// endpoints, so that one cannot hide any. An error ends the iteration.
//
// afterIndex may be a Verdict.Cursor. A plain index that a recovery has reused repeats the verdicts since then.
func (c *Client) ListVerdicts(ctx context.Context, afterIndex uint64) iter.Seq2[Verdict, error] {
	return iterateVerdicts(afterIndex, false, func(after uint64) ([]Verdict, bool, error) {
		return c.readVerdictPage(ctx, after, 0)
	})
}

// WatchVerdicts is like ListVerdicts, but then yields new verdicts until ctx ends, each once, also across
// failovers. After a last resort it may repeat verdicts. To resume later, pass the last Cursor as afterIndex.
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
		if isWatchOutage(ctx, err) {
			onOutage(err)
			if verdicts, hasMore, err = c.waitForVerdictPage(ctx, after); err == nil {
				onOutage(nil)
			}
		}
		return verdicts, hasMore, err
	})
}

// isWatchOutage reports whether the watch with ctx outlasts the error of one poll.
func isWatchOutage(ctx context.Context, err error) bool {
	return (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, apilink.ErrReplacedKey)) &&
		getContextError(ctx) == nil
}

// waitForVerdictPage is readVerdictPage, but also waits for replicas that have yet to restart with their new keys.
func (c *Client) waitForVerdictPage(ctx context.Context, cursor uint64) ([]Verdict, bool, error) {
	for {
		verdicts, hasMore, err := c.readVerdictPage(ctx, cursor, 0)
		if !errors.Is(err, apilink.ErrReplacedKey) {
			return verdicts, hasMore, err
		}
		if !eventloop.SleepUnlessDone(ctx, maxRetryDelay) {
			return nil, false, fmt.Errorf("%w: every endpoint has a replaced key (%w)", ErrUnavailable, context.Cause(ctx))
		}
	}
}

func iterateVerdicts(
	afterIndex uint64, isWatch bool, readPage func(afterIndex uint64) (verdicts []Verdict, hasMore bool, err error),
) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		if afterIndex == afterAllVerdicts {
			yield(Verdict{}, newArgumentError(fmt.Errorf("the index %d is beyond every ledger", afterIndex)))
			return
		}
		for after, hasMore := afterIndex, true; hasMore || isWatch; {
			var verdicts []Verdict
			var err error
			if verdicts, hasMore, err = readPage(after); err != nil {
				yield(Verdict{}, err)
				return
			}
			for _, verdict := range verdicts {
				after = verdict.Cursor
				if !yield(verdict, nil) {
					return
				}
			}
		}
	}
}

// readVerdictPage has two steps, like a page of events: two replicas agree on the cursors, and any one supplies the
// evidence. See journal/two-replica-reads.md.
func (c *Client) readVerdictPage(
	ctx context.Context, cursor uint64, pollTimeout time.Duration,
) (verdicts []Verdict, hasMore bool, err error) {
	listing, err := c.readVerdictCursors(ctx, cursor, pollTimeout)
	if err != nil || len(listing.cursors) == 0 {
		return nil, false, err
	}
	after := listing.cursors[0] - 1
	verdicts, err = invokeCertified(ctx, c, choosePreferred,
		func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListVerdictsResponse, error) {
			return service.ListVerdicts(ctx,
				&keyforgev1.ListVerdictsRequest{AfterLedgerIndex: after, PageSize: uint32(len(listing.cursors)), Pin: pin})
		}, func(page *keyforgev1.ListVerdictsResponse, checkpoint *validity.CertifiedCheckpoint) ([]Verdict, error) {
			verdicts, err := c.verifyVerdictPage(record.GetCursorIndex(after), page, checkpoint)
			if err == nil && !slices.EqualFunc(verdicts, listing.cursors, func(verdict Verdict, cursor uint64) bool {
				return verdict.LedgerIndex == record.GetCursorIndex(cursor)
			}) {
				return nil, newVerificationError("the page lacks the verdicts that two replicas list after cursor %d", cursor)
			}
			return verdicts, err
		})
	for index := range verdicts {
		verdicts[index].Cursor = listing.cursors[index]
	}
	return verdicts, listing.hasMore, err
}

// verdictListing is a page of verdicts without their evidence.
type verdictListing struct {
	cursors   []uint64
	operators []string
	hasMore   bool
}

// listEjectedOperators returns the names on which two replicas agree. It returns none unless two endpoints accept a
// connection.
func (c *Client) listEjectedOperators(ctx context.Context) ([]string, error) {
	if c.GetEndpointCount() == 1 {
		return nil, nil
	}
	return waitWhileTwoAreConnected(ctx, c, func(ctx context.Context) (names []string, _ error) {
		for cursor := uint64(0); ; {
			listing, err := c.readVerdictCursors(ctx, cursor, 0)
			if err != nil {
				return nil, err
			}
			if names = append(names, listing.operators...); !listing.hasMore || len(listing.cursors) == 0 {
				return names, nil
			}
			cursor = listing.cursors[len(listing.cursors)-1]
		}
	})
}

// readVerdictCursors returns the page after cursor, on which two replicas agree if there are two endpoints.
func (c *Client) readVerdictCursors(
	ctx context.Context, cursor uint64, pollTimeout time.Duration,
) (*verdictListing, error) {
	requestPage := func(
		ctx context.Context, service serviceClient, pin *keyforgev1.Pin,
	) (*keyforgev1.ListVerdictsResponse, error) {
		pin.Certified = false // That omits the evidence, and keeps the checkpoint.
		return service.ListVerdicts(ctx, &keyforgev1.ListVerdictsRequest{AfterLedgerIndex: cursor,
			PageSize: verdictPageSize, WaitMs: uint32(pollTimeout.Milliseconds()), Pin: pin})
	}
	convertPage := func(
		page *keyforgev1.ListVerdictsResponse, _ uint64, _ *validity.CertifiedCheckpoint,
	) (*verdictListing, error) {
		listing := &verdictListing{hasMore: page.GetHasMore() || len(page.GetVerdicts()) > verdictPageSize}
		for _, verdict := range page.GetVerdicts()[:min(len(page.GetVerdicts()), verdictPageSize)] {
			listing.cursors = append(listing.cursors, verdict.GetCursor())
			listing.operators = append(listing.operators, verdict.GetOperator())
		}
		return listing, nil
	}
	findPage := func() *verdictListing {
		return findJoinedPage(ctx, c, requestPage, convertPage, func(a, b *verdictListing) *verdictListing {
			if a.hasMore != b.hasMore || !slices.Equal(a.cursors, b.cursors) || !slices.Equal(a.operators, b.operators) {
				return nil
			}
			return a
		})
	}
	return repeatUntilConfirmed(ctx, c, "verdicts", findPage, func() (*verdictListing, error) {
		page, err := invokePinned(ctx, c,
			func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListVerdictsResponse, error) {
				return requestPage(ctx, service, pin)
			})
		if err != nil {
			return nil, err
		}
		return convertPage(page, 0, nil)
	})
}

func (c *Client) verifyVerdictPage(
	afterIndex uint64, page *keyforgev1.ListVerdictsResponse, checkpoint *validity.CertifiedCheckpoint,
) (verdicts []Verdict, _ error) {
	for _, message := range page.GetVerdicts() {
		if message.GetLedgerIndex() <= afterIndex {
			return nil, newVerificationError("the listing has verdict %d after verdict %d", message.GetLedgerIndex(), afterIndex)
		}
		afterIndex = message.GetLedgerIndex()
		verdict, err := c.verifyVerdict(message, checkpoint)
		if err != nil {
			return nil, newVerificationError("verdict %d: %w", afterIndex, err)
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// verifyVerdict takes every field from the certified evidence and from the culprit's admission.
func (c *Client) verifyVerdict(message *keyforgev1.Verdict, checkpoint *validity.CertifiedCheckpoint) (Verdict, error) {
	convict, err := verifyProvedEntry[record.Conviction](checkpoint, message.GetLedgerIndex(), message.GetConviction())
	if err != nil {
		return Verdict{}, err
	}
	evidence := convict.GetBody().GetProof()
	_, sessionID := evidence.GetSession()
	judged, err := evidence.Judge()
	var admission protocol.Admission
	if err := errors.Join(err, wire.Decode(message.GetAdmission(), &admission)); err != nil {
		return Verdict{}, err
	}
	if admission.SigningKey != judged.Culprit.SigningKey {
		return Verdict{}, fmt.Errorf("the evidence does not convict operator %q", admission.Name)
	}
	return Verdict{LedgerIndex: convict.GetIndex(), Time: convict.GetTime().ToTime(), Operator: admission.Name,
			Offense: judged.Offense.String(), SessionID: sessionID.String()},
		c.authority.GetAuthority().VerifyHistorical(func(a *protocol.Authority) error { return admission.Verify(a) })
}
