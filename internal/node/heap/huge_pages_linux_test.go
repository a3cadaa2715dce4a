package heap

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
)

// hasMappingFlag reports whether the kernel lists flag for the mapping that contains address.
func hasMappingFlag(t *testing.T, address uintptr, flag string) bool {
	t.Helper()
	description, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var start, end uintptr
	for line := range strings.Lines(string(description)) {
		if fields := strings.Fields(line); !strings.HasSuffix(fields[0], ":") {
			_, _ = fmt.Sscanf(fields[0], "%x-%x", &start, &end)
		} else if fields[0] == "VmFlags:" && start <= address && address < end {
			return slices.Contains(fields, flag)
		}
	}
	t.Fatalf("address %#x is not mapped", address)
	return false
}

func TestHugePagesFollowTheLoadWithinHalfOfTheMemoryLimit(t *testing.T) {
	const chunkCount = 8
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 * chunkCount * chunkSize))
	_, err := os.Stat("/sys/kernel/mm/transparent_hugepage")
	hasHugePages := err == nil
	var advisor hugePageAdvisor
	if advisor.handleRate(busyAllocationRate); advisor.chunks != nil {
		t.Fatal("one busy sample has reserved memory")
	}
	for _, rate := range []float64{busyAllocationRate, 0, busyAllocationRate} {
		advisor.handleRate(rate)
		if advisor.handleRate(rate); len(advisor.chunks) != chunkCount {
			t.Fatalf("%d chunks are reserved, expected %d", len(advisor.chunks), chunkCount)
		}
		for _, address := range advisor.chunks {
			if isAdvised := hasMappingFlag(t, address, "hg"); isAdvised != (hasHugePages && rate > 0) {
				t.Errorf("at a rate of %v, the advice for huge pages at %#x is %t", rate, address, isAdvised)
			}
		}
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() >= chunkSize {
		t.Errorf("the live heap has %d bytes, expected none of the chunks", samples[0].Value.Uint64())
	}
}
