package console

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

func buildOverviewPage(s *snapshot, query url.Values) (page, error) {
	const title = "Overview"
	if !s.IsCurrent {
		return newPage(title, s.buildProblems(), s.buildTotals(), s.buildUnhealthyWitnesses(),
			g.If(len(s.Registry.Verdicts) > 0, s.buildVerdicts())), nil
	}
	activity, activityErr := s.buildActivity(cmp.Or(query.Get("window"), defaultWindowName))
	margins, err := s.buildMargins()
	domains := s.listDomains()
	return newPage(title, s.buildProblems(), s.buildTotals(), buildOutages(domains), s.buildUnhealthyWitnesses(),
		s.buildRepairs(), margins, activity, buildPool(domains), s.buildVerdicts()), cmp.Or(activityErr, err)
}

func buildConnectedCount(nodes []*keyforgev1.NodeStatus) g.Node {
	unreachable := slices.DeleteFunc(slices.Clone(nodes), (*keyforgev1.NodeStatus).GetConnected)
	text := fmt.Sprintf("%d of %d", len(nodes)-len(unreachable), len(nodes))
	if len(unreachable) > 0 {
		return buildEmphasis("caution", text)
	}
	return g.Text(text)
}

func (s *snapshot) buildTotals() g.Node {
	buildTotal := func(name string, value g.Node, format string, arguments ...any) g.Node {
		return h.Div(buildField(name, h.B(value), h.Small(g.Textf(format, arguments...))))
	}
	counters, status, witnesses := s.Counters, s.Status, statustext.SummarizeWitnesses(s.Status)
	return buildSection("Totals", h.Dl(h.Class("totals"),
		g.If(s.IsCurrent, g.Group{
			buildTotal("Issued keys", buildNumber(counters.Keys), "%s", formatCount(counters.Reshares, "reshare")),
			buildTotal("Open sessions", g.Textf("%d", status.GetOpenSessionCount()), "%d disputed, %d queued",
				status.GetDisputedSessionCount(), status.GetQueuedRequestCount()),
			buildTotal("Unanimous sessions", buildNumber(counters.UnanimousSessions), "%s disputed, %s aborted",
				formatNumber(counters.DisputedSessions), formatNumber(counters.AbortedSessions)),
			buildTotal("Verdicts", buildNumber(len(s.Registry.Verdicts)), "in a ledger of size %s", formatNumber(s.Size))}),
		buildTotal("Connected replicas", buildConnectedCount(status.GetReferees()), "Leader: %s",
			cmp.Or(status.GetLeader(), "none")),
		buildTotal("Connected coordinators", buildConnectedCount(status.GetCoordinators()), ""),
		g.If(witnesses.MemberCount > 0, buildTotal("Healthy witnesses", s.buildHealthyWitnessCount(witnesses),
			"%d needed; %s uncertified", status.GetRequiredWitnessCount(), formatNumber(status.GetUncertifiedEntryCount())))))
}

func (s *snapshot) buildActivity(windowName string) (g.Node, error) {
	index := slices.IndexFunc(windows, func(w window) bool { return w.Name == windowName })
	if index < 0 {
		return nil, fmt.Errorf("window %q: %w", windowName, ledger.ErrNotFound)
	}
	buckets, err := readActivity(s.View, s.Time, windows[index].bucketWidth)
	var names []string
	for _, w := range windows {
		names = append(names, w.Name)
	}
	tabs := buildTabs("Period", names, windowName, func(name string) string { return "?window=" + name + "#activity" })
	return buildSection("Activity", h.ID("activity"), buildHeading("Activity", tabs),
		h.Div(h.Class("plots"), g.Map(buildPlots(buckets, windows[index].bucketWidth), buildFigure))), err
}

func (s *snapshot) buildMargins() (g.Node, error) {
	const title = "Keys with the least margin"
	scan, percent := s.Margins.Scan, s.Margins.ProgressPercent
	progress := g.If(percent < 100,
		h.P(g.Textf("A new scan of all keys is at %d%%, and continues while this page is open.", percent)))
	if scan == nil {
		return buildSection("Margins", buildHeading(title, nil), progress), nil
	}
	var links g.Group
	keyCount, fullMargin := 0, int(s.Genesis.CommitteeSize)-int(s.Genesis.Threshold)
	for _, margin := range slices.Sorted(maps.Keys(scan.KeyCountByMargin)) {
		keyCount += scan.KeyCountByMargin[margin]
		if margin < fullMargin {
			links = append(links, buildLink(fmt.Sprint("keys?max_margin=", margin),
				fmt.Sprintf("%s at margin %d or less", formatCount(keyCount, "key"), margin)))
		}
	}
	if len(links) == 0 && len(scan.Keys) > 0 {
		links = g.Group{g.Text("Every holder can sign, but these keys have a holder that is leaving the pool.")}
	} else if len(links) == 0 {
		links = g.Group{g.Text("No key lacks a holder.")}
	}
	table, err := scan.buildKeyTable(scan.Keys)
	return buildSection("Margins",
		buildHeading(title, h.Small(g.Text("Counted at "+formatTime(scan.Time)))),
		h.P(h.Class("links"), links), table, progress), err
}
