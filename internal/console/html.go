package console

import (
	_ "embed"
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"
)

// Pages use gomponents because html/template calls methods by reflection, which makes the linker keep
// every exported method of the program, and so enlarges each operator process. See journal/console.md.

//go:embed style.css
var styleSheet string

func buildDocument(title string, extraHead g.Node, body ...g.Node) g.Node {
	return h.Doctype(h.HTML(h.Lang("en"),
		h.Head(h.Meta(h.Charset("utf-8")), h.Meta(h.Name("viewport"), h.Content("width=device-width, initial-scale=1")),
			h.Link(h.Rel("icon"), h.Href("data:,")), h.TitleEl(g.Text(title)), h.StyleEl(g.Raw(styleSheet)), extraHead),
		h.Body(body...)))
}

func buildSection(label string, children ...g.Node) g.Node {
	return h.Section(h.Aria("label", label), g.Group(children))
}

func buildHeading(title string, aside g.Node) g.Node {
	return h.Div(h.Class("heading"), h.H2(g.Text(title)), aside)
}

func buildField(name string, value ...g.Node) g.Node {
	return g.Group{h.Dt(g.Text(name)), h.Dd(value...)}
}

func buildMarker(class, tooltip string) g.Node {
	return h.Span(h.Class("marker "+class), g.If(tooltip != "", h.Title(tooltip)))
}

func buildLegend(entries []series) g.Node {
	return h.Div(h.Class("legend"), g.Map(entries, func(entry series) g.Node {
		return h.Span(buildMarker(entry.Class, ""), g.Text(entry.Name))
	}))
}

func buildHeaderCells(names ...string) g.Node {
	return g.Map(names, func(name string) g.Node { return h.Th(g.Text(name)) })
}

func buildNumberHeader(name, tooltip string) g.Node {
	return h.Th(h.Class("number"), g.If(tooltip != "", h.Title(tooltip)), g.Text(name))
}

// buildNumberCell emphasizes text in the color of severityClass, unless that is empty.
func buildNumberCell(text, severityClass string) g.Node {
	if severityClass == "" {
		return h.Td(h.Class("number"), g.Text(text))
	}
	return h.Td(h.Class("number"), h.Strong(h.Class(severityClass), g.Text(text)))
}

func formatEvidenceFileName(ledgerIndex uint64) string {
	return fmt.Sprintf("evidence-%d.json", ledgerIndex)
}

func buildEvidenceLink(ledgerIndex uint64, text string) g.Node {
	return h.A(h.Href(fmt.Sprint("evidence?index=", ledgerIndex)), h.Download(formatEvidenceFileName(ledgerIndex)),
		g.Text(text))
}

// formatNumber separates thousands with commas.
func formatNumber[T int | uint64](number T) string {
	return message.NewPrinter(language.English).Sprint(number)
}

func formatTime(t time.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }
