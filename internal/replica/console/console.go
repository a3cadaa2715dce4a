// Package console renders the referee's read-only web console. It shows no vault IDs.
// The API server authenticates its requests.
package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"time"

	g "maragu.dev/gomponents"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
)

// Path is the prefix of every console URL on the API port. Links are relative to it.
const Path = "/console/"

// HTMLType is the content type of every page, error pages included.
const HTMLType = "text/html; charset=utf-8"

// Source is the replica that serves the console. Its methods are called concurrently.
type Source interface {
	// ReadView returns the local ledger. isCurrent is false if no quorum confirmed that it is complete.
	ReadView(ctx context.Context) (view *ledger.View, isCurrent bool)
	// ReadStatus returns the leader's status or, without a leader or if isLocal is set, the replica's own.
	ReadStatus(ctx context.Context, isLocal bool) (*keyforgev1.GetStatusResponse, error)
	// FindSession returns the session with a hex ID, or nil if the replica cannot describe it.
	FindSession(ctx context.Context, sessionID string) *keyforgev1.Session
	// SearchVault is query.AddressIndex.SearchVault.
	SearchVault(ctx context.Context, view *ledger.View, publicKey []byte) (*state.Vault, error)
	// GetDelays returns the replica's settings.
	GetDelays() Delays
}

// Delays holds a replica's enrollment_delay and closing_delay. Zero selects the default.
type Delays struct{ Enrollment, Closing time.Duration }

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
	for pattern, build := range map[string]pageBuilder{
		"{$}": buildOverviewPage, "search": buildSearchPage, "session": buildSessionPage, "verdict": buildVerdictPage,
		"key": buildKeyPage, "keys": buildKeyListPage, "operator": buildOperatorPage, "operators": buildOperatorListPage,
		"closings": buildClosingListPage, "tenants": buildTenantListPage, "audit": buildAuditPage, "": buildUnknownPage,
	} {
		routes.Handle("GET "+Path+pattern, c.newRoute(build))
	}
	routes.HandleFunc("GET "+Path+"evidence", c.serveEvidence)
	return routes
}

type pageBuilder func(s *snapshot, query url.Values) (page, error)

var errUnknownPage = errors.New("the console has no page with this URL; use the links above")

func buildUnknownPage(*snapshot, url.Values) (page, error) { return page{}, errUnknownPage }

func (c *console) newRoute(build pageBuilder) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var p page
		s, err := c.readSnapshot(request.Context())
		if err == nil {
			p, err = build(s, request.URL.Query())
		}
		statusCode := http.StatusOK
		switch {
		case errors.Is(err, errUnknownPage):
			statusCode, p = http.StatusNotFound, newErrorPage("Not found", err.Error())
		case err != nil && !s.IsCurrent: // The ledger may lack the record, or a state transfer is replacing it.
			statusCode, p = http.StatusServiceUnavailable,
				newErrorPage("Page unavailable", "The replica cannot show this page until it has caught up with a quorum.")
			p.content = append(p.content, s.buildProblems())
		case errors.Is(err, ledger.ErrNotFound):
			statusCode, p = http.StatusNotFound, newErrorPage("Not found", err.Error())
		case err != nil:
			c.logger.Error("console request failed", "path", request.URL.Path, "error", err)
			WriteErrorPage(response, http.StatusInternalServerError, "The replica cannot read its ledger; see its log.")
			return
		case p.redirectURL != "":
			response.Header().Set("Location", p.redirectURL) // http.Redirect would add Path, which the relay replaces.
			response.WriteHeader(http.StatusSeeOther)
			return
		}
		p.content = append(g.Group{s.buildQuorumWarning()}, p.content...)
		s.writePage(response, statusCode, p)
	}
}

func parseLedgerIndex(text string) (uint64, error) {
	index, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("ledger index %q: %w", text, ledger.ErrNotFound)
	}
	return index, nil
}

// serveEvidence buffers the file, so that a failure yields an error status and no partial download.
func (c *console) serveEvidence(response http.ResponseWriter, request *http.Request) {
	var file bytes.Buffer
	index, err := parseLedgerIndex(request.FormValue("index"))
	if err == nil {
		view, _ := c.source.ReadView(request.Context())
		err = export.WriteEvidence(&file, view, index)
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound):
		http.Error(response, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(response, err.Error(), http.StatusInternalServerError)
	default:
		setResponseHeaders(response, "application/json")
		_, _ = file.WriteTo(response) // The client has disconnected.
	}
}
