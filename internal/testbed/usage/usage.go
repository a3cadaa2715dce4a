// Package usage measures the CPU time and memory of other processes. It works only on Linux.
package usage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Usage is what one node has consumed, over all its processes.
type Usage struct {
	// CPUTime is user plus system time.
	CPUTime time.Duration
	// PeakRSSBytes is the largest resident set of any one of the processes.
	PeakRSSBytes int64
	// PrivateRSSBytes is the largest resident set at a process's last sample, without the pages of the
	// executable, which all nodes of a machine share.
	PrivateRSSBytes int64
}

// ReadProcess returns the usage of a process since its start.
func ReadProcess(pid int) (Usage, error) {
	// This is clock_getcpuclockid(3). It has nanosecond resolution, and /proc/PID/stat has 10 ms.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime); err != nil {
		return Usage{}, fmt.Errorf("read the CPU clock of process %d: %w", pid, err)
	}
	peak, peakErr := readStatusBytes(pid, "VmHWM")
	private, privateErr := readStatusBytes(pid, "RssAnon")
	return Usage{CPUTime: time.Duration(cpuTime.Nano()), PeakRSSBytes: peak, PrivateRSSBytes: private},
		errors.Join(peakErr, privateErr)
}

func readStatusBytes(pid int, name string) (int64, error) {
	field, err := readStatusField(pid, name)
	if err != nil {
		return 0, err
	}
	kibibytes, err := strconv.ParseInt(strings.TrimSuffix(field, " kB"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s of process %d: %w", name, pid, err)
	}
	return kibibytes << 10, nil
}

func readStatusField(pid int, name string) (string, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return "", err
	}
	for line := range bytes.Lines(status) {
		if value, isFound := bytes.CutPrefix(line, []byte(name+":")); isFound {
			return string(bytes.TrimSpace(value)), nil
		}
	}
	return "", fmt.Errorf("the status of process %d has no field %s", pid, name)
}

// IsStopped reports whether a signal has stopped every thread of a process.
func IsStopped(pid int) (bool, error) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return false, err
	}
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // The directory has only numeric entries.
		// A thread that has exited since ReadDir has no status, and does not run either.
		if state, err := readStatusField(threadID, "State"); err == nil && !strings.HasPrefix(state, "T") {
			return false, nil
		}
	}
	return true, nil
}

// ListAllowedCPUs returns the numbers of the cores on which this process may run.
func ListAllowedCPUs() ([]int, error) {
	list, err := readStatusField(os.Getpid(), "Cpus_allowed_list")
	if err != nil {
		return nil, err
	}
	var cpus []int
	for item := range strings.SplitSeq(list, ",") {
		var first, last int
		if count, err := fmt.Sscanf(item, "%d-%d", &first, &last); count == 0 {
			return nil, fmt.Errorf("parse Cpus_allowed_list %q: %w", list, err)
		}
		for cpu := first; cpu <= max(first, last); cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// Meter accumulates usage per node across restarts. The zero value is ready, and safe for concurrent use.
type Meter struct {
	mutex   sync.Mutex
	samples map[process]Usage
}

type process struct {
	node string
	pid  int
}

// SampleProcess records the current usage of one process of node. Call it just before killing the
// process. A process that has exited keeps its last sample.
func (m *Meter) SampleProcess(node string, pid int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sample, err := ReadProcess(pid); err == nil {
		if m.samples == nil {
			m.samples = make(map[process]Usage)
		}
		m.samples[process{node, pid}] = sample
	}
}

// GetUsageByNode returns the usage of each node as of the latest samples.
func (m *Meter) GetUsageByNode() map[string]Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totals := make(map[string]Usage)
	for key, sample := range m.samples {
		total := totals[key.node]
		totals[key.node] = Usage{total.CPUTime + sample.CPUTime, max(total.PeakRSSBytes, sample.PeakRSSBytes),
			max(total.PrivateRSSBytes, sample.PrivateRSSBytes)}
	}
	return totals
}
