package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
)

const (
	// minRowDuration omits the rows of rare phases.
	minRowDuration = 100 * time.Microsecond
	slowCauseCount = 6
)

// table is a Markdown table under construction.
type table struct{ strings.Builder }

func newTable(title string, columns ...string) *table {
	t := new(table)
	fmt.Fprintf(t, "\n%s\n\n", title)
	t.addRow(columns...)
	t.WriteString(strings.Repeat("|---", len(columns)) + "|\n")
	return t
}

func (t *table) addRow(cells ...string) { fmt.Fprintf(t, "| %s |\n", strings.Join(cells, " | ")) }

func formatMilliseconds(duration time.Duration) string {
	if duration >= 10*time.Millisecond {
		return fmt.Sprintf("%.0f", duration.Seconds()*1000)
	}
	return fmt.Sprintf("%.1f", duration.Seconds()*1000)
}

// FormatMarkdown returns the tables that docs/testing.md describes.
func (t *Timeline) FormatMarkdown() string {
	var latencies []time.Duration
	for _, r := range t.requests {
		latencies = append(latencies, r.getLatency())
	}
	period := (t.endTime - t.startTime).Seconds()
	return fmt.Sprintf("%d creates in %.1f s, %.1f a second. From a replica's receipt of the request to the certified "+
		"key: p50 %s ms, p90 %s ms, p99 %s ms.\n", len(t.requests), period, float64(len(t.requests))/period,
		formatMilliseconds(getPercentile(latencies, 50)), formatMilliseconds(getPercentile(latencies, 90)),
		formatMilliseconds(getPercentile(latencies, 99))) +
		t.formatArrivals() + t.formatPaths() + t.formatSlowCauses() + t.formatMachines()
}

// arrivals holds, for each request, when 50%, 90% and all of the nodes had received their first message of one type.
type arrivals struct {
	times              [3][]time.Duration
	messageCount, size int
}

func (t *Timeline) collectArrivals() map[string]*arrivals {
	byType := make(map[string]*arrivals)
	for _, r := range t.requests {
		times, isSeen := make(map[string][]time.Duration), make(map[[2]any]bool)
		for _, e := range r.events {
			if e.Kind != tracing.EventReceived {
				continue
			}
			if byType[e.MessageType] == nil {
				byType[e.MessageType] = new(arrivals)
			}
			byType[e.MessageType].messageCount++
			byType[e.MessageType].size += int(e.Size)
			if key := [2]any{e.MessageType, [2]uint32{e.PeerID, e.span.node.ID}}; !isSeen[key] {
				isSeen[key] = true
				times[e.MessageType] = append(times[e.MessageType], e.Time-r.start.Time)
			}
		}
		for messageType, durations := range times {
			for index, percent := range []int{50, 90, 100} {
				byType[messageType].times[index] = append(byType[messageType].times[index], getPercentile(durations, percent))
			}
		}
	}
	return byType
}

func sortMessageTypes(byType map[string]*arrivals) []string {
	return slices.SortedFunc(maps.Keys(byType), func(a, b string) int {
		return cmp.Compare(getPercentile(byType[a].times[0], 50), getPercentile(byType[b].times[0], 50))
	})
}

func (t *Timeline) formatArrivals() string {
	result := newTable("When each link's first message of a type had arrived, in ms after the request (p50 / p99):",
		"message", "per key", "KB per key", "half", "90%", "last")
	byType, requestCount := t.collectArrivals(), float64(len(t.requests))
	for _, messageType := range sortMessageTypes(byType) {
		a := byType[messageType]
		cells := []string{messageType, fmt.Sprintf("%.1f", float64(a.messageCount)/requestCount),
			fmt.Sprintf("%.0f", float64(a.size)/requestCount/1000)}
		for _, times := range a.times {
			cells = append(cells, formatMilliseconds(getPercentile(times, 50))+" / "+
				formatMilliseconds(getPercentile(times, 99)))
		}
		if float64(len(a.times[0])) >= requestCount/100 {
			result.addRow(cells...)
		}
	}
	return result.String()
}

func (t *Timeline) formatPaths() string {
	type cellKey struct {
		phase    string
		activity Activity
	}
	result := newTable("The critical path, in mean ms (fastest 90% / slowest 1%):",
		slices.Concat([]string{"until"}, activityNames[:], []string{"sum"})...)
	addRow := func(phase string, getKey func(segment) cellKey) {
		fast, slow := sumPaths(t.listFastRequests(), getKey), sumPaths(t.listSlowRequests(), getKey)
		cells := []string{phase}
		var fastSum, slowSum time.Duration
		for activity := range activityCount {
			key := cellKey{phase, activity}
			fastSum, slowSum = fastSum+fast[key], slowSum+slow[key]
			cells = append(cells, formatMilliseconds(fast[key])+" / "+formatMilliseconds(slow[key]))
		}
		if max(fastSum, slowSum) >= minRowDuration {
			result.addRow(append(cells, formatMilliseconds(fastSum)+" / "+formatMilliseconds(slowSum))...)
		}
	}
	for _, phase := range append(sortMessageTypes(t.collectArrivals()), finalPhase) {
		addRow(phase, func(s segment) cellKey { return cellKey{s.phase, s.activity} })
	}
	addRow("total", func(s segment) cellKey { return cellKey{"total", s.activity} })
	return result.String()
}

// formatSlowCauses lists the segments that took longest in the slowest requests, relative to the others.
func (t *Timeline) formatSlowCauses() string {
	getKey := func(s segment) [3]string { return [3]string{s.phase, activityNames[s.activity], s.node.Host} }
	excess := sumPaths(t.listSlowRequests(), getKey)
	for key, duration := range sumPaths(t.listFastRequests(), getKey) {
		excess[key] -= duration
	}
	result := newTable("What the slowest 1% spent more time on than the fastest 90%:", "until", "activity", "machine",
		"mean ms more")
	keys := slices.SortedFunc(maps.Keys(excess), func(a, b [3]string) int { return cmp.Compare(excess[b], excess[a]) })
	for _, key := range keys[:min(len(keys), slowCauseCount)] {
		result.addRow(key[0], key[1], key[2], formatMilliseconds(excess[key]))
	}
	return result.String()
}

// machine is the usage of one host while requests started.
type machine struct {
	name  string
	roles map[string]bool
	// cpuSeconds lists the user, kernel, I/O wait, steal and idle time.
	cpuSeconds [5]float64
	// maxLoopTime and maxDiskTime are those of its busiest node.
	maxLoopTime, maxDiskTime time.Duration
	sentBytes                int
}

func (t *Timeline) isMeasured(time time.Duration) bool {
	return t.startTime <= time && time <= t.endTime
}

func (t *Timeline) measureMachines() map[string]*machine {
	machines := make(map[string]*machine)
	for _, trace := range t.cluster.traces {
		m := cmp.Or(machines[trace.Node.Host], &machine{name: trace.Node.Host, roles: make(map[string]bool)})
		machines[m.name], m.roles[trace.Node.Role] = m, true
		var loopTime, diskTime time.Duration
		for _, s := range trace.Spans {
			if !t.isMeasured(s.StartTime) {
				continue
			}
			loopTime += s.EndTime - s.StartTime
			if s.Cause == eventloop.CauseWork && s.ParentID != 0 && diskWorkPattern.MatchString(s.WorkName) {
				diskTime += s.ReadyTime - s.TriggerTime
			}
			for _, e := range s.Events {
				if e.Kind == tracing.EventSent {
					m.sentBytes += int(e.Size)
				}
			}
		}
		m.maxLoopTime, m.maxDiskTime = max(m.maxLoopTime, loopTime), max(m.maxDiskTime, diskTime)
		samples := slices.DeleteFunc(slices.Clone(trace.Samples), func(s tracing.HostSample) bool {
			return !t.isMeasured(s.Time)
		})
		if len(samples) > 1 {
			first, last := samples[0], samples[len(samples)-1]
			m.cpuSeconds = [5]float64{last.UserSeconds - first.UserSeconds, last.KernelSeconds - first.KernelSeconds,
				last.IOWaitSeconds - first.IOWaitSeconds, last.StealSeconds - first.StealSeconds,
				last.IdleSeconds - first.IdleSeconds}
		}
	}
	return machines
}

// listShares returns m's percentages of cpuSeconds, maxLoopTime and maxDiskTime, and the MB that it sent per second.
func (m *machine) listShares(period time.Duration) (shares []float64) {
	total := 1e-9 // A host without samples has only zeros.
	for _, seconds := range m.cpuSeconds {
		total += seconds
	}
	for _, seconds := range m.cpuSeconds {
		shares = append(shares, 100*seconds/total)
	}
	return append(shares, 100*m.maxLoopTime.Seconds()/period.Seconds(), 100*m.maxDiskTime.Seconds()/period.Seconds(),
		float64(m.sentBytes)/1e6/period.Seconds())
}

func (t *Timeline) formatMachines() string {
	result := newTable("Each machine's time, in percent (median / highest):", "roles", "machines", "user", "kernel",
		"I/O wait", "steal", "idle", "busiest loop", "busiest writer", "MB/s sent")
	sharesByRoles := make(map[string][][]float64)
	for _, m := range t.measureMachines() {
		roles := strings.Join(slices.Sorted(maps.Keys(m.roles)), ", ")
		sharesByRoles[roles] = append(sharesByRoles[roles], m.listShares(t.endTime-t.startTime))
	}
	for _, roles := range slices.Sorted(maps.Keys(sharesByRoles)) {
		rows := sharesByRoles[roles]
		cells := []string{roles, fmt.Sprint(len(rows))}
		for column := range rows[0] {
			slices.SortFunc(rows, func(a, b []float64) int { return cmp.Compare(a[column], b[column]) })
			cells = append(cells, fmt.Sprintf("%.0f / %.0f", rows[len(rows)/2][column], rows[len(rows)-1][column]))
		}
		result.addRow(cells...)
	}
	return result.String()
}
