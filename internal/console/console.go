// Package console renders the referee's read-only web console. It has no scripts, and shows no vault
// IDs. The API server authenticates its requests.
package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/export"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// Path is the prefix of every console URL on the API port. Links are relative to it.
const Path = "/console/"

const htmlType = "text/html; charset=utf-8"

// Source is the replica that serves the console. Its methods are called concurrently.
type Source interface {
	// ReadView returns the local ledger. isCurrent is false if no quorum confirmed that it is complete.
	ReadView(ctx context.Context) (view *ledger.View, isCurrent bool)
	// ReadStatus returns the leader's status or, without a leader, the replica's own.
	ReadStatus(ctx context.Context) (*keyforgev1.GetStatusResponse, error)
	// FindSession returns the session with a hex ID, or nil if the replica cannot describe it.
	FindSession(ctx context.Context, sessionID string) *keyforgev1.Session
}

type console struct {
	source  Source
	logger  *slog.Logger
	getTime func() time.Time
	margins marginScanner
}

// NewHandler serves the console. getTime is the wall clock.
func NewHandler(source Source, logger *slog.Logger, getTime func() time.Time) http.Handler {
	c := &console{source: source, logger: logger, getTime: getTime}
	routes := http.NewServeMux()
	routes.Handle("GET "+Path+"{$}", c.newRoute(htmlType, c.renderOverview))
	routes.Handle("GET "+Path+"verdict", c.newRoute(htmlType, c.renderVerdict))
	routes.Handle("GET "+Path+"evidence", c.newRoute("application/json", c.renderEvidence))
	return routes
}

// newRoute buffers the output of render, so that a failure yields an error status and no partial page.
func (c *console) newRoute(contentType string, render func(io.Writer, *http.Request) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var body bytes.Buffer
		switch err := render(&body, request); {
		case errors.Is(err, ledger.ErrNotFound):
			http.Error(response, err.Error(), http.StatusNotFound)
		case err != nil:
			c.logger.Error("console request failed", "path", request.URL.Path, "error", err)
			http.Error(response, "internal error; see the replica's log", http.StatusInternalServerError)
		default:
			header := response.Header()
			header.Set("Content-Type", contentType)
			header.Set("Content-Security-Policy",
				"default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
			header.Set("Cache-Control", "no-store")
			header.Set("Referrer-Policy", "no-referrer")
			header.Set("X-Content-Type-Options", "nosniff")
			_, _ = body.WriteTo(response) // The client has disconnected.
		}
	}
}

func parseLedgerIndex(request *http.Request) (uint64, error) {
	index, err := strconv.ParseUint(request.FormValue("index"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("ledger index %q: %w", request.FormValue("index"), ledger.ErrNotFound)
	}
	return index, nil
}

func (c *console) renderEvidence(output io.Writer, request *http.Request) error {
	index, err := parseLedgerIndex(request)
	if err != nil {
		return err
	}
	view, _ := c.source.ReadView(request.Context())
	return export.WriteEvidence(output, view, index)
}
