package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// minNormalMargin is the least margin that is not emphasized.
const minNormalMargin = 3

func (o *overview) buildPage() g.Node {
	title, state, class := "Keyforge console", "Ready", "online"
	if !o.Status.GetReady() {
		title, state, class = "Not ready: Keyforge console", "Cannot issue keys", "critical"
	}
	return buildDocument(title, h.Meta(g.Attr("http-equiv", "refresh"), h.Content("15")),
		h.Header(h.H1(g.Text("Keyforge")), h.Strong(h.Role("status"), h.Class(class), g.Text(state)),
			h.Small(g.Text("Cluster "), h.Code(h.Title(o.Genesis.ClusterID.String()), g.Textf("%.12s", o.Genesis.ClusterID)),
				g.Textf(", threshold %d of %d, protocol version %d, %s", o.Genesis.Threshold, o.Genesis.CommitteeSize,
					o.ProtocolVersion, formatTime(o.Time)))),
		h.Main(o.buildProblems(), o.buildTotals(), o.buildActivity(), o.buildPool(), o.buildMargins(), o.buildVerdicts()))
}

func (o *overview) buildProblems() g.Node {
	if o.IsCurrent && len(o.Status.GetProblems()) == 0 {
		return nil
	}
	class := "critical"
	if o.Status.GetReady() {
		class = "caution"
	}
	return buildSection("Problems", h.Class(class), buildHeading("Problems", nil),
		g.If(!o.IsCurrent, h.P(g.Text("This replica reaches no quorum, so the page may lack recent records."))),
		g.Map(o.Status.GetProblems(), func(problem *keyforgev1.Problem) g.Node {
			return h.P(g.Text(problem.GetDescription()), g.If(problem.GetRemedy() != "",
				h.Small(h.Br(), g.Text("What to do: "+problem.GetRemedy()))))
		}))
}

func buildNodeMarker(node *keyforgev1.NodeStatus) g.Node {
	if node.GetConnected() {
		return buildMarker("online", node.GetName()+": connected")
	}
	return buildMarker("offline", node.GetName()+": unreachable")
}

func (o *overview) buildTotals() g.Node {
	buildTotal := func(name string, value g.Node, format string, arguments ...any) g.Node {
		return h.Div(buildField(name, h.B(value), h.Small(g.Textf(format, arguments...))))
	}
	counters, status := o.Counters, o.Status
	return buildSection("Totals", h.Dl(h.Class("totals"),
		buildTotal("Keys", g.Text(formatNumber(counters.Keys)), "%s reshares", formatNumber(counters.Reshares)),
		buildTotal("Open sessions", g.Textf("%d", status.GetOpenSessionCount()), "%d disputed, %d queued",
			status.GetDisputedSessionCount(), status.GetQueuedRequestCount()),
		buildTotal("Unanimous sessions", g.Text(formatNumber(counters.UnanimousSessions)),
			"%s disputed, %s aborted", formatNumber(counters.DisputedSessions), formatNumber(counters.AbortedSessions)),
		buildTotal("Verdicts", g.Textf("%d", len(o.Verdicts)), "in %s ledger entries", formatNumber(o.Size)),
		buildTotal("Referee replicas", g.Map(status.GetReferees(), buildNodeMarker), "Leader: %s",
			cmp.Or(status.GetLeader(), "none")),
		buildTotal("Coordinators", g.Map(status.GetCoordinators(), buildNodeMarker), "")))
}

func (o *overview) buildActivity() g.Node {
	links := g.Map(windows, func(w window) g.Node {
		return h.A(h.Href("?window="+w.Name), g.If(w == o.Window, h.Aria("current", "true")), g.Text(w.Name))
	})
	return buildSection("Activity", buildHeading("Activity", h.Nav(h.Aria("label", "Period"), links)),
		h.Div(h.Class("plots"), g.Map(o.Plots, buildFigure)))
}

func buildOperatorMarker(operator *keyforgev1.OperatorStatus) g.Node {
	state := statustext.FormatEnum(operator.GetState())
	return buildMarker(state, fmt.Sprintf("%s: %s, %d late dealings, %d exclusions", operator.GetName(), state,
		operator.GetLateDealingCount(), operator.GetExclusionCount()))
}

func buildDomainRow(d *domain) g.Node {
	var severityClass string
	if d.UnavailableCount > 0 {
		severityClass = "caution"
	}
	return h.Tr(h.Td(g.Text(d.Name)), h.Td(h.Class("wide"), g.Map(d.Operators, buildOperatorMarker)),
		buildNumberCell(formatNumber(d.OnlineCount), ""), buildNumberCell(formatNumber(d.UnavailableCount), severityClass),
		buildNumberCell(formatNumber(d.RetiredCount), ""), buildNumberCell(formatNumber(d.EjectedCount), ""),
		buildNumberCell(formatNumber(d.LateDealingCount), ""), buildNumberCell(formatNumber(d.ExclusionCount), ""))
}

func (o *overview) buildPool() g.Node {
	var states []series
	for _, state := range []string{"online", "offline", "lost", "unregistered", "retired", "ejected"} {
		states = append(states, series{state, state})
	}
	return buildSection("Pool", buildHeading("Pool by failure domain", buildLegend(states)), h.Table(
		h.Tr(buildHeaderCells("Domain", "Operators"),
			buildNumberHeader("Online", ""), buildNumberHeader("Unavailable", "Offline, lost or unregistered"),
			buildNumberHeader("Retired", "Retiring or retired"), buildNumberHeader("Ejected", ""),
			buildNumberHeader("Late dealings", "Dealings that missed a coordinator's deadline, since the leader's election"),
			buildNumberHeader("Exclusions",
				"Sessions that closed without the operator in the qualified set, since the leader's election")),
		g.Map(o.Domains, buildDomainRow)))
}

func buildMarginRow(key keyMargin) g.Node {
	margin, severityClass := fmt.Sprint(key.Margin), ""
	if key.Margin < 0 {
		margin, severityClass = margin+", cannot sign", "critical"
	} else if key.Margin < minNormalMargin {
		severityClass = "caution"
	}
	return h.Tr(h.Td(h.Class("wide"), h.Code(g.Text(key.PublicKey))), buildNumberCell(fmt.Sprint(key.LedgerIndex), ""),
		buildNumberCell(fmt.Sprint(key.LiveCount), ""), buildNumberCell(fmt.Sprint(key.OnlineCount), ""),
		buildNumberCell(margin, severityClass))
}

func (o *overview) buildMargins() g.Node {
	const title = "Keys with the least margin"
	scan, percent := o.Margins.Scan, o.Margins.ProgressPercent
	progress := g.If(percent < 100,
		h.P(g.Textf("A new scan of all keys is at %d%%, and continues while this page is open.", percent)))
	if scan == nil {
		return buildSection("Margins", buildHeading(title, nil), progress)
	}
	var content g.Node
	switch {
	case len(scan.KeyCountByMargin) == 0:
		content = h.P(g.Text("No key has been issued."))
	case len(scan.Keys) == 0:
		content = h.P(g.Text("Every holder of every key is online."))
	default:
		content = h.Table(h.Tr(buildHeaderCells("Public key"), buildNumberHeader("Ledger index", ""),
			buildNumberHeader("Live holders",
				"Repair acts on this count. It includes holders that are offline but not yet lost"),
			buildNumberHeader("Online holders", ""), buildNumberHeader("Margin", "")), g.Map(scan.Keys, buildMarginRow))
	}
	histogram := g.Map(slices.Sorted(maps.Keys(scan.KeyCountByMargin)), func(margin int) g.Node {
		return h.Span(h.B(g.Text(formatNumber(scan.KeyCountByMargin[margin]))), g.Textf(" with margin %d", margin))
	})
	return buildSection("Margins",
		buildHeading(title, h.Small(g.Text("Margin is online holders minus the threshold, at "+formatTime(scan.Time)))),
		h.P(h.Class("legend"), histogram), content, progress)
}

func (o *overview) buildVerdicts() g.Node {
	content := h.P(g.Text("No operator has been ejected."))
	if len(o.Verdicts) > 0 {
		content = h.Table(h.Tr(buildHeaderCells("Time", "Ejected operator", "Offense", "Meaning", "Evidence")),
			g.Map(o.Verdicts, func(v verdict) g.Node {
				return h.Tr(h.Td(g.Text(formatTime(v.Time.ToTime()))), h.Td(h.A(h.Href(fmt.Sprint("verdict?index=", v.LedgerIndex)),
					g.Text(v.Culprit.Name))),
					h.Td(g.Text(v.Offense.String())), h.Td(h.Class("wide"), g.Text(explainOffense(v.Offense))),
					h.Td(buildEvidenceLink(v.LedgerIndex, "Download")))
			}))
	}
	return buildSection("Verdicts", buildHeading("Verdicts", nil), content)
}
