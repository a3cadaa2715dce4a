package sessions

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

func TestDistantWorkerGetsSessionsOnlyWhileTheOthersAreAsSlow(t *testing.T) {
	pool := newWorkerPool(make([]protocol.Party, 3))
	for _, w := range pool.workers {
		w.isConnected = true
	}
	var now time.Duration
	runSessions := func(milliseconds ...int) (counts [3]int) {
		for range 100 {
			w := pool.chooseWorker(now, func(*worker) bool { return true })
			current := pool.newAssignment(w, now)
			now += time.Duration(milliseconds[w.index]) * time.Millisecond
			pool.finishAssignments(assignmentList{current}, now)
			counts[w.index]++
		}
		return counts
	}
	if counts := runSessions(350, 360, 540); counts[2] > minSampleCount || min(counts[0], counts[1]) < 45 {
		t.Errorf("session counts are %v, expected the two near workers to share all but the first few", counts)
	}
	if counts := runSessions(900, 900, 540); counts[2] < 25 {
		t.Errorf("session counts are %v, expected the distant worker to relieve the slow ones", counts)
	}
}
