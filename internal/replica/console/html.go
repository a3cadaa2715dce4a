package console

import (
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"
)

func buildSection(label string, children ...g.Node) g.Node {
	return h.Section(h.Aria("label", label), h.Data("key", label), g.Group(children))
}

func buildHeading(title string, aside g.Node) g.Node {
	return h.Div(h.Class("heading"), h.H2(g.Text(title)), aside)
}

func buildField(name string, value ...g.Node) g.Node {
	return g.Group{h.Dt(g.Text(name)), h.Dd(value...)}
}

func buildMarker(class string, attributes ...g.Node) g.Node {
	return h.Span(h.Class("marker "+class), g.Group(attributes))
}

func buildLegend(entries []series) g.Node {
	return h.Div(h.Class("legend"), g.Map(entries, func(entry series) g.Node {
		return h.Span(buildMarker(entry.Class), g.Text(entry.Name))
	}))
}

func buildLink(target, text string) g.Node { return h.A(h.Href(target), g.Text(text)) }

// buildName wraps a long name instead of widening its column.
func buildName(name g.Node) g.Node { return h.Span(h.Class("name"), name) }

func buildEmphasis(class, text string) g.Node { return h.Strong(h.Class(class), g.Text(text)) }

// showIfCurrent hides a value that only a leader with a quorum knows.
func (s *snapshot) showIfCurrent(value g.Node) g.Node {
	if !s.IsCurrent {
		return g.Text("unknown")
	}
	return value
}

type integer interface{ int | int64 | uint64 }

func buildNumber[T integer](number T) g.Node { return g.Text(formatNumber(number)) }

// formatCount returns count and noun, which has a regular plural.
func formatCount[T integer](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatNumber(count) + " " + noun
}

// buildShortID shows the start of an ID, which search accepts. Its tooltip has the rest.
func buildShortID(id []byte) g.Node {
	return g.If(len(id) > 0, h.Code(h.Title(fmt.Sprintf("%x", id)), g.Textf("%.6x", id)))
}

// buildTabs links to the URL of each name, and marks current.
func buildTabs(label string, names []string, current string, formatURL func(name string) string) g.Node {
	return h.Nav(h.Aria("label", label), g.Map(names, func(name string) g.Node {
		return h.A(h.Href(formatURL(name)), g.If(name == current, h.Aria("current", "true")), g.Text(name))
	}))
}

func formatEvidenceFileName(ledgerIndex uint64) string {
	return fmt.Sprintf("evidence-%d.json", ledgerIndex)
}

func buildEvidenceLink(ledgerIndex uint64, text string) g.Node {
	return h.A(h.Href(fmt.Sprint("evidence?index=", ledgerIndex)), h.Download(formatEvidenceFileName(ledgerIndex)),
		g.Text(text))
}

// formatNumber separates thousands with commas.
func formatNumber[T integer](number T) string {
	return message.NewPrinter(language.English).Sprint(number)
}

func formatTime(t time.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }
