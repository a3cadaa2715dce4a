package console

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	eventPageSize = 100
	// maxAuditQueryCount bounds the queries of one page load, each of which may find nothing.
	maxAuditQueryCount = 64
)

var (
	auditPeriodNames = []string{"1h", "24h", "30d", "all"}
	auditPeriods     = map[string]time.Duration{
		"1h": time.Hour, "24h": 24 * time.Hour, "30d": 30 * 24 * time.Hour, "all": 0}
)

func formatTenantURL(name string) string { return "audit?tenant=" + url.QueryEscape(name) }

func buildTenantLink(name string) g.Node { return buildName(buildLink(formatTenantURL(name), name)) }

// listTenantAccess maps each tenant's name to whether it has a certificate that is not revoked.
func (s *snapshot) listTenantAccess() map[string]bool {
	hasAccess := make(map[string]bool)
	for _, certificate := range s.Registry.ListTenants() {
		hasAccess[certificate.Name] = hasAccess[certificate.Name] || !certificate.IsRevoked
	}
	return hasAccess
}

func buildCertificateState(hasAccess bool) g.Node {
	if hasAccess {
		return g.Text("valid")
	}
	return buildEmphasis("critical", "revoked")
}

func buildTenantListPage(s *snapshot, _ url.Values) (page, error) {
	hasAccess := s.listTenantAccess()
	t := newTable(6, "Tenant", "Spending key", "Recovery key", "Pending key", "Pending since", "Takes effect")
	for _, tenant := range slices.Sorted(maps.Keys(hasAccess)) {
		enrollment, err := s.GetEnrollment(tenant)
		if err != nil {
			return page{}, err
		}
		var active, recovery, pending []byte
		var start, end g.Node
		if enrollment.Active != nil {
			active = enrollment.Active.Key
		}
		if enrollment.Chain != nil {
			recovery = enrollment.Chain.Root.RecoveryKey
		}
		if enrollment.Pending != nil {
			pending, end = enrollment.Pending.Key, g.Text("the delay is about to start")
			if startTime := enrollment.Pending.DelayStart.ToTime(); enrollment.Pending.DelayStart != 0 {
				start, end = g.Text(formatTime(startTime)), buildEmphasis("caution",
					formatTime(startTime.Add(cmp.Or(s.delays.Enrollment, protocol.DefaultEnrollmentDelay))))
			}
		}
		name := g.Group{buildTenantLink(tenant), g.If(!hasAccess[tenant], h.Div(buildCertificateState(false)))}
		t.addRow(tenant, name, buildShortID(active), buildShortID(recovery), buildShortID(pending), start, end)
	}
	return newPage("Tenants", buildSection("Tenants", t.buildNode(), h.P(g.Textf(
		"%s. Each name leads to the tenant's authorizations.",
		formatCount(len(hasAccess), "tenant"))))), nil
}

// parseAuditFilter reads the parameter tenant, or key, which is the ledger index of a generation.
func (s *snapshot) parseAuditFilter(query url.Values) (filter *auditlog.Filter, title string, err error) {
	if tenant := query.Get("tenant"); query.Has("tenant") {
		if !s.Registry.HasTenant(tenant) {
			return nil, "", fmt.Errorf("tenant %.80q: %w", tenant, ledger.ErrNotFound)
		}
		return &auditlog.Filter{Tenant: tenant, IncludesEnrollments: true, IncludesVaultChanges: true},
			"Authorizations of tenant " + tenant, nil
	}
	issueIndex, err := parseLedgerIndex(query.Get("key"))
	if err != nil {
		return nil, "", err
	}
	_, publicKey, err := s.findVault(issueIndex)
	return &auditlog.Filter{PublicKey: publicKey, IncludesVaultChanges: true}, fmt.Sprintf("Authorizations of key %.6x",
		publicKey), err
}

// listLatestEvents returns a page of the events before endIndex, newest first, and the endIndex of the next page, or 0.
// The ledger lists only forward, so each query covers the preceding span, which adapts to the density of the events.
func (s *snapshot) listLatestEvents(
	filter *auditlog.Filter, endIndex uint64,
) (page []*auditlog.Event, _ uint64, _ error) {
	span := uint64(eventPageSize)
	for count := 0; count < maxAuditQueryCount && endIndex > 0 && len(page) < eventPageSize; count++ {
		startIndex := endIndex - min(span, endIndex)
		events, nextIndex, err := s.ListAuditEvents(filter, startIndex, eventPageSize)
		if err != nil {
			return nil, 0, err
		} else if nextIndex < endIndex {
			span = max((endIndex-startIndex)/2, 1)
			continue
		}
		for _, event := range slices.Backward(events) {
			if len(page) == eventPageSize {
				return page, event.LedgerIndex + 1, nil
			} else if event.LedgerIndex < endIndex {
				page = append(page, event)
			}
		}
		endIndex, span = startIndex, 2*(endIndex-startIndex)
	}
	return page, endIndex, nil
}

// buildAuditPage lists events, newest first. Its other parameters are period and end, which is a ledger size.
func buildAuditPage(s *snapshot, query url.Values) (page, error) {
	filter, title, err := s.parseAuditFilter(query)
	endIndex, indexErr := parseLedgerIndex(cmp.Or(query.Get("end"), fmt.Sprint(s.Size)))
	if err := cmp.Or(err, indexErr); err != nil {
		return page{}, err
	}
	periodName := cmp.Or(query.Get("period"), "all")
	period, isKnown := auditPeriods[periodName]
	if !isKnown {
		return page{}, errUnknownPage
	}
	if period > 0 {
		filter.Since = s.Time.Add(-period)
	}
	events, endIndex, err := s.listLatestEvents(filter, min(endIndex, s.Size))
	if err != nil {
		return page{}, err
	}
	t := newTable(6, "Ledger index", "Time", "Kind", "Tenant", "Authorized by", "Details")
	for _, event := range events {
		t.addRow(event.LedgerIndex, g.Textf("%d", event.LedgerIndex), g.Text(formatTime(event.Time)),
			g.Text(formatEventKind(event.Kind)), g.If(event.Tenant != "", buildTenantLink(event.Tenant)),
			buildShortID(event.AuthorizedBy), h.Div(h.Class("wide"), buildEventDetails(event)))
	}
	footer := g.Textf("End of the list, with %s on this page.", formatCount(len(t.rows), "record"))
	if endIndex > 0 {
		query.Set("end", fmt.Sprint(endIndex))
		footer = buildLink("audit?"+query.Encode(), "Next page")
	}
	query.Del("end")
	tabs := buildTabs("Period", auditPeriodNames, periodName, func(name string) string {
		query.Set("period", name)
		return "audit?" + query.Encode()
	})
	var certificate g.Node
	if filter.Tenant != "" {
		certificate = h.P(g.Text("Certificate: "), buildCertificateState(s.listTenantAccess()[filter.Tenant]))
	}
	return newPage(title, buildSection("Authorizations", certificate, tabs, t.buildNode(), h.P(footer), h.P(h.Small(g.Text(
		"A request is recorded before the holders act, so it may have failed; only their logs show that. A record holds "+
			"only a salted digest of its message. With the tenant's salt, `keyforge signature list --message` finds the "+
			"record of a message."))))), nil
}

// formatEventKind keeps an authorization from being read as its result, which the ledger does not record.
func formatEventKind(kind auditlog.Kind) string {
	switch kind {
	case auditlog.KindSign:
		return "signing request"
	case auditlog.KindExport:
		return "export request"
	}
	return string(kind)
}

func buildEventDetails(event *auditlog.Event) g.Node {
	switch {
	case event.IsAuthorization():
		return g.Group{g.Text("Key "), h.A(h.Href("search?query="+event.PublicKey.String()), buildShortID(event.PublicKey)),
			g.Text(", request "), h.Code(g.Text(event.RequestID.String())), g.Text(", outcome not recorded")}
	case event.IsVaultChange():
		return g.Group{g.Text("Key "), h.A(h.Href("search?query="+event.PublicKey.String()), buildShortID(event.PublicKey)),
			g.If(len(event.EndorsedBy) > 0, g.Group{g.Text(", also signed by "), buildShortID(event.EndorsedBy)})}
	case event.Kind == auditlog.KindRecovery, event.Kind == auditlog.KindRestart:
		return buildEmphasis("caution", event.Describe())
	case len(event.SpendingKey) == 0:
		return g.Textf("Enrollment %d", event.Sequence)
	}
	return g.Group{g.Text("Spending key "), buildShortID(event.SpendingKey),
		g.If(len(event.RecoveryKey) > 0, g.Group{g.Text(", recovery key "), buildShortID(event.RecoveryKey)}),
		g.If(len(event.EndorsedBy) > 0, g.Group{g.Text(", also signed by "), buildShortID(event.EndorsedBy)}),
		g.If(event.IsDelayed, g.Textf(", as delayed enrollment %d", event.Sequence))}
}
