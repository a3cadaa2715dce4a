package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// The roster counts time in ticks, so that a pause of its own process makes no worker look silent.
	tickInterval   = message.WorkerReportInterval
	ticksPerSecond = int(time.Second / tickInterval)
	// A worker loses its sessions after idleSilentTickCount ticks without a report, or busySilentTickCount in a busy
	// cluster.
	idleSilentTickCount = 5
	busySilentTickCount = 12
	// Operators stop dialing a worker after unlistedTickCount.
	unlistedTickCount = 10 * ticksPerSecond
	// A worker is ready once readyPercent of the replica's operators have a link to it, or minLinkPercent after
	// warmUpTickCount, since faulty operators may refuse to connect.
	readyPercent    = 95
	minLinkPercent  = 65
	warmUpTickCount = 5 * ticksPerSecond
	// minStateInterval separates the states that report a change of the ledger.
	minStateInterval = 10 * time.Millisecond
	// busyStateInterval replaces it in a busy cluster, where each Raft batch would send every worker a packet.
	busyStateInterval = 50 * time.Millisecond
	// highRateStateInterval replaces both from machine.HighSessionRate, where no verifier waits for a state.
	highRateStateInterval = 250 * time.Millisecond
)

// WorkersConfigured replaces the replica's own separate workers, which it holds by name.
type WorkersConfigured map[string]protocol.Delegation

// WorkerLinkChanged reports that a separate worker has a new link, or none.
type WorkerLinkChanged struct{ Key signature.PublicKey }

// WorkerLoadQuery returns the median CPU utilization of the replica's ready workers, or 0 if it has none.
type WorkerLoadQuery struct{ Percent int }

// workerLost reports that a worker has dropped its sessions, or must not continue them.
type workerLost struct{ key signature.PublicKey }

// RosterConfig holds what the roster needs besides a Context.
type RosterConfig struct {
	// Table is the source of machine.Host.FindReplica and ListWorkers. Only the roster changes it.
	Table     *delegation.Table
	Authority protocol.AuthoritySource
	// CountOperators returns the number of operators with a link to the replica.
	CountOperators func() int
	// NewDirectory returns a directory with the operators of registry.
	NewDirectory func(registry *state.Registry) *message.Directory
}

// roster keeps the replica's separate workers informed, decides which of them take work, and tells the cluster.
type roster struct {
	*Context
	RosterConfig
	sessions *openSessions
	// workers is in the order of their names.
	workers   []*separateWorker
	tickCount int
	// isTicking and isStateScheduled are set while the respective timer runs.
	isTicking, isStateScheduled bool
	nextStateTime               time.Duration
	// operatorList is what the operators were sent last, and directory and authority what the workers were.
	// registry is the source of directory.
	operatorList message.WorkerList
	directory    *message.Directory
	registry     *state.Registry
}

type separateWorker struct {
	name string
	message.ListedWorker
	// silentTickCount counts from the latest report, and activeTickCount from the end of the latest silence.
	silentTickCount, activeTickCount int
	// report is nil unless the worker has reported on its current link, and has not been silent since.
	report     *message.WorkerReport
	reportTime time.Duration
	// reportDelay samples how late the reports are, which also shows a starved machine that only verifies.
	draftDelay, reportDelay peakDelay
	capacity                dutyState
}

func startRoster(c *Context, config RosterConfig, sessions *openSessions) *roster {
	r := &roster{Context: c, RosterConfig: config, sessions: sessions}
	r.operatorList.Replica = uint8(c.ReplicaIndex)
	machine.HandleEvent(c, r.configureWorkers)
	machine.HandleEvent(c, r.handleLinkChange)
	machine.HandleEvent(c, r.announceAuthority)
	machine.HandleEvent(c, r.addProblems)
	machine.HandleEvent(c, r.recordDraftDelay)
	machine.HandleMessage(c, machine.RoleReplica, r.handleList)
	machine.HandleMessage(c, machine.RoleWorker, r.handleReport)
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleReplica && len(r.workers) > 0 {
			c.Send(peer.Key, r.Table.GetList(c.ReplicaIndex))
		} else if peer.Role == machine.RoleOperator && !peer.Operator.IsRemoved() && len(r.operatorList.Workers) > 0 {
			c.Send(peer.Key, new(r.operatorList))
		}
	})
	// A runner must not choose a verifier whose replica is gone.
	machine.HandleEvent(c, func(machine.LeadershipChanged) { r.sendState() })
	machine.HandleEvent(c, func(peer machine.Disconnected) {
		if peer.Role == machine.RoleReplica {
			r.sendState()
		}
	})
	machine.HandleEvent(c, func(query *WorkerLoadQuery) {
		var percents []int
		for _, w := range r.workers {
			if w.IsReady && w.report.UtilizationPercent <= 100 {
				percents = append(percents, int(w.report.UtilizationPercent))
			}
		}
		query.Percent = scheduler.FindMedianUtilization(percents)
	})
	machine.HandleEvent(c, func(query *machine.MetricsQuery) {
		query.AddSample("referee_workers", "Separate workers that this replica lists.", uint64(len(r.workers)))
		readyCount, slowCount := r.countReadyWorkers(c.ReplicaIndex), 0
		for _, w := range r.workers {
			if w.IsSlow {
				slowCount++
			}
		}
		query.AddSample("referee_ready_workers", "Those that can take work.", uint64(readyCount))
		query.AddSample("referee_slow_workers", "Ready workers that get no work, because others are much faster.",
			uint64(slowCount))
	})
	return r
}

func (r *roster) countReadyWorkers(replica int) (count int) {
	for _, w := range r.Table.GetList(replica).Workers {
		if w.IsReady {
			count++
		}
	}
	return count
}

func (r *roster) findWorker(key signature.PublicKey) *separateWorker {
	if index := slices.IndexFunc(r.workers, func(w *separateWorker) bool { return w.Key == key }); index >= 0 {
		return r.workers[index]
	}
	return nil
}

func (r *roster) configureWorkers(configured WorkersConfigured) {
	previous := r.workers
	r.workers = nil
	for _, name := range slices.Sorted(maps.Keys(configured)) {
		w := &separateWorker{name: name, ListedWorker: message.ListedWorker{Delegation: configured[name]}}
		isUnchanged := func(other *separateWorker) bool { return other.Delegation == w.Delegation }
		if index := slices.IndexFunc(previous, isUnchanged); index >= 0 {
			w, previous[index].name = previous[index], name
			previous = slices.Delete(previous, index, index+1)
		}
		r.workers = append(r.workers, w)
	}
	r.publishLists(false)
	for _, removed := range previous {
		r.Publish(workerLost{removed.Key})
	}
	r.scheduleTick()
}

// publishLists sends the replica's list to those who lack it. With isRefresh, all replicas get it.
func (r *roster) publishLists(isRefresh bool) {
	r.markSlowWorkers()
	r.assignDuties()
	var workers, dialed []message.ListedWorker
	for _, w := range r.workers {
		workers = append(workers, w.ListedWorker)
	}
	previous := r.Table.GetList(r.ReplicaIndex)
	r.Table.ReplaceList(r.ReplicaIndex, workers, r.Now())
	list := r.Table.GetList(r.ReplicaIndex)
	if isRefresh && len(list.Workers) > 0 || !slices.Equal(list.Workers, previous.Workers) {
		for index, replica := range r.Genesis.Referees {
			if index != r.ReplicaIndex {
				r.Send(replica.Key, list)
			}
		}
	}
	for _, listed := range list.Workers {
		if r.findWorker(listed.Key).silentTickCount < unlistedTickCount {
			dialed = append(dialed, message.ListedWorker{Delegation: listed.Delegation, Duty: listed.Duty})
		}
	}
	if !slices.Equal(dialed, r.operatorList.Workers) {
		r.operatorList.Workers = dialed
		r.sendOperatorList(0, 1)
	}
}

// sendOperatorList sends to every step-th operator from first on.
func (r *roster) sendOperatorList(first, step int) {
	operators, list := r.GetView().GetRegistry().Operators, new(r.operatorList)
	for index := first; index < len(operators); index += step {
		if operator := operators[index]; !operator.IsRemoved() && r.IsConnected(operator.SigningKey) {
			r.Send(operator.SigningKey, list)
		}
	}
}

func (r *roster) handleList(from machine.Peer, list *message.WorkerList) {
	if int(list.Replica) == from.Index && from.Index != r.ReplicaIndex {
		r.Table.ReplaceList(from.Index, list.Workers, r.Now())
		r.sendToWorkers(r.Table.GetList(from.Index))
		r.scheduleTick()
	}
}

func (r *roster) sendToWorkers(m message.Message) {
	for _, w := range r.workers {
		if r.IsConnected(w.Key) {
			r.Send(w.Key, m)
		}
	}
}

func (r *roster) handleLinkChange(event WorkerLinkChanged) {
	r.sendAuthority(event.Key)
	w := r.findWorker(event.Key)
	if w == nil {
		return
	}
	r.suspendWorker(w)
	if !r.IsConnected(w.Key) {
		return
	}
	r.updateDirectory()
	r.Send(w.Key, r.directory)
	for replica := range protocol.RefereeCount {
		r.Send(w.Key, r.Table.GetList(replica))
	}
}

// suspendWorker gives the sessions of w to other workers. Its next report can make it ready again.
func (r *roster) suspendWorker(w *separateWorker) {
	w.report, w.activeTickCount = nil, 0
	if w.IsReady {
		w.IsReady = false
		r.publishLists(false)
	}
	r.Publish(workerLost{w.Key})
}

func (r *roster) handleReport(from machine.Peer, report *message.WorkerReport) {
	w := r.findWorker(from.Key)
	if w == nil {
		return
	}
	wasUnlisted, wasReady := w.silentTickCount >= unlistedTickCount, w.IsReady
	if w.report != nil {
		w.reportDelay.addSample(max(1, r.Now()-w.reportTime-message.WorkerReportInterval), r.Now())
	}
	w.report, w.reportTime, w.silentTickCount = report, r.Now(), 0
	w.capacity.addUtilization(report.UtilizationPercent)
	requiredPercent := readyPercent
	if wasReady || w.activeTickCount >= warmUpTickCount {
		requiredPercent = minLinkPercent
	}
	w.IsReady = report.OperatorCount >= uint32(r.Genesis.Threshold) &&
		100*int(report.OperatorCount) >= requiredPercent*r.CountOperators()
	if wasUnlisted || w.IsReady != wasReady {
		r.publishLists(false)
	}
	recordStatistics(func(metric *machine.Metric, value uint64) { r.RecordMetric(metric, int(value)) }, report.Statistics)
	r.Publish(progressReported{from.Key, report.Sessions})
}

// scheduleTick starts no timer in a cluster without separate workers.
func (r *roster) scheduleTick() {
	if !r.isTicking && (len(r.workers) > 0 || !r.Table.IsEmpty()) {
		r.isTicking = true
		r.Schedule(tickInterval, r.handleTick)
	}
}

func (r *roster) handleTick() {
	r.isTicking = false
	r.tickCount++
	maxSilentTickCount := idleSilentTickCount
	if r.IsBusy() || r.GetSessionRate() >= machine.HighSessionRate {
		maxSilentTickCount = busySilentTickCount
	}
	for _, w := range r.workers {
		w.silentTickCount++
		w.activeTickCount++
		if w.report != nil && w.silentTickCount > maxSilentTickCount {
			r.Logger.Warn("a worker does not respond", "worker", w.name)
			r.suspendWorker(w)
		}
	}
	const ticksPerRefresh = int(delegation.RefreshInterval / tickInterval)
	r.publishLists(r.tickCount%ticksPerRefresh == 0)
	r.Table.RemoveExpired(r.Now())
	if len(r.operatorList.Workers) > 0 {
		r.sendOperatorList(r.tickCount%ticksPerRefresh, ticksPerRefresh)
	}
	if len(r.workers) > 0 {
		if r.tickCount%ticksPerSecond == 0 {
			r.updateDirectory()
		}
		r.scheduleState()
	}
	r.scheduleTick()
}

// sendAuthority is for the workers of all replicas, so that none can keep a replaced key valid at its own.
func (r *roster) sendAuthority(worker signature.PublicKey) {
	if authority := r.Authority.GetAuthority(); authority.Number > 0 && r.IsConnected(worker) {
		r.Send(worker, &message.AuthorityChanges{Changes: authority.ListChanges(0)})
	}
}

func (r *roster) announceAuthority(machine.AuthorityAnnounced) {
	for replica := range protocol.RefereeCount {
		for _, worker := range r.Table.GetList(replica).Workers {
			r.sendAuthority(worker.Key)
		}
	}
}

func (r *roster) updateDirectory() {
	if registry := r.GetView().GetRegistry(); registry != r.registry {
		previous := r.directory
		r.registry, r.directory = registry, r.NewDirectory(registry)
		if previous != nil && previous.Revision != r.directory.Revision {
			r.sendToWorkers(r.directory)
		}
	}
}

func (r *roster) scheduleState() {
	if r.isStateScheduled || len(r.workers) == 0 {
		return
	}
	r.isStateScheduled = true
	r.Schedule(max(0, r.nextStateTime-r.Now()), func() {
		r.isStateScheduled, r.nextStateTime = false, r.Now()+minStateInterval
		if r.GetSessionRate() >= machine.HighSessionRate {
			r.nextStateTime = r.Now() + highRateStateInterval
		} else if r.IsBusy() {
			r.nextStateTime = r.Now() + busyStateInterval
		}
		r.sendState()
	})
}

func (r *roster) sendState() {
	open := slices.Sorted(maps.Keys(r.sessions.isOpen))
	current := message.ReplicaState{IsBusy: r.IsBusy(), Distance: r.GetDistance(), LedgerSize: r.sessions.ledgerSize,
		OpenIndices: open[max(0, len(open)-message.MaxListedSessionCount):],
		SendDelay:   machine.ComputeSendDelay(r.GetSessionRate()), ClosedSessionCount: r.sessions.closedCount}
	if leader, isKnown := r.GetLeader(); isKnown {
		current.Leader = uint8(leader + 1)
	}
	for replica := range current.Links {
		link := r.GetReplicaLink(replica)
		current.Links[replica] = message.ReplicaLink{IsConnected: link.IsConnected, IsImpaired: link.IsImpaired,
			RoundTrip: link.RoundTrip}
	}
	for _, w := range r.workers {
		if w.report != nil { // Nothing drains the queue of a silent worker.
			current.IsWorkerReady, current.Duty = w.IsReady, w.Duty
			r.Send(w.Key, new(current))
		}
	}
}

func (r *roster) addProblems(replica *status.Replica) {
	for index, party := range r.Genesis.Referees {
		workers := r.Table.GetList(index).Workers
		replica.WorkerCount += len(workers)
		replica.ReadyWorkerCount += r.countReadyWorkers(index)
		for _, w := range workers {
			if !w.IsReady && index != r.ReplicaIndex {
				replica.AddNodeProblem(party.Name, status.Degraded, "`keyforge status --endpoint` of its replica says why",
					"the worker of %s at %q gets no work", party.Name, w.Address)
			}
		}
	}
	for _, w := range r.workers {
		addProblem := func(remedy, format string, arguments ...any) {
			replica.AddNodeProblem(w.name, status.Degraded, remedy, "worker %s of %s at %q "+format,
				append([]any{w.name, replica.Name, w.Address}, arguments...)...)
		}
		switch {
		case r.FindReplica(w.Key) != r.ReplicaIndex:
			addProblem("remove it, and add it with `keyforge referee worker add`",
				"has a delegation for another replica or cluster, or exceeds the rate of new workers")
		case !r.IsConnected(w.Key):
			addProblem("start it, check the network, or remove it; other workers run its sessions", "is unreachable")
		case w.report == nil && w.silentTickCount > idleSilentTickCount:
			addProblem("restart it; other workers run its sessions", "is connected, but does not respond")
		case w.report != nil && w.activeTickCount >= warmUpTickCount &&
			100*int(w.report.OperatorCount) < readyPercent*r.CountOperators():
			addProblem("let the operators reach its address", "has links to %d of %d operators", w.report.OperatorCount,
				r.CountOperators())
		}
	}
}
