package scheduler

import (
	"fmt"
	"testing"
)

func TestRepairAndBulkKeepTheirTurnsWithMoreLiveFlowsThanTheLimit(t *testing.T) {
	const flowCount, startCount = InitialLimit + 8, 100 * rotationLength
	for _, canRepairStart := range []bool{true, false} {
		f := newFixture()
		var running []*Permit
		var startCounts [priorityCount]int
		var enqueueWork func(work Work, priority Priority)
		enqueueWork = func(work Work, priority Priority) {
			var p *Permit
			p = f.EnqueueWork(work, priority, func() {
				running = append(running, p)
				startCounts[priority]++
				enqueueWork(work, priority)
			})
		}
		for index := range flowCount {
			enqueueWork(Work{Flow: fmt.Sprint("tenant-", index), Cost: sessionCost}, PriorityLive)
		}
		enqueueWork(Work{Flow: "repair", Cost: sessionCost, CanStart: func() bool { return canRepairStart }}, PriorityRepair)
		enqueueWork(Work{Flow: "bulk", Cost: sessionCost}, PriorityBulk)
		for f.loop.Advance(0); f.queue.requestCount < startCount; f.loop.Advance(0) {
			if len(running) <= InitialLimit || len(running) > maxOverdraftFactor*InitialLimit {
				t.Fatalf("%d permits run, expected an overdraft of the limit %d", len(running), InitialLimit)
			}
			running[0].Cancel()
			running = running[1:]
		}
		repairCount, bulkCount := startCounts[PriorityRepair], startCounts[PriorityBulk]
		if expected := startCount / rotationLength; bulkCount < expected || bulkCount > expected+1 ||
			canRepairStart && repairCount < expected || !canRepairStart && repairCount > 0 {
			t.Errorf("canRepairStart=%t: %d repairs and %d bulk requests started, expected %d each", canRepairStart,
				repairCount, bulkCount, expected)
		}
	}
}
