// Package cpuload measures how much of the processor time that a node can use is taken. See journal/scheduler.md.
package cpuload

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// minInterval spans several of the kernel's clock ticks. It also bounds the cost of frequent calls.
	minInterval = 100 * time.Millisecond
	// maxInterval is the longest over which an average describes the present.
	maxInterval = 2 * time.Second
	// A process saturates its node from a utilization of saturationPercent, if it takes at least minOwnShare of the busy
	// processor time. The kernel's and a tunnel's work for its packets is part of the rest.
	saturationPercent = 80
	minOwnShare       = 1.0 / 3
)

// Unknown is the result of Meter.MeasureLoad without a recent earlier call.
const Unknown = -1

// Loop is the node's event loop.
type Loop interface {
	Now() time.Duration
	// GetBusyTime returns the total duration of the loop's callbacks.
	GetBusyTime() time.Duration
}

// Meter is not safe for concurrent use.
type Meter struct {
	loop                  Loop
	previous              *reading
	percent, stealPercent int
	// saturationDeadline is maxInterval after the last measurement in which the process saturated its node.
	saturationDeadline time.Duration
}

// reading holds cumulative times. Without procfs, only the first two are set.
type reading struct {
	time, loopTime time.Duration
	// The idle, steal and total seconds are those of the processors on which the process may run.
	processSeconds, idleSeconds, stealSeconds, totalSeconds float64
}

// NewMeter returns a meter that has read nothing yet.
func NewMeter(loop Loop) *Meter { return &Meter{loop: loop} }

// MeasureLoad returns the utilization since the previous call in percent, or Unknown. It is the highest of three: that
// of the processors on which the process may run, that of its GOMAXPROCS, and that of its event loop.
func (m *Meter) MeasureLoad() int {
	if m.previous != nil && m.loop.Now()-m.previous.time < minInterval {
		return m.percent
	}
	current := &reading{time: m.loop.Now(), loopTime: m.loop.GetBusyTime()}
	current.readProcessorTimes()
	m.percent, m.stealPercent = Unknown, 0
	if m.previous != nil && current.time-m.previous.time <= maxInterval {
		m.percent = computePercent(m.previous, current, runtime.GOMAXPROCS(0))
		m.stealPercent = computeStealPercent(m.previous, current)
		if m.percent >= saturationPercent && isOwnLoad(m.previous, current) {
			m.saturationDeadline = current.time + maxInterval
		}
	}
	m.previous = current
	return m.percent
}

// IsSaturatedByOwnWork reports whether a recent call of MeasureLoad found no idle cores because this process used them.
// It is false for a process that is starved by others, by a quota or by its hypervisor.
func (m *Meter) IsSaturatedByOwnWork() bool { return m.loop.Now() < m.saturationDeadline }

// GetStealPercent returns the part of the last result of MeasureLoad that the hypervisor gave to other guests.
func (m *Meter) GetStealPercent() int { return m.stealPercent }

func computeStealPercent(before, after *reading) int {
	if total := after.totalSeconds - before.totalSeconds; before.totalSeconds > 0 && total > 0 {
		return min(max(int(100*(after.stealSeconds-before.stealSeconds)/total), 0), 100)
	}
	return 0
}

func isOwnLoad(before, after *reading) bool {
	busySeconds := after.totalSeconds - after.idleSeconds - (before.totalSeconds - before.idleSeconds)
	// An event loop is also busy while its thread waits for a processor.
	loopSeconds := (after.loopTime - before.loopTime).Seconds()
	return after.processSeconds-before.processSeconds >= max(minOwnShare*busySeconds, loopSeconds)
}

func computePercent(before, after *reading, maxProcs int) int {
	seconds := (after.time - before.time).Seconds()
	utilization := (after.loopTime - before.loopTime).Seconds() / seconds
	if total := after.totalSeconds - before.totalSeconds; before.totalSeconds > 0 && total > 0 {
		utilization = max(utilization, 1-(after.idleSeconds-before.idleSeconds)/total,
			(after.processSeconds-before.processSeconds)/seconds/float64(maxProcs))
	}
	return min(int(100*utilization), 100)
}

func (r *reading) readProcessorTimes() {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	process, err := files.Self()
	if err != nil {
		return
	}
	processTimes, processError := process.Stat()
	status, statusError := process.NewStatus()
	machine, machineError := files.Stat()
	if processError != nil || statusError != nil || machineError != nil {
		return
	}
	r.processSeconds = processTimes.CPUTime()
	for _, index := range status.CpusAllowedList {
		cpu := machine.CPU[int64(index)]
		r.idleSeconds += cpu.Idle + cpu.Iowait
		r.stealSeconds += cpu.Steal
		r.totalSeconds += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
}
