package inventory_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (f fixture) countMissingLinks() (linkCount int) {
	for _, missing := range f.ListMissingKeys(f.Leader).Records {
		if strings.Contains(missing.Description, "replaced its spending key") {
			linkCount++
		}
	}
	return linkCount
}

func TestReturnedLinkIsNotListedAsMissing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.abandonReplacement()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LinkReport](m) }
	f.RequireEqual("the missing link count before the return", f.countMissingLinks(), 1)
	f.Intercept = nil
	f.requireReplacement("kept", "abandoned", 6*time.Second)
	f.RequireEqual("the missing link count after the return", f.countMissingLinks(), 0)
	f.commitTenantRecord(ledgertest.NewLink(f.Leader.GetView(), f.tenant, deriveSigner("next")))
	f.RequireEqual("the missing link count after a later link", f.countMissingLinks(), 0)
}

func TestOutrankedLinkIsListedAsMissing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.abandonReplacement()
	f.confirmKey("kept")
	f.Intercept = nil
	f.Loop.Advance(6 * time.Second)
	f.RequireEqual("the missing link count", f.countMissingLinks(), 1)
}

func TestAuditListingSinceTheLastPollHasAReturnedLink(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.abandonReplacement()
	filter := &auditlog.Filter{Tenant: f.tenant, IncludesEnrollments: true,
		Since: f.ReadWallClock().Truncate(time.Millisecond)}
	f.Intercept = nil
	f.WaitUntil("the link is recorded", 6*time.Second, func() bool { return f.checkActiveKey("abandoned") == nil })
	events, _, err := f.Leader.GetView().ListAuditEvents(filter, 0, 10)
	if err != nil || len(events) != 1 || events[0].Kind != auditlog.KindReplacement {
		t.Fatalf("the listing has %d events and error %v, expected one replacement", len(events), err)
	}
}
