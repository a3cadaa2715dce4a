package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"
)

// job describes one kind of work in the model. It needs cpuTime in two halves, each of which is followed by half of
// fixedDelay.
type job struct {
	cost                Cost
	cpuTime, fixedDelay time.Duration
}

// source offers the requests of one flow: at rate per second, or without end if that is 0.
type source struct {
	job
	flow         string
	priority     Priority
	rate         float64
	isBackground bool
}

// workload models a cluster whose work shares coreCount cores fairly.
type workload struct {
	coreCount int
	distance  time.Duration
	// hiddenPercent of the utilization is not reported, as for a bottleneck that is not a processor.
	hiddenPercent int
	// hasForeignLoad makes every report 100%, as programs of a lower priority do.
	hasForeignLoad bool
	// isStalled keeps all work from advancing, as a disk that hangs does.
	isStalled bool
	// speedSpread is the fraction by which every machine's speed varies from one report to the next.
	speedSpread float64
	slowMachine slowMachine
	// pauseRate is the number of times per second that all work pauses for up to maxPause, as for a replica's steal time.
	pauseRate float64
	// fixedPercent of the reported utilization does not depend on the load.
	fixedPercent int
	// fixedPoolPercent is the pool's reported utilization if fixedPercent is set. Zero makes the replicas the bottleneck.
	fixedPoolPercent int
	// extraDelay, plus delayPerRequest for each running request, stretches every fixedDelay, also one that has begun.
	extraDelay, delayPerRequest time.Duration
	sources                     []source
}

// slowMachine is a machine that no report shows, and for which requestFraction of the requests wait after their first
// half. It limits the cluster to maxRate requests per second.
type slowMachine struct {
	requestFraction, maxRate float64
}

// A request that has waited for the slow machine for retransmitTimeout costs it twice as much.
const retransmitTimeout = 2 * time.Second

const maxPause = 400 * time.Millisecond

// commitCount commits in sequence share workload.extraDelay.
const commitCount = 6

func newWorkload(coreCount int, j job) workload {
	return workload{coreCount: coreCount, sources: []source{{job: j, flow: "large"}}}
}

// addSource returns a copy of w.
func (w workload) addSource(s source) workload {
	w.sources = append(slices.Clone(w.sources), s)
	return w
}

type modelRequest struct {
	source
	permit                    *Permit
	arrivalTime               time.Duration
	cpuLeft, delayLeft        time.Duration
	isSecondHalf, isCommitted bool
	// slowWorkLeft is the number of requests' work that the slow machine has yet to do for this one.
	slowWorkLeft float64
}

// model runs workloads on a Limiter, whose load reports are noisy and 200 to 400 ms old.
type model struct {
	*fixture
	random  *rand.Rand
	running []*modelRequest
	// busyTime is the CPU time since the last report, and nextPercent the report that is in transit.
	busyTime    time.Duration
	nextPercent int
	// slowdown and slowMachineSlowdown are the current deviations of the speeds, within workload.speedSpread.
	slowdown, slowMachineSlowdown float64
	pauseEnd                      time.Duration
}

// result describes the requests that completed during one run.
type result struct {
	// goodput is their CPU time, as a fraction of that of all cores.
	goodput float64
	// durations start with the permit, and latencies with the request. Both are by flow.
	durations, latencies map[string][]time.Duration
	maxRunningCount      int
}

func findP99(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)*99/100]
}

const modelStep, reportInterval = time.Millisecond, 200 * time.Millisecond

func newModel(seed uint64) *model {
	return &model{fixture: newFixture(), random: rand.New(rand.NewPCG(seed, 1))}
}

func (m *model) runWorkload(w workload, duration time.Duration) result {
	r := result{durations: make(map[string][]time.Duration), latencies: make(map[string][]time.Duration)}
	m.distance = w.distance
	for end := m.loop.Now() + duration; m.loop.Now() < end; m.loop.Advance(modelStep) {
		m.offerRequests(w)
		if m.loop.Now()%(reportInterval/4) == 0 {
			m.HandleTick()
		}
		if m.loop.Now()%reportInterval == 0 {
			m.reportLoad(w)
		}
		r.maxRunningCount = max(r.maxRunningCount, len(m.running))
		for _, request := range m.advanceRequests(w) {
			r.goodput += float64(request.cpuTime) / float64(duration) / float64(w.coreCount)
			r.durations[request.flow] = append(r.durations[request.flow], m.loop.Now()-request.permit.startTime)
			r.latencies[request.flow] = append(r.latencies[request.flow], m.loop.Now()-request.arrivalTime)
			request.permit.Release()
		}
	}
	return r
}

func (m *model) offerRequests(w workload) {
	for _, s := range w.sources {
		count := 0
		if s.rate == 0 {
			count = 16 - m.CountQueued(s.flow, s.priority)
		}
		for gap := m.random.ExpFloat64(); gap < s.rate*modelStep.Seconds(); gap += m.random.ExpFloat64() {
			count++
		}
		for range count {
			request := &modelRequest{source: s, arrivalTime: m.loop.Now()}
			request.permit = m.EnqueueWork(Work{Flow: s.flow, Cost: s.cost, IsBackground: s.isBackground}, s.priority, func() {
				for _, current := range w.sources { // The workload may have changed since the arrival.
					if current.flow == s.flow {
						request.job = current.job
					}
				}
				m.startHalf(request)
				m.running = append(m.running, request)
			})
		}
	}
}

// startHalf adds a spread of 20%, which keeps requests from completing in lockstep.
func (m *model) startHalf(request *modelRequest) {
	request.cpuLeft = request.cpuTime * time.Duration(80+m.random.IntN(41)) / 200
	request.delayLeft = request.fixedDelay / 2
}

func (m *model) reportLoad(w workload) {
	m.RecordUtilization(m.nextPercent)
	if w.fixedPercent == 0 {
		m.RecordPoolUtilization(m.nextPercent)
	} else {
		m.RecordPoolUtilization(w.fixedPoolPercent)
	}
	percent := int(m.busyTime) * (100 - w.hiddenPercent) / int(reportInterval) / w.coreCount
	percent = w.fixedPercent + percent*(100-w.fixedPercent)/100
	if w.hasForeignLoad {
		percent = 200
	}
	m.nextPercent, m.busyTime = min(max(percent+m.random.IntN(9)-4, 0), 100), 0
	if w.speedSpread > 0 {
		m.slowdown, m.slowMachineSlowdown = w.speedSpread*(2*m.random.Float64()-1), w.speedSpread*(2*m.random.Float64()-1)
	}
}

// advanceRequests runs one modelStep, and removes the requests that complete. One request can use eight cores.
func (m *model) advanceRequests(w workload) (completed []*modelRequest) {
	if w.pauseRate > 0 && m.random.Float64() < w.pauseRate*modelStep.Seconds() {
		m.pauseEnd = m.loop.Now() + time.Duration(m.random.Int64N(int64(maxPause)))
	}
	if w.isStalled || m.loop.Now() < m.pauseEnd {
		return nil
	}
	runnableCount, slowCount := 0, 0
	for _, request := range m.running {
		if request.cpuLeft > 0 {
			runnableCount++
		} else if request.slowWorkLeft > 0 {
			slowCount++
		}
	}
	slowWork := w.slowMachine.maxRate * w.slowMachine.requestFraction * (1 - m.slowMachineSlowdown) * modelStep.Seconds()
	extraDelay := w.extraDelay + w.delayPerRequest*time.Duration(len(m.running))
	m.running = slices.DeleteFunc(m.running, func(request *modelRequest) bool {
		if !request.isCommitted && m.loop.Now()-request.permit.startTime >= w.extraDelay/commitCount {
			request.isCommitted = true
			request.permit.RecordCommit()
		}
		if request.cpuLeft > 0 {
			usedCoreCount := min(w.coreCount, 8*runnableCount)
			slice := min(modelStep*time.Duration(usedCoreCount)/time.Duration(runnableCount), request.cpuLeft)
			request.cpuLeft -= slice - time.Duration(float64(min(slice, request.cpuLeft-slice))*m.slowdown)
			m.busyTime += slice
			return false
		}
		if request.slowWorkLeft > 0 {
			request.slowWorkLeft -= slowWork / float64(max(slowCount, 1))
			if m.loop.Now()-request.permit.startTime == retransmitTimeout {
				request.slowWorkLeft++
			}
			return false
		}
		speed := float64(request.fixedDelay) / float64(request.fixedDelay+extraDelay)
		request.delayLeft -= time.Duration(speed * float64(modelStep))
		if request.delayLeft > 0 {
			return false
		}
		if !request.isSecondHalf {
			request.isSecondHalf = true
			if w.slowMachine.maxRate > 0 && m.random.Float64() < w.slowMachine.requestFraction {
				request.slowWorkLeft = 1
			}
			m.startHalf(request)
			return false
		}
		completed = append(completed, request)
		return true
	})
	return completed
}
