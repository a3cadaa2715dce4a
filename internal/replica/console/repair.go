package console

import (
	"net/url"
	"time"

	g "maragu.dev/gomponents"

	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

// buildRepairs returns nil while no repair is running.
func (s *snapshot) buildRepairs() g.Node {
	table := newTable(1, "Cause", "Keys done", "Total", "Per second", "Started", "Expected end")
	buildTime := func(text string) g.Node {
		parsed, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return buildEmphasis("caution", "no recent progress")
		}
		return g.Text(formatTime(parsed))
	}
	for _, repair := range s.Status.GetRepairs() {
		cause := g.Text(statustext.FormatRepairCause(repair))
		if name := repair.GetOperator(); name != "" {
			cause = buildLink("keys?operator="+url.QueryEscape(name), statustext.FormatRepairCause(repair))
		}
		table.addRow(statustext.FormatRepairCause(repair), cause,
			buildNumber(repair.GetTotalKeyCount()-repair.GetRemainingKeyCount()), buildNumber(repair.GetTotalKeyCount()),
			g.Text(statustext.FormatRepairRate(repair)), buildTime(repair.GetStartTime()),
			buildTime(repair.GetExpectedEndTime()))
	}
	return g.If(len(table.rows) > 0, buildSection("Repairs", buildHeading("Repairs", nil), table.buildNode()))
}
