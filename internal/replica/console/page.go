package console

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"time"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// Pages use gomponents because html/template calls methods by reflection, which makes the linker keep
// every exported method of the program, and so enlarges each operator process. See journal/console.md.

var (
	//go:embed style.css
	styleSheet string
	//go:embed refresh.js
	refreshScript string
)

// health is the summary in the header of every page. class is the CSS class of its color.
type health struct{ text, class string }

var unknownHealth = health{"State unknown", "critical"}

// page is the part of a document that depends on its URL.
type page struct {
	title   string
	content g.Group
	// redirectURL, if set, replaces the page.
	redirectURL string
}

func newPage(title string, content ...g.Node) page { return page{title: title, content: content} }

func newErrorPage(title, explanation string) page {
	return newPage(title, buildSection("Error", h.Class("critical"), h.P(h.ID("error"), g.Text(explanation))))
}

// WriteErrorPage responds with a page that shows explanation, and retries until the console is available.
func WriteErrorPage(response http.ResponseWriter, statusCode int, explanation string) {
	title, state := "Console unavailable", unknownHealth
	if statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden {
		title, state = "Access denied", health{"Access denied", "unknown"}
	}
	newErrorPage(title, explanation).writeDocument(response, statusCode, state, time.Now(), nil)
}

func setResponseHeaders(response http.ResponseWriter, contentType string) {
	header, scriptHash := response.Header(), sha256.Sum256([]byte(refreshScript))
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", fmt.Sprintf("default-src 'none'; script-src 'sha256-%s'; connect-src 'self'; "+
		"style-src 'unsafe-inline'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
		base64.StdEncoding.EncodeToString(scriptHash[:])))
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
}

func (p page) writeDocument(response http.ResponseWriter, statusCode int, state health, now time.Time, origin g.Node) {
	document := h.Doctype(h.HTML(h.Lang("en"),
		h.Head(h.Meta(h.Charset("utf-8")), h.Meta(h.Name("viewport"), h.Content("width=device-width, initial-scale=1")),
			h.Link(h.Rel("icon"), h.Href("data:,")), h.TitleEl(g.Textf("%s: %s, Keyforge console", state.text, p.title)),
			h.StyleEl(g.Raw(styleSheet)), h.Script(h.Type("module"), g.Raw(refreshScript))),
		h.Body(
			h.P(h.ID("stale"), h.Role("alert"), g.Textf("This page shows old data, from %s. ", formatTime(now)),
				h.Span(h.ID("stale-cause"))),
			h.Header(h.A(h.Class("home"), h.Href("./"), g.Text("Keyforge")),
				h.Strong(h.ID("health"), h.Role("status"), h.Class(state.class), g.Text(state.text)),
				h.Nav(h.Aria("label", "Pages"), buildLink("keys", "Keys"), buildLink("operators", "Operators"),
					buildLink("tenants", "Tenants")),
				h.Form(h.Role("search"), h.Action("search"),
					h.Input(h.Type("search"), h.Name("query"), h.Required(), h.Aria("label", "Search"),
						h.Placeholder("Key, address, ID, operator, index")),
					h.Button(g.Text("Search")))),
			h.Main(h.Div(h.Class("heading"), h.H1(g.Text(p.title)), h.Small(origin, h.Span(g.Text(formatTime(now))))),
				p.content))))
	var body bytes.Buffer
	_ = document.Render(&body) // A bytes.Buffer accepts every write.
	setResponseHeaders(response, HTMLType)
	response.WriteHeader(statusCode)
	_, _ = body.WriteTo(response) // The client has disconnected.
}

func (s *snapshot) writePage(response http.ResponseWriter, statusCode int, p page) {
	p.writeDocument(response, statusCode, s.getHealth(), s.Time, g.Group{
		g.Text("Cluster "), h.Code(g.Textf("%.12s", s.Status.GetClusterId())),
		g.Textf(", threshold %d of %d, protocol version %d, from %s at ", s.Status.GetThreshold(),
			s.Status.GetCommitteeSize(), s.Status.GetProtocolVersion(), s.Status.GetReplica())})
}

// buildQuorumWarning says how old the ledger of a snapshot that is not current may be.
func (s *snapshot) buildQuorumWarning() g.Node {
	if s.IsCurrent {
		return nil
	}
	age := "Its copy of the ledger is empty or is being replaced."
	if last, err := s.GetRecord(s.Size - 1); err == nil && s.Size > 1 {
		age = fmt.Sprintf("Its copy of the ledger ends at %s, and may lack later records.", formatTime(last.Time.ToTime()))
	}
	const uncertainty = ", so it cannot tell which operators are online or which keys can sign."
	cause := "This replica reaches no leader with a quorum" + uncertainty
	if leader := s.Status.GetLeader(); s.lacksWitnesses() {
		cause = fmt.Sprintf("%s leads, but fewer than %d witnesses are healthy. No key can sign, and this replica cannot "+
			"confirm its ledger, until they return.", leader, s.Status.GetRequiredWitnessCount())
	} else if leader != "" {
		cause = fmt.Sprintf("This replica takes %s for the leader, but no quorum confirms its ledger%s", leader, uncertainty)
	}
	return buildSection("No quorum", h.Class("critical"), h.P(g.Textf("%s %s", cause, age)))
}

func (s *snapshot) buildProblems() g.Node {
	if len(s.Status.GetProblems()) == 0 {
		return nil
	}
	return buildSection("Problems", h.Class(s.getHealth().class), buildHeading("Problems", nil),
		g.Map(s.Status.GetProblems(), func(problem *keyforgev1.Problem) g.Node {
			startTime, err := time.Parse(time.RFC3339, problem.GetStartTime())
			return h.Div(h.Class("problem"), h.Data("key", problem.GetNode()+problem.GetRemedy()),
				h.Div(g.Text(problem.GetDescription())),
				g.If(err == nil, h.Small(g.Textf("Since %s, according to %s. ", formatTime(startTime), s.Status.GetReplica()))),
				g.If(problem.GetRemedy() != "", h.Small(g.Text("What to do: "+problem.GetRemedy()))))
		}))
}
