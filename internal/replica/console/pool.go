package console

import (
	"cmp"
	"maps"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// domain is the part of the pool in one failure domain.
type domain struct {
	name      string
	operators []operatorDescription
	// unavailableCount counts the operators that need attention, which no other count includes.
	onlineCount, unavailableCount, retiringCount, retiredCount, ejectedCount int
	lateDealingCount, exclusionCount                                         uint64
}

// listDomains returns the domains with the most unavailable operators first.
func (s *snapshot) listDomains() []*domain {
	domainByName := make(map[string]*domain)
	for _, entry := range s.Registry.Operators {
		operator := s.describeOperator(entry)
		d := cmp.Or(domainByName[operator.FailureDomain], &domain{name: operator.FailureDomain})
		domainByName[d.name], d.operators = d, append(d.operators, operator)
		d.lateDealingCount += operator.reported.GetLateDealingCount()
		d.exclusionCount += operator.reported.GetExclusionCount()
		switch {
		case operator.needsAttention():
			d.unavailableCount++
		case operator.Status == state.StatusActive:
			d.onlineCount++
		case operator.Status == state.StatusRetiring:
			d.retiringCount++
		case operator.Status == state.StatusEjected:
			d.ejectedCount++
		default:
			d.retiredCount++
		}
	}
	return slices.SortedFunc(maps.Values(domainByName), func(a, b *domain) int {
		return cmp.Or(cmp.Compare(b.unavailableCount, a.unavailableCount), cmp.Compare(a.name, b.name))
	})
}

func buildPool(domains []*domain) g.Node {
	var states []series
	for _, state := range []string{"online", "offline", "lost", unprovenState, "unregistered", "retiring", "retired",
		"ejected"} {
		states = append(states, series{state, state})
	}
	t := newTable(2, "Domain", "Operators", "Online", "Unavailable", "Retiring", "Retired", "Ejected",
		"Late dealings", "Exclusions")
	for _, d := range domains {
		unavailable := buildNumber(d.unavailableCount)
		if d.unavailableCount > 0 {
			unavailable = buildEmphasis("caution", formatNumber(d.unavailableCount))
		}
		markers := g.Map(d.operators, func(o operatorDescription) g.Node {
			return buildMarker(o.state, h.Title(o.Name+": "+o.state))
		})
		t.addRow(d.name, buildDomainLink(d.name), h.Div(h.Class("wide"), markers), buildNumber(d.onlineCount), unavailable,
			buildNumber(d.retiringCount), buildNumber(d.retiredCount), buildNumber(d.ejectedCount),
			buildNumber(d.lateDealingCount), buildNumber(d.exclusionCount))
	}
	return buildSection("Pool", buildHeading("Pool by failure domain", buildLegend(states)), t.buildNode(),
		buildOperatorTerms())
}

// buildOutages names every unavailable operator, in one row per domain, state and start time.
func buildOutages(domains []*domain) g.Node {
	t := newTable(4, "Domain", "State", "Since", "Operators")
	for _, d := range domains {
		var firstOperators []operatorDescription
		namesByOutage := make(map[string][]string)
		getOutageKey := func(o operatorDescription) string { return d.name + o.state + o.formatStateTime() }
		for _, o := range d.operators {
			if key := getOutageKey(o); o.needsAttention() {
				namesByOutage[key] = append(namesByOutage[key], o.Name)
				if len(namesByOutage[key]) == 1 {
					firstOperators = append(firstOperators, o)
				}
			}
		}
		for _, o := range firstOperators {
			t.addRow(getOutageKey(o), buildName(g.Text(d.name)), o.buildState(), g.Text(o.formatStateTime()),
				h.Div(h.Class("wide"), buildOperatorLinks(namesByOutage[getOutageKey(o)])))
		}
	}
	return g.If(len(t.rows) > 0, buildSection("Outages", buildHeading("Unavailable operators", nil), t.buildNode()))
}
