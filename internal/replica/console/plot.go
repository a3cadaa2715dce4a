package console

import (
	"fmt"
	"math"
	"time"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"
)

const (
	valueTickCount = 4
	timeTickCount  = 4
)

// plot is a chart of stacked bars. Offsets are percentages of its area, from the top left.
type plot struct {
	Title string
	// Summary gives the main figures as text. The default is the tooltip of the last bar that is not empty.
	Summary               string
	Series                []series
	Columns               []column
	ValueTicks, TimeTicks []tick
}

// series is one layer of the bars. Class is the CSS class of its color.
type series struct{ Name, Class string }

type column struct {
	X        float64
	Tooltip  string
	Segments []segment
}

type segment struct {
	Y, Height float64
	Class     string
}

type tick struct {
	Offset float64
	Label  string
}

func buildPlots(buckets []bucket, bucketWidth time.Duration) []plot {
	bucketsPerHour := float64(time.Hour) / float64(bucketWidth)
	rate := plot{Title: "New keys per hour", Series: []series{{"unanimous", "primary"}, {"after a dispute", "caution"}}}
	rate.addColumns(buckets, func(b *bucket) ([]float64, string) {
		return []float64{bucketsPerHour * float64(b.unanimousCount), bucketsPerHour * float64(b.disputedCount)},
			fmt.Sprintf("%d unanimous, %d disputed", b.unanimousCount, b.disputedCount)
	})
	var keyCount, reshareCount, abortedCount int
	for _, b := range buckets {
		keyCount += b.unanimousCount + b.disputedCount
		reshareCount, abortedCount = reshareCount+b.reshareCount, abortedCount+b.abortedCount
	}
	formatRate := func(keyCount float64) string { return formatNumber(int(math.Round(bucketsPerHour * keyCount))) }
	last := buckets[len(buckets)-1]
	rate.Summary = fmt.Sprintf("%s in this period: %s per hour, and %s per hour in the last bar",
		formatCount(keyCount, "new key"), formatRate(float64(keyCount)/bucketCount),
		formatRate(float64(last.unanimousCount+last.disputedCount)))
	others := plot{Title: "Other sessions per hour", Series: []series{{"reshares", "secondary"}, {"aborted", "critical"}}}
	others.addColumns(buckets, func(b *bucket) ([]float64, string) {
		return []float64{bucketsPerHour * float64(b.reshareCount), bucketsPerHour * float64(b.abortedCount)},
			fmt.Sprintf("%s, %d aborted", formatCount(b.reshareCount, "reshare"), b.abortedCount)
	})
	others.Summary = fmt.Sprintf("%s and %s in this period", formatCount(reshareCount, "reshare"),
		formatCount(abortedCount, "aborted session"))
	latency := plot{Title: "Session latency in milliseconds", Series: []series{{"median", "primary"},
		{"95th percentile", "secondary"}}}
	latency.addColumns(buckets, func(b *bucket) ([]float64, string) {
		median, tail := b.getQuantile(0.5), b.getQuantile(0.95)
		return []float64{float64(median.Milliseconds()), float64((tail - median).Milliseconds())},
			fmt.Sprintf("median %s, 95th percentile %s, of %s", median, tail,
				formatCount(len(b.durations), "sampled session"))
	})
	return []plot{rate, others, latency}
}

// addColumns adds one column per bucket, and the axes. describeBucket returns one value per series.
func (p *plot) addColumns(buckets []bucket, describeBucket func(*bucket) (values []float64, tooltip string)) {
	var maxTotal float64
	for index := range buckets {
		values, _ := describeBucket(&buckets[index])
		var total float64
		for _, value := range values {
			total += value
		}
		maxTotal = max(maxTotal, total)
	}
	step := roundTickStep(maxTotal / valueTickCount)
	for index := range valueTickCount + 1 {
		p.ValueTicks = append(p.ValueTicks, tick{100 - 100*float64(index)/valueTickCount, formatNumber(index * step)})
	}
	for index := range buckets {
		values, tooltip := describeBucket(&buckets[index])
		label := buckets[index].startTime.UTC().Format(time.TimeOnly)
		c, y := column{X: 100 * float64(index) / bucketCount, Tooltip: label + " UTC: " + tooltip}, 100.0
		for seriesIndex, value := range values {
			if height := 100 * value / float64(step*valueTickCount); height > 0 {
				y, p.Summary = y-height, "Last bar, "+c.Tooltip
				c.Segments = append(c.Segments, segment{y, height, p.Series[seriesIndex].Class})
			}
		}
		p.Columns = append(p.Columns, c)
		if index%(bucketCount/timeTickCount) == 0 {
			p.TimeTicks = append(p.TimeTicks, tick{c.X, label})
		}
	}
}

// roundTickStep returns the least of 1, 2, 3, 5, 10, 20, ... that is at least minStep.
func roundTickStep(minStep float64) int {
	for power := 1; ; power *= 10 {
		for _, factor := range []int{1, 2, 3, 5} {
			if float64(factor*power) >= minStep {
				return factor * power
			}
		}
	}
}

func buildPercentAttribute(name string, value float64) g.Node {
	return g.Attr(name, fmt.Sprintf("%.2f%%", value))
}

func buildFigure(p plot) g.Node {
	valueAxis := g.Map(p.ValueTicks, func(t tick) g.Node {
		return g.Group{g.El("line", g.Attr("x2", "100%"), buildPercentAttribute("y1", t.Offset),
			buildPercentAttribute("y2", t.Offset)),
			g.El("text", g.Attr("x", "-6"), buildPercentAttribute("y", t.Offset), g.Attr("dy", "4"),
				g.Attr("text-anchor", "end"), g.Text(t.Label))}
	})
	timeAxis := g.Map(p.TimeTicks, func(t tick) g.Node {
		return g.El("text", buildPercentAttribute("x", t.Offset), g.Attr("y", "100%"), g.Attr("dy", "16"), g.Text(t.Label))
	})
	columns := g.Map(p.Columns, func(c column) g.Node {
		horizontal := g.Group{buildPercentAttribute("x", c.X), buildPercentAttribute("width", 84.0/bucketCount)}
		return g.El("g", h.TitleEl(g.Text(c.Tooltip)), g.El("rect", horizontal, h.Height("100%")),
			g.Map(c.Segments, func(s segment) g.Node {
				return g.El("rect", h.Class(s.Class), horizontal, buildPercentAttribute("y", s.Y), buildPercentAttribute("height",
					s.Height))
			}))
	})
	return h.Figure(h.FigCaption(h.H3(g.Text(p.Title)), buildLegend(p.Series)),
		h.Div(h.Class("area"), h.SVG(h.Role("img"), h.Aria("label", p.Title), valueAxis, timeAxis, columns)),
		h.Small(g.Text(p.Summary)))
}
