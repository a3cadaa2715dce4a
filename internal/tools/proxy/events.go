package proxy

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
)

const maxEventWait = 5 * time.Minute

// cursorField is a decimal string, because a cursor needs all 64 bits, which a JavaScript number lacks.
type cursorField uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *cursorField) UnmarshalText(text []byte) error {
	cursor, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("after is %.40q, expected the next of an earlier response", text)
	}
	*f = cursorField(cursor)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (f cursorField) MarshalText() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(f), 10), nil
}

type listEventsRequest struct {
	pageRequest
	After            cursorField `json:"after"`
	WaitMilliseconds uint32      `json:"wait_ms"`
}

func (c *call) listEvents(r *listEventsRequest) (map[string]any, error) {
	wait := time.Duration(r.WaitMilliseconds) * time.Millisecond
	if wait > maxEventWait {
		return nil, newArgumentError("wait_ms is %d, expected at most %d", r.WaitMilliseconds, maxEventWait.Milliseconds())
	}
	listing := c.Client.ListEvents(c.ctx, client.EventOptions{After: uint64(r.After), OnProgress: c.restartTimeout})
	events, hasMore, err := collectPage(c, &r.pageRequest, listing)
	if err == nil && len(events) == 0 && wait > 0 {
		events, hasMore, err = c.waitForEvents(r, wait)
	}
	if len(events) > 0 {
		r.After = cursorField(events[len(events)-1].Cursor)
	}
	return map[string]any{"events": events, "next": r.After, "has_more": hasMore}, err
}

// waitForEvents returns the first page that has any. It returns an empty one after wait, or at the proxy's shutdown.
func (c *call) waitForEvents(r *listEventsRequest, wait time.Duration) ([]*client.Event, bool, error) {
	c.timer.Stop()
	// A deadline would fail requests before it ends ctx: the SDK and the replicas both anticipate it.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer time.AfterFunc(wait, cancel).Stop()
	defer context.AfterFunc(c.shutdown, cancel)()
	var hasEvents bool
	watch := c.Client.WatchEvents(ctx, client.EventOptions{After: uint64(r.After), OnProgress: func() {
		if hasEvents {
			cancel()
		}
	}})
	return collectPage(c, &r.pageRequest, func(yield func(*client.Event, error) bool) {
		for event, err := range watch {
			hasEvents = true
			if err != nil && ctx.Err() != nil || !yield(event, err) {
				return
			}
		}
	})
}

type listAuditEventsRequest struct {
	vaultRequest
	pageRequest
	After               cursorField `json:"after"`
	Since               time.Time   `json:"since"`
	IncludeEnrollments  bool        `json:"include_enrollments"`
	IncludeVaultChanges bool        `json:"include_vault_changes"`
}

func (c *call) listAuditEvents(r *listAuditEventsRequest) (map[string]any, error) {
	events, hasMore, err := collectPage(c, &r.pageRequest, c.Client.ListAuditEvents(c.ctx, client.AuditOptions{
		VaultID: r.VaultID, Since: r.Since, StartIndex: uint64(r.After), IncludeEnrollments: r.IncludeEnrollments,
		IncludeVaultChanges: r.IncludeVaultChanges, OnProgress: c.restartTimeout}))
	if len(events) > 0 {
		r.After = cursorField(events[len(events)-1].Cursor)
	}
	return map[string]any{"events": events, "next": r.After, "has_more": hasMore}, err
}
