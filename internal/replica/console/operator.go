package console

import (
	"fmt"
	"net/url"
	"slices"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

// unprovenState is that of an online operator that failed the latest possession check of some key.
const unprovenState = "unproven shares"

// operatorDescription joins an operator's registry entry and the leader's status of it.
type operatorDescription struct {
	*state.Operator
	// reported is nil if the state is unknown.
	reported *keyforgev1.OperatorStatus
	// state is also a CSS class.
	state string
}

func (s *snapshot) describeOperator(operator *state.Operator) operatorDescription {
	// The status lists operators by ID.
	switch all := s.Status.GetOperators(); {
	case int(operator.ID) >= len(all) || !s.IsCurrent && !operator.IsRemoved():
		return operatorDescription{operator, nil, "unknown"}
	case operator.Status == state.StatusRetiring && operator.IsUnavailable():
		return operatorDescription{operator, all[operator.ID], "offline while retiring"}
	case !operator.IsUnavailable() && s.Margins.Scan != nil && s.Margins.Scan.FailureCounts[operator.ID] > 0:
		return operatorDescription{operator, all[operator.ID], unprovenState}
	default:
		return operatorDescription{operator, all[operator.ID], statustext.FormatEnum(all[operator.ID].GetState())}
	}
}

// needsAttention reports whether the operator is known to be offline, lost or unregistered, or to lack shares.
func (o operatorDescription) needsAttention() bool {
	return o.reported != nil && !o.IsRemoved() &&
		(o.IsUnavailable() || o.GetCurrentEpoch() == nil || o.state == unprovenState)
}

func (o operatorDescription) buildState() g.Node {
	return g.Group{buildMarker(o.state), g.Text(o.state)}
}

// formatStateTime returns when the ledger recorded the operator's state, or "".
func (o operatorDescription) formatStateTime() string {
	switch {
	case o.Verdict != nil:
		return formatTime(o.Verdict.Time.ToTime())
	case o.AvailabilityTime != 0 && (o.needsAttention() || o.state == "online"):
		return formatTime(o.AvailabilityTime.ToTime())
	}
	return ""
}

func formatOperatorURL(name string) string { return "operator?name=" + url.QueryEscape(name) }

func buildOperatorLink(name string) g.Node {
	return h.A(h.Class("name"), h.Href(formatOperatorURL(name)), g.Text(name))
}

func buildOperatorLinks(names []string) (links g.Group) {
	for index, name := range names {
		links = append(links, g.If(index > 0, g.Text(", ")), buildOperatorLink(name))
	}
	return links
}

func buildDomainLink(name string) g.Node {
	return buildName(buildLink("operators?domain="+url.QueryEscape(name), name))
}

func (s *snapshot) findOperator(name string) (*state.Operator, error) {
	if operator := s.Registry.FindOperatorByName(name); operator != nil {
		return operator, nil
	}
	return nil, fmt.Errorf("operator %q: %w", name, ledger.ErrNotFound)
}

func (s *snapshot) listOperators(isIncluded func(*state.Operator) bool) []*state.Operator {
	return slices.DeleteFunc(slices.Clone(s.Registry.Operators), func(o *state.Operator) bool { return !isIncluded(o) })
}

func (s *snapshot) buildOperatorTable(operators []*state.Operator) g.Node {
	t := newTable(4, "Operator", "Domain", "State", "Since", "Keys", "Late dealings", "Exclusions")
	for _, entry := range operators {
		o := s.describeOperator(entry)
		t.addRow(o.ID, buildOperatorLink(o.Name), buildName(g.Text(o.FailureDomain)), o.buildState(),
			g.Text(o.formatStateTime()), buildNumber(o.CountKeys()),
			s.showIfCurrent(buildNumber(o.reported.GetLateDealingCount())),
			s.showIfCurrent(buildNumber(o.reported.GetExclusionCount())))
	}
	return buildSection("Operators", t.buildNode(), h.P(g.Text(formatCount(len(operators), "operator"))),
		buildOperatorTerms())
}

func buildOperatorTerms() g.Node {
	return h.P(h.Small(g.Text("An operator is "), h.Dfn(g.Text("lost")), g.Text(" once it has been offline for so long "+
		"that repair replaces it. A "), h.Dfn(g.Text("retiring")),
		g.Text(" operator still holds keys, and must keep running until it is retired. A "),
		h.Dfn(g.Text("late dealing")), g.Text(" made a session wait, and an "),
		h.Dfn(g.Text("exclusion")), g.Text(" is a key that was issued without the operator's dealing. Both count from "+
			"the leader's election, and neither ejects.")))
}

func buildOperatorListPage(s *snapshot, query url.Values) (page, error) {
	title, domain := "Operators", query.Get("domain")
	if domain != "" {
		title += " in " + domain
	}
	return newPage(title, s.buildOperatorTable(s.listOperators(func(operator *state.Operator) bool {
		return domain == "" || operator.FailureDomain == domain
	}))), nil
}

func buildOperatorPage(s *snapshot, query url.Values) (page, error) {
	entry, err := s.findOperator(query.Get("name"))
	if err != nil {
		return page{}, err
	}
	o, epochs := s.describeOperator(entry), newTable(1, "Epoch", "Keys", "Open sessions")
	for _, epoch := range slices.Backward(o.Epochs) {
		epochs.addRow(epoch.Keys.Epoch, g.Textf("Epoch %d", epoch.Keys.Epoch), buildNumber(epoch.GetKeyCount()),
			s.showIfCurrent(buildNumber(epoch.GetSessionCount())))
	}
	fields := g.Group{
		buildField("State", o.buildState(), g.If(o.formatStateTime() != "", g.Text(" since "+o.formatStateTime()))),
		buildField("Failure domain", buildDomainLink(o.FailureDomain)),
		buildField("Signing key", h.Code(g.Text(o.SigningKey.String()))),
		buildField("Member of", buildLink("keys?operator="+url.QueryEscape(o.Name), formatCount(o.CountKeys(), "key"))),
		buildField("Sessions", s.showIfCurrent(g.Textf("%s and %s since the leader's election",
			formatCount(o.reported.GetLateDealingCount(), "late dealing"),
			formatCount(o.reported.GetExclusionCount(), "exclusion")))),
	}
	if health := o.reported.GetWitnessHealth(); health != keyforgev1.WitnessHealth_WITNESS_HEALTH_UNSPECIFIED {
		fields = append(fields, buildField("Witness", g.Text(statustext.FormatEnum(health))))
	}
	if scan := s.Margins.Scan; scan != nil && scan.FailureCounts[o.ID] > 0 {
		fields = append(fields, buildField("Shares", buildEmphasis("critical",
			"Cannot prove its share of "+formatCount(scan.FailureCounts[o.ID], "checked key"))))
	}
	if o.Verdict != nil {
		fields = append(fields,
			buildField("Verdict", buildLink(formatVerdictURL(o.Verdict.LedgerIndex), explainOffense(o.Verdict.Offense))))
	}
	return newPage(o.Name, buildSection("Operator", h.Dl(h.Class("fields"), fields)),
		g.If(len(o.Epochs) > 0, buildSection("Epochs", buildHeading("Epochs", nil), epochs.buildNode()))), nil
}
