package operator

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// maxECDSAThreadCount threads share a signer's 20 pairs. See journal/ecdsa-latency.md.
	maxECDSAThreadCount = 4
	// From maxOtherProcessLoad percent, the additional threads would find few idle cores. It is well below the 85% that
	// a saturated machine reports.
	maxOtherProcessLoad  = 60
	threadReviewInterval = 2 * time.Second
	// ecdsaThreadDuration is how long after the latest ECDSA run the reviews continue.
	ecdsaThreadDuration = 30 * time.Second
)

// threadLimits holds the original GOMAXPROCS, followed by each count that raiseThreadLimit has not restored.
var threadLimits struct {
	sync.Mutex
	counts []int
}

// raiseThreadLimit makes GOMAXPROCS at least count, until restore is called. Calls may overlap in any order.
func raiseThreadLimit(count int) (restore func()) {
	threadLimits.Lock()
	defer threadLimits.Unlock()
	if len(threadLimits.counts) <= 1 {
		threadLimits.counts = []int{runtime.GOMAXPROCS(0)}
	}
	threadLimits.counts = append(threadLimits.counts, count)
	runtime.GOMAXPROCS(slices.Max(threadLimits.counts))
	return func() {
		threadLimits.Lock()
		defer threadLimits.Unlock()
		index := 1 + slices.Index(threadLimits.counts[1:], count)
		threadLimits.counts = slices.Delete(threadLimits.counts, index, index+1)
		runtime.GOMAXPROCS(slices.Max(threadLimits.counts))
	}
}

// runOnExtraProcessor keeps task from delaying each message by a 10 ms time slice.
func runOnExtraProcessor(task func()) {
	defer raiseThreadLimit(2)()
	task()
}

// ecdsaThreadTuner adds threads while the operator takes part in ECDSA runs and its machine has idle cores. Its methods
// must be called inside the loop. It has no timer without such runs.
type ecdsaThreadTuner struct {
	loop eventloop.Loop
	// measureLoad is cpuload.OtherProcessMeter.MeasureLoad.
	measureLoad func() int
	addThreads  func() (remove func())

	endTime     time.Duration
	isReviewing bool
	// removeThreads is nil unless threads have been added.
	removeThreads func()
}

func addECDSAThreads() (remove func()) {
	return raiseThreadLimit(min(maxECDSAThreadCount, runtime.NumCPU()))
}

// recordRun adds the threads at once if it starts the reviews, because a first signature must not wait for a sample.
func (t *ecdsaThreadTuner) recordRun() {
	t.endTime = t.loop.Now() + ecdsaThreadDuration
	if !t.isReviewing {
		t.measureLoad()
		t.isReviewing, t.removeThreads = true, t.addThreads()
		t.loop.Schedule(threadReviewInterval, t.reviewThreads)
	}
}

func (t *ecdsaThreadTuner) reviewThreads() {
	if t.isReviewing = t.loop.Now() < t.endTime; t.isReviewing {
		t.loop.Schedule(threadReviewInterval, t.reviewThreads)
	}
	switch needsThreads := t.isReviewing && t.measureLoad() < maxOtherProcessLoad; {
	case needsThreads && t.removeThreads == nil:
		t.removeThreads = t.addThreads()
	case !needsThreads && t.removeThreads != nil:
		t.removeThreads()
		t.removeThreads = nil
	}
}
