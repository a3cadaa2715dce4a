//go:build linux

package usage

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func getOwnCPUTime(t *testing.T) time.Duration {
	var own syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &own); err != nil {
		t.Fatal(err)
	}
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

func TestMeterAgreesWithGetrusage(t *testing.T) {
	const tolerance = 20 * time.Millisecond
	lower := getOwnCPUTime(t)
	for lower < 10*tolerance {
		lower = getOwnCPUTime(t)
	}
	var meter Meter
	meter.SampleProcess("node", os.Getpid())
	meter.SampleProcess("node", os.Getpid())
	upper := getOwnCPUTime(t)
	if actual := meter.GetUsageByNode()["node"]; actual.CPUTime < lower-tolerance || actual.CPUTime > upper+tolerance ||
		actual.PeakRSSBytes < 1<<20 {
		t.Fatalf("usage %+v, expected %v to %v of CPU time and at least 1 MiB", actual, lower, upper)
	}
}

func TestListAllowedCPUs(t *testing.T) {
	if cpus, err := ListAllowedCPUs(); err != nil || len(cpus) != runtime.NumCPU() {
		t.Fatalf("cores %v, error %v; expected %d cores", cpus, err, runtime.NumCPU())
	}
}
