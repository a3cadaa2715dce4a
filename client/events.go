package client

import (
	"context"
	"iter"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Event says that one of the tenant's vaults has changed or signed. It has no public key: GetKey returns that, after
// verifying the key's committee and pin.
type Event = auditlog.VaultEvent

// The values of Event.Kind, besides those of AuditEvent.Kind for closings, exports, redraws and recoveries.
const (
	EventIssued   = auditlog.KindIssued
	EventReshared = auditlog.KindReshared
	// EventSigned is the record that authorizes a signature. The ledger does not say whether the holders produced it.
	EventSigned   = auditlog.KindSigned
	EventReopened = auditlog.KindReopened
)

// EventOptions holds the optional parameters of ListEvents and WatchEvents.
type EventOptions struct {
	// After is the Cursor of the last event that the caller has handled, or 0.
	After uint64
	// OnProgress, if set, is called after each page, which may be empty.
	OnProgress func()
	// OnOutage, if set, is called by a watch: with the cause after 8 s without a page, and with nil at the next page.
	OnOutage func(cause error)
}

// eventOutageTimeout covers a poll that ends without a result, and the read of its records.
const eventOutageTimeout = watchOutageTimeout + verdictPollTimeout

// ListEvents iterates in ledger order over the tenant's events, including all that were committed before the call.
// It verifies each record and vault ID against a certified checkpoint. Two replicas must list the same events, if
// there are two endpoints, so that one cannot hide any. An error ends the iteration.
func (c *Client) ListEvents(ctx context.Context, options EventOptions) iter.Seq2[*Event, error] {
	return c.iterateEvents(ctx, options, false)
}

// WatchEvents is ListEvents, but then yields new events until ctx ends, each once, also across failovers and outages.
// Only a disaster recovery with a loss repeats events.
func (c *Client) WatchEvents(ctx context.Context, options EventOptions) iter.Seq2[*Event, error] {
	return c.iterateEvents(ctx, options, true)
}

func (c *Client) iterateEvents(ctx context.Context, options EventOptions, isWatch bool) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		reader := newEventReader(c, options.After)
		for endIndex := uint64(math.MaxUint64); isWatch || record.GetCursorIndex(reader.cursor)+1 < endIndex; {
			var page *eventPage
			var err error
			if isWatch {
				page, err = reader.waitForPage(ctx, options.OnOutage)
			} else {
				page, err = reader.readPage(ctx, 0)
			}
			if err != nil {
				yield(nil, c.checkRefusal(ctx, err))
				return
			}
			for _, event := range page.events {
				if !yield(event, nil) {
					return
				}
			}
			reader.cursor, endIndex = page.nextCursor, min(endIndex, page.ledgerSize)
			if options.OnProgress != nil {
				options.OnProgress()
			}
		}
	}
}

// waitForPage is readPage with a long poll, which reports an outage to onOutage, if that is set.
func (r *eventReader) waitForPage(ctx context.Context, onOutage func(error)) (*eventPage, error) {
	poll, cancel := context.WithTimeout(ctx, eventOutageTimeout)
	defer cancel()
	page, err := r.readPage(poll, verdictPollTimeout)
	if !isWatchOutage(ctx, err) {
		return page, err
	}
	if onOutage == nil {
		onOutage = func(error) {}
	}
	onOutage(err)
	r.pageSize = minKeyPageSize
	page, err = r.readPage(ctx, 0)
	// The replicas may have yet to restart with their new keys.
	for isWatchOutage(ctx, err) && eventloop.SleepUnlessDone(ctx, maxRetryDelay) {
		page, err = r.readPage(ctx, 0)
	}
	if err == nil {
		onOutage(nil)
	}
	return page, err
}
