package console

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// overview is the data of the main page.
type overview struct {
	*ledger.View
	IsCurrent bool
	Time      time.Time
	Status    *keyforgev1.GetStatusResponse
	Window    window
	Plots     []plot
	Domains   []*domain
	Margins   margins
	Verdicts  []verdict
}

// domain is the part of the pool in one failure domain.
type domain struct {
	Name      string
	Operators []*keyforgev1.OperatorStatus
	// UnavailableCount counts offline, lost and unregistered operators, and RetiredCount includes retiring ones.
	OnlineCount, UnavailableCount, RetiredCount, EjectedCount int
	LateDealingCount, ExclusionCount                          uint64
}

func (c *console) renderOverview(output io.Writer, request *http.Request) (err error) {
	windowName := cmp.Or(request.FormValue("window"), defaultWindowName)
	windowIndex := slices.IndexFunc(windows, func(w window) bool { return w.Name == windowName })
	if windowIndex < 0 {
		return fmt.Errorf("window %q: %w", windowName, ledger.ErrNotFound)
	}
	page := overview{Window: windows[windowIndex]}
	if page.Status, err = c.source.ReadStatus(request.Context()); err != nil {
		return err
	}
	page.View, page.IsCurrent = c.source.ReadView(request.Context())
	page.Time, page.Domains = c.getTime(), listDomains(page.Status.GetOperators())
	buckets, err := readActivity(page.View, page.Time, page.Window.bucketWidth)
	if err != nil {
		return err
	}
	page.Plots = buildPlots(buckets, page.Window.bucketWidth)
	if page.Margins, err = c.margins.advanceScan(page.View, page.Time, maxMarginRowCount); err != nil {
		return err
	}
	for _, recorded := range slices.Backward(page.Registry.Verdicts) {
		page.Verdicts = append(page.Verdicts, newVerdict(page.View, recorded))
	}
	return page.buildPage().Render(output)
}

// listDomains returns the domains with the most unavailable operators first.
func listDomains(operators []*keyforgev1.OperatorStatus) []*domain {
	domainByName := make(map[string]*domain)
	for _, operator := range operators {
		d := cmp.Or(domainByName[operator.GetFailureDomain()], &domain{Name: operator.GetFailureDomain()})
		domainByName[d.Name], d.Operators = d, append(d.Operators, operator)
		d.LateDealingCount += operator.GetLateDealingCount()
		d.ExclusionCount += operator.GetExclusionCount()
		switch operator.GetState() {
		case keyforgev1.OperatorState_OPERATOR_STATE_ONLINE:
			d.OnlineCount++
		case keyforgev1.OperatorState_OPERATOR_STATE_EJECTED:
			d.EjectedCount++
		case keyforgev1.OperatorState_OPERATOR_STATE_RETIRING, keyforgev1.OperatorState_OPERATOR_STATE_RETIRED:
			d.RetiredCount++
		default:
			d.UnavailableCount++
		}
	}
	return slices.SortedFunc(maps.Values(domainByName), func(a, b *domain) int {
		return cmp.Or(cmp.Compare(b.UnavailableCount, a.UnavailableCount), cmp.Compare(a.Name, b.Name))
	})
}
