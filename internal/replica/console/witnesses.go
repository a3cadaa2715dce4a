package console

import (
	"fmt"
	"maps"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

// buildHealthyWitnessCount emphasizes a count below the set's size, and more so one below the quorum.
func (s *snapshot) buildHealthyWitnessCount(witnesses statustext.Witnesses) g.Node {
	text := fmt.Sprintf("%d of %d", witnesses.HealthyCount, witnesses.MemberCount)
	switch {
	case witnesses.HealthyCount < int(s.Status.GetRequiredWitnessCount()):
		return buildEmphasis("critical", text)
	case witnesses.HealthyCount < witnesses.MemberCount:
		return buildEmphasis("caution", text)
	}
	return g.Text(text)
}

// buildUnhealthyWitnesses names every witness that does not store the ledger, in one row per cause.
func (s *snapshot) buildUnhealthyWitnesses() g.Node {
	t, namesByHealth := newTable(2, "State", "Operators"), statustext.SummarizeWitnesses(s.Status).UnhealthyNames
	for _, health := range slices.Sorted(maps.Keys(namesByHealth)) {
		t.addRow(health, g.Text(statustext.FormatEnum(health)),
			h.Div(h.Class("wide"), buildOperatorLinks(namesByHealth[health])))
	}
	return g.If(len(t.rows) > 0, buildSection("Witnesses", buildHeading("Unhealthy witnesses", nil), t.buildNode()))
}
