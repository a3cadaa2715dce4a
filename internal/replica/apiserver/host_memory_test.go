package apiserver

import (
	"log/slog"
	"testing"
)

func TestMemoryBudgetFollowsTheHost(t *testing.T) {
	for hostMemory, expectedMiB := range map[int64]int{0: 266, 64 << 30: 266, 600 << 20: 100} {
		budget, heldMiB := newMemoryBudget(newRefusalLog(slog.New(slog.DiscardHandler), nil), hostMemory), 0
		for ; ; heldMiB++ {
			if _, err := budget.reserveMemory(quotaKey{account: "alice"}, 1<<20); err != nil {
				break
			}
		}
		if heldMiB != expectedMiB {
			t.Errorf("one class holds %d MiB on a host with %d bytes, expected %d", heldMiB, hostMemory, expectedMiB)
		}
	}
}
