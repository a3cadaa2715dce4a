// Package console renders the referee's read-only web console from a ledger view. It has no scripts,
// and shows no vault IDs. The API server authenticates its requests.
package console

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/export"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// Path is the prefix of every console URL on the API port. Links are relative to it.
const Path = "/console/"

//go:embed page.html
var pageSource string

// NewHandler serves the console. readView authorizes a request and returns a current view.
func NewHandler(readView func(*http.Request) (*ledger.View, error)) http.Handler {
	pageTemplate := template.Must(template.New("page").Parse(pageSource))
	routes := http.NewServeMux()
	addRoute := func(pattern, contentType string, render func(*bytes.Buffer, *http.Request, *ledger.View) error) {
		routes.HandleFunc("GET "+Path+pattern, func(response http.ResponseWriter, request *http.Request) {
			view, err := readView(request)
			if err != nil {
				http.Error(response, err.Error(), http.StatusForbidden)
				return
			}
			var body bytes.Buffer
			switch err := render(&body, request, view); {
			case errors.Is(err, ledger.ErrNotFound):
				http.NotFound(response, request)
			case err != nil:
				http.Error(response, err.Error(), http.StatusInternalServerError)
			default:
				response.Header().Set("Content-Type", contentType)
				response.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
				response.Header().Set("Cache-Control", "no-store")
				_, _ = body.WriteTo(response) // The client has gone.
			}
		})
	}
	addRoute("{$}", "text/html; charset=utf-8", func(output *bytes.Buffer, _ *http.Request, view *ledger.View) error {
		content, err := buildPage(view)
		if err != nil {
			return err
		}
		return pageTemplate.Execute(output, content)
	})
	addRoute("evidence/{index}", "application/json", func(output *bytes.Buffer, request *http.Request, view *ledger.View) error {
		index, err := strconv.ParseUint(request.PathValue("index"), 10, 64)
		if err != nil {
			return fmt.Errorf("%w: %w", ledger.ErrNotFound, err)
		}
		return export.WriteEvidence(output, view, index)
	})
	return routes
}
