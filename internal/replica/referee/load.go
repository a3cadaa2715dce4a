package referee

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/dispatch"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// The leader requests reports every activeLoadInterval until activityTimeout after its last work, and otherwise
	// every idleLoadInterval.
	activeLoadInterval = 200 * time.Millisecond
	idleLoadInterval   = time.Second
	activityTimeout    = 5 * time.Second
	// The leader asks panelSize operators, whatever the size of the pool, and draws others after panelLifetime.
	panelSize     = 9
	panelLifetime = 10 * time.Second
	// maxRoundTrip bounds the effect of a false report.
	maxRoundTrip = 2 * time.Second
	// The distance is the lowest of the latest rounds. A busy cluster needs many, because its messages queue.
	idleRoundCount = 2
	busyRoundCount = 50
	// Messages queue on a coordinator's links once it is maxUnansweredCount requests behind, besides those in transit.
	maxUnansweredCount = 2
	// coordinatorSampleCount is the number of round trips of which a coordinator's lowest counts.
	coordinatorSampleCount = 5
	// A coordinator that has just connected may lack its operators' links for coordinatorWarmUp.
	coordinatorWarmUp = time.Second
)

// loadMonitor measures the cluster's load and distances for one term of a leader. See journal/scheduler.md.
type loadMonitor struct {
	*machine.Scope
	node    *Node
	limiter *scheduler.Limiter
	// hasHeartbeat holds the connected operators that have found this leader. Only those answer it.
	hasHeartbeat map[signature.PublicKey]bool
	panel        []signature.PublicKey
	reports      map[signature.PublicKey]loadReport

	roundTime, panelDeadline, activityDeadline time.Duration
	isClusterSaturated, isLeaderSaturated      bool
	distances                                  scheduler.Window
	steal                                      stealComparison
	// coordinators is indexed like those of the genesis.
	coordinators []coordinatorLink
}

type coordinatorLink struct {
	roundTrips     scheduler.Window
	warmUpDeadline time.Duration
	// unansweredCount is the number of requests that its reports are behind.
	unansweredCount int
}

type loadReport struct {
	role machine.Role
	// percent is message.UnknownUtilization for a node that had no recent measurement.
	percent, stealPercent  uint8
	roundTrip, receiveTime time.Duration
}

func startLoadMonitor(n *Node, c *machine.Scope, limiter *scheduler.Limiter) *loadMonitor {
	m := &loadMonitor{Scope: c, node: n, limiter: limiter, reports: make(map[signature.PublicKey]loadReport),
		hasHeartbeat: make(map[signature.PublicKey]bool), distances: scheduler.NewWindow(busyRoundCount),
		isClusterSaturated: n.IsBusy()}
	for range c.Genesis.Coordinators {
		m.coordinators = append(m.coordinators, coordinatorLink{roundTrips: scheduler.NewWindow(coordinatorSampleCount)})
	}
	for _, role := range []machine.Role{machine.RoleOperator, machine.RoleCoordinator, machine.RoleReplica} {
		machine.HandleMessage(c, role, m.handleReport)
	}
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, _ *message.Heartbeat) {
		m.hasHeartbeat[from.Key] = true
	})
	machine.HandleEvent(c, func(peer machine.Disconnected) { delete(m.hasHeartbeat, peer.Key) })
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleCoordinator {
			link := &m.coordinators[peer.Index]
			link.warmUpDeadline, link.unansweredCount = c.Now()+coordinatorWarmUp, 0
		}
	})
	machine.HandleEvent(c, m.handleTick)
	machine.HandleEvent(c, func(query *machine.MetricsQuery) {
		query.AddFlag("referee_busy", "1 if the leader, most replicas or most operators have no idle cores.", n.IsBusy())
		condition := limiter.GetCondition()
		query.AddSample("referee_utilization_percent", "CPU utilization of the busiest role.",
			uint64(condition.UtilizationPercent))
		query.AddSample("referee_lateness_percent", "Recent duration of admitted work, relative to its target.",
			uint64(condition.LatenessPercent))
		query.AddSample("referee_lateness_goal_percent", "Lateness at which the limit on sessions is stable.",
			uint64(condition.GoalPercent))
	})
	return m
}

func (m *loadMonitor) handleTick(machine.Tick) {
	now, interval := m.Now(), idleLoadInterval
	if m.limiter.HasWork() {
		m.activityDeadline = now + activityTimeout
	}
	if now < m.activityDeadline {
		interval = activeLoadInterval
	}
	if now-m.roundTime >= interval {
		m.roundTime = now
		m.evaluateReports()
		m.requestReports()
	}
}

func (m *loadMonitor) evaluateReports() {
	percents, roundTrips := make(map[machine.Role][]int), []time.Duration{}
	for key, report := range m.reports {
		if m.Now()-report.receiveTime > message.LoadLifetime {
			delete(m.reports, key)
			continue
		}
		if report.percent != message.UnknownUtilization {
			percents[report.role] = append(percents[report.role], int(report.percent))
		}
		if report.role == machine.RoleOperator {
			roundTrips = append(roundTrips, report.roundTrip)
		}
	}
	if 2*len(roundTrips) <= min(panelSize, int(m.Genesis.CommitteeSize)) { // A few operators say nothing about the pool.
		percents[machine.RoleOperator], roundTrips = nil, nil
	}
	if len(percents[machine.RoleReplica]) == 1 {
		percents[machine.RoleReplica] = nil
	}
	// The reports of the previous panel last until the new one has measured.
	clusterPercent := max(scheduler.FindMedianUtilization(percents[machine.RoleOperator]),
		scheduler.FindMedianUtilization(percents[machine.RoleReplica]))
	leaderPercent := m.node.options.MeasureLoad()
	if len(m.reports) > 0 { // Until then, the previous leader's conclusion holds.
		m.isClusterSaturated = scheduler.IsSaturated(clusterPercent, m.isClusterSaturated)
	}
	m.isLeaderSaturated = scheduler.IsSaturated(leaderPercent, m.isLeaderSaturated)
	busiestPercent := max(clusterPercent, leaderPercent, m.estimateLinkPercent())
	if sorted := percents[machine.RoleReplica]; len(sorted) > 1 { // Any one replica may lie.
		busiestPercent = max(busiestPercent, sorted[len(sorted)-2])
	}
	m.compareSteal(leaderPercent)
	m.limiter.RecordUtilization(busiestPercent)
	m.limiter.RecordPoolUtilization(scheduler.FindMedianUtilization(percents[machine.RoleOperator]))

	distance := m.node.replica.GetMonitor().GetQuorumRoundTrip()
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		distance = max(distance, roundTrips[(len(roundTrips)-1)/2])
	}
	m.distances.AddSample(distance)
}

// estimateLinkPercent returns scheduler.BusyPercent if messages queue for every connected coordinator, and otherwise 0.
// No processor shows the load of a thin link. Coordinators are untrusted, and that value still lets the limit rise.
func (m *loadMonitor) estimateLinkPercent() (percent int) {
	for index, link := range m.coordinators {
		if !m.IsConnected(m.Genesis.Coordinators[index].Key) {
			continue
		}
		if link.unansweredCount < maxUnansweredCount+int(m.GetDistance()/activeLoadInterval) {
			return 0
		}
		percent = scheduler.BusyPercent
	}
	return percent
}

// updatePanel also fills a panel that was drawn before most operators had found the leader.
func (m *loadMonitor) updatePanel() {
	if m.Now() >= m.panelDeadline {
		m.panel, m.panelDeadline = nil, m.Now()+panelLifetime
	}
	m.panel = slices.DeleteFunc(m.panel, func(key signature.PublicKey) bool { return !m.hasHeartbeat[key] })
	operators := m.node.GetView().Registry.Operators
	if len(m.panel) == min(panelSize, len(operators)) {
		return
	}
	for _, index := range rand.New(rand.NewPCG(uint64(m.Now()), 0)).Perm(len(operators)) {
		key := operators[index].SigningKey
		if len(m.panel) < panelSize && m.hasHeartbeat[key] && !slices.Contains(m.panel, key) {
			m.panel = append(m.panel, key)
		}
	}
}

func (m *loadMonitor) requestReports() {
	m.updatePanel()
	request := &message.LoadRequest{SendTime: uint64(m.roundTime), Limit: uint16(m.limiter.GetLimit()),
		IsBusy: m.isClusterSaturated || m.isLeaderSaturated}
	recipients := slices.Clone(m.panel)
	for _, party := range slices.Concat(m.Genesis.Referees, m.Genesis.Coordinators) {
		recipients = append(recipients, party.Key)
	}
	for index := range m.coordinators {
		m.coordinators[index].unansweredCount++
	}
	for _, key := range recipients {
		if key == m.node.GetIdentityKey() || m.IsConnected(key) {
			m.Send(key, request)
		}
	}
}

func (m *loadMonitor) handleReport(from machine.Peer, report *message.LoadReport) {
	now := m.Now()
	if report.SendTime > uint64(m.roundTime) {
		return
	}
	roundTrip := min(now-time.Duration(report.SendTime), maxRoundTrip)
	if from.Role == machine.RoleCoordinator {
		link := &m.coordinators[from.Index]
		link.roundTrips.AddSample(roundTrip)
		link.unansweredCount = int((m.roundTime - time.Duration(report.SendTime)) / activeLoadInterval)
	} else if from.Role == machine.RoleReplica || slices.Contains(m.panel, from.Key) {
		percent := report.UtilizationPercent
		// No session waits for an impaired replica, and one that catches up is busy at any limit.
		if from.Role == machine.RoleReplica && m.node.IsReplicaImpaired(from.Index) {
			percent = message.UnknownUtilization
		}
		m.reports[from.Key] = loadReport{from.Role, percent, report.StealPercent, roundTrip, now}
	}
}

// handleLoadRequest runs on every replica, the leader included.
func (n *Node) handleLoadRequest(from machine.Peer, request *message.LoadRequest) {
	if !n.process.IsLeader(from.Index) {
		return
	}
	n.busyDeadline, n.leaderLimit = 0, int(request.Limit)
	if request.IsBusy {
		n.busyDeadline = n.options.Loop.Now() + message.LoadLifetime
	}
	percent, workers := n.options.MeasureLoad(), new(dispatch.WorkerLoadQuery)
	if n.router.DeliverEvent(workers); workers.Percent > 0 {
		percent = max(percent, workers.Percent)
	}
	report := request.NewReport(percent)
	if n.options.GetStealPercent != nil {
		report.StealPercent = uint8(n.options.GetStealPercent())
	}
	n.process.Send(from.Key, report)
}

// isClusterSaturated reports whether any other leader would be short of processor time too.
func (n *Node) isClusterSaturated() bool {
	if m := n.loadMonitor; m != nil {
		return m.isClusterSaturated
	}
	return n.IsBusy()
}

// IsBusy implements machine.Host.
func (n *Node) IsBusy() bool { return n.options.Loop.Now() < n.busyDeadline }

// GetDistance implements machine.Host.
func (n *Node) GetDistance() time.Duration {
	switch m := n.loadMonitor; {
	case m == nil || m.roundTime == 0:
		return n.replica.GetMonitor().GetQuorumRoundTrip()
	case n.IsBusy():
		return m.distances.FindMinimum(busyRoundCount)
	default:
		return m.distances.FindMinimum(idleRoundCount)
	}
}

// GetReplicaLink implements machine.Host.
func (n *Node) GetReplicaLink(index int) scheduler.Link {
	return scheduler.Link{IsConnected: index == n.config.ReplicaIndex || n.connected[n.config.Genesis.Referees[index].Key],
		IsImpaired: n.IsReplicaImpaired(index), RoundTrip: n.replica.GetRoundTrip(getReplicaID(index)),
		MachineCount: len(n.workers.ListReadyWorkers(index))}
}

// GetCoordinatorLink implements machine.Host.
func (n *Node) GetCoordinatorLink(index int) scheduler.Link {
	link := scheduler.Link{IsConnected: n.connected[n.config.Genesis.Coordinators[index].Key]}
	if m := n.loadMonitor; m != nil {
		link.IsImpaired = m.Now() < m.coordinators[index].warmUpDeadline
		link.RoundTrip = m.coordinators[index].roundTrips.FindMinimum(coordinatorSampleCount)
	}
	return link
}
