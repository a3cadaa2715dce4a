package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// Limits that keep a page's cost independent of the size of the ledger.
const (
	plottedSessionCount = 2000
	// maxMarginRowCount is how many of the oldest sessions, which have lost the most holders, are searched.
	maxMarginRowCount = 200_000
	listedKeyCount    = 10
	listedVerdicts    = 50
	bucketCount       = 40
	plotHeight        = 100
)

type page struct {
	*ledger.View
	Plots    []plot
	Domains  []*domain
	Margins  []margin
	Verdicts []verdict
}

type plot struct {
	Title, Peak, Start, End string
	Bars                    []bar
}

type bar struct{ X, Y, Height float64 }

type domain struct {
	Name                              string
	Online, Offline, Retired, Ejected int
}

type margin struct {
	PublicKey           string
	LedgerIndex         uint64
	LiveHolders, Margin int
}

type verdict struct {
	*ledger.Verdict
	Name, Explanation string
}

func buildPage(view *ledger.View) (*page, error) {
	p := &page{View: view, Domains: listDomains(view.Registry)}
	var plotErr, marginErr, verdictErr error
	p.Plots, plotErr = buildPlots(view)
	p.Margins, marginErr = listLeastMargins(view)
	p.Verdicts, verdictErr = listVerdicts(view)
	return p, cmp.Or(plotErr, marginErr, verdictErr)
}

func listDomains(registry *ledger.Registry) []*domain {
	byName := make(map[string]*domain)
	for _, operator := range registry.Operators {
		d := cmp.Or(byName[operator.FailureDomain], &domain{Name: operator.FailureDomain})
		byName[d.Name] = d
		switch {
		case operator.Status == ledger.StatusEjected:
			d.Ejected++
		case operator.Status != ledger.StatusActive:
			d.Retired++
		case operator.IsDrawable() && operator.Availability == ledger.AvailabilityOnline:
			d.Online++
		default:
			d.Offline++
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *domain) int { return cmp.Compare(a.Name, b.Name) })
}

// buildPlots shows the latest issued sessions, by the times of their two records.
func buildPlots(view *ledger.View) ([]plot, error) {
	var closures []*ledger.Closure
	_, err := view.ScanClosures(view.Size-min(view.Size, 2*plottedSessionCount), ledger.MaxScanRowCount, func(closure *ledger.Closure) bool {
		if closure.State.IsIssued() {
			closures = append(closures, closure)
		}
		return true
	})
	if err != nil || len(closures) == 0 {
		return nil, err
	}
	var closeTimes []ledger.Timestamp
	var durations []float64
	for _, closure := range closures {
		opened, openErr := view.GetRecord(closure.OpenIndex)
		closed, closeErr := view.GetRecord(closure.CloseIndex)
		if err := cmp.Or(openErr, closeErr); err != nil {
			return nil, err
		}
		closeTimes, durations = append(closeTimes, closed.Time), append(durations, float64(closed.Time)-float64(opened.Time))
	}
	start, end := slices.Min(closeTimes), slices.Max(closeTimes)
	bucketWidth := max((end-start)/bucketCount+1, 250) // In milliseconds.
	var rates, latencies [bucketCount]float64
	for position, closeTime := range closeTimes {
		bucket := (closeTime - start) / bucketWidth
		rates[bucket] += float64(time.Hour.Milliseconds()) / float64(bucketWidth)
		latencies[bucket] = max(latencies[bucket], durations[position])
	}
	end = start + bucketCount*bucketWidth
	return []plot{newPlot("Keys and reshares per hour", rates[:], start, end), newPlot("Slowest session, in milliseconds", latencies[:], start, end)}, nil
}

func newPlot(title string, values []float64, start, end ledger.Timestamp) plot {
	peak := max(slices.Max(values), 1)
	p := plot{Title: title, Peak: fmt.Sprintf("%.0f", peak), Start: start.ToTime().Format(time.DateTime), End: end.ToTime().Format(time.DateTime)}
	for position, value := range values {
		height := plotHeight * value / peak
		p.Bars = append(p.Bars, bar{X: float64(position), Y: plotHeight - height, Height: height})
	}
	return p
}

func listLeastMargins(view *ledger.View) (margins []margin, err error) {
	_, err = view.ScanClosures(0, maxMarginRowCount, func(closure *ledger.Closure) bool {
		if closure.IsCurrent() {
			liveCount := view.Registry.CountLiveHolders(closure.Members)
			position, _ := slices.BinarySearchFunc(margins, liveCount+1, func(m margin, count int) int { return cmp.Compare(m.LiveHolders, count) })
			margins = slices.Insert(margins, position, margin{LedgerIndex: closure.CloseIndex, LiveHolders: liveCount, Margin: liveCount - int(view.Genesis.Threshold)})
			margins = margins[:min(len(margins), listedKeyCount)]
		}
		return true
	})
	for position := range margins {
		record, err := view.GetKeyRecord(margins[position].LedgerIndex)
		if err != nil {
			return nil, err
		}
		margins[position].PublicKey = fmt.Sprintf("%x", record.PublicKey)
	}
	return margins, err
}

func listVerdicts(view *ledger.View) (verdicts []verdict, err error) {
	all := view.Registry.Verdicts
	for _, recorded := range slices.Backward(all[max(0, len(all)-listedVerdicts):]) {
		evidence, err := view.GetEvidence(recorded.LedgerIndex)
		if err != nil {
			return nil, err
		}
		judged, err := evidence.Judge()
		if err != nil {
			return nil, err
		}
		verdicts = append(verdicts, verdict{recorded, view.Registry.Operators[recorded.Operator].Name, judged.Explanation})
	}
	return verdicts, nil
}
