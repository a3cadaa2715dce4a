// Package fault applies the faults of a scenario to a local cluster, and records what happened.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// recoveryTimeout is how long nodes may take to become ready after the last fault has ended.
const recoveryTimeout = time.Minute

// Result is what the faults did.
type Result struct {
	Faults  []report.Fault
	Outages audit.Outages
	// Violations describes the nodes that did not recover.
	Violations []string
}

// Injector runs the faults of one scenario.
type Injector struct {
	cluster *localcluster.Cluster
	seed    uint64
	clock   *history.Recorder
	logger  *slog.Logger

	// Each context ends the activity that it is named after.
	timedFaults, permanentFaults, recoveries           context.Context
	endTimedFaults, endPermanentFaults, stopRecoveries context.CancelFunc
	goroutines                                         sync.WaitGroup

	mutex sync.Mutex
	// offlineCounts is the number of kills, pauses and partitions that affect a node now.
	offlineCounts map[*cluster.Node]int
	// damagedReferees holds the replicas that have not rejoined since they lost their disks.
	damagedReferees map[*cluster.Node]int
	result          Result
	err             error
}

// Start runs the faults of s in the background, at times relative to clock. The caller must call Finish.
func Start(
	ctx context.Context, c *localcluster.Cluster, s *scenario.Scenario, clock *history.Recorder, logger *slog.Logger,
) *Injector {
	i := &Injector{cluster: c, seed: s.Seed, clock: clock, logger: logger, result: Result{Outages: make(audit.Outages)},
		offlineCounts: make(map[*cluster.Node]int), damagedReferees: make(map[*cluster.Node]int)}
	i.recoveries, i.stopRecoveries = context.WithCancel(ctx)
	i.permanentFaults, i.endPermanentFaults = context.WithCancel(ctx)
	i.timedFaults, i.endTimedFaults = context.WithCancel(i.permanentFaults)
	i.goroutines.Go(func() { i.recordError(i.runSchedule(s.ListFaults())) })
	return i
}

// EndTimedFaults ends every fault that has a duration, and starts no further fault.
func (i *Injector) EndTimedFaults() { i.endTimedFaults() }

// Finish ends the permanent faults too, so that every node can be audited, and waits for their recovery.
func (i *Injector) Finish() (*Result, error) {
	i.endPermanentFaults()
	defer i.stopRecoveries()
	defer time.AfterFunc(recoveryTimeout, i.stopRecoveries).Stop()
	i.goroutines.Wait()
	return &i.result, i.err
}

func (i *Injector) recordError(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.err = errors.Join(i.err, err)
}

// runSchedule starts the faults one after another, so that each selects among the nodes that the
// earlier ones left running.
func (i *Injector) runSchedule(faults []scenario.Fault) error {
	copyTime, oldDiskRoles := planOldDisks(faults)
	for index, fault := range faults {
		if len(oldDiskRoles) > 0 && fault.At >= copyTime && i.clock.SleepUntil(i.timedFaults, copyTime.ToDuration()) {
			for _, node := range i.cluster.ListNodes(oldDiskRoles...) {
				if err := i.cluster.SaveOldDisk(node); err != nil {
					return err
				}
			}
			oldDiskRoles = nil
		}
		if !i.clock.SleepUntil(i.timedFaults, fault.At.ToDuration()) {
			return nil
		}
		nodes := i.selectTargets(&fault, index)
		if len(nodes) == 0 {
			i.logger.Warn("fault skipped: no running node matches its target", "action", fault.Action, "target", fault.Target)
		} else if err := i.startFault(&fault, nodes); err != nil {
			return fmt.Errorf("%s %s at %v s: %w", fault.Action, fault.Target, fault.At, err)
		}
	}
	return nil
}

// planOldDisks returns when to copy data directories, which is halfway to the first fault that
// restores one, and the roles whose nodes may need a copy.
func planOldDisks(faults []scenario.Fault) (copyTime scenario.Seconds, roles []cluster.Role) {
	for _, fault := range faults {
		if fault.Disk == scenario.Old {
			if roles == nil {
				copyTime = fault.At / 2
			}
			roles = append(roles, localcluster.RolesByTarget[fault.Target]...)
		}
	}
	return copyTime, roles
}

func (i *Injector) startFault(fault *scenario.Fault, nodes []*cluster.Node) error {
	i.reserveRefereeDisks(fault, nodes)
	start := i.clock.GetElapsed()
	undo, err := i.applyAction(fault, nodes)
	if err != nil {
		return errors.Join(err, undo())
	}
	i.recordError(i.addOfflineCounts(fault, nodes, 1))
	record := report.Fault{Action: fault.Action, Target: fault.Target, Disk: fault.Disk, StartSeconds: start.Seconds()}
	for _, node := range nodes {
		record.Nodes = append(record.Nodes, node.Name)
	}
	i.logger.Info("fault started", "at", start.Round(time.Millisecond), "action", fault.Action, "target", fault.Target,
		"disk", fault.Disk, "node_count", len(nodes), "first_node", nodes[0].Name)
	if nodes[0].Role == cluster.RoleReferee {
		i.goroutines.Go(func() { i.measureRefereeOutage(fault, start) })
	}
	i.goroutines.Go(func() {
		if fault.Duration != nil {
			i.clock.SleepUntil(i.timedFaults, start+fault.Duration.ToDuration())
		} else {
			<-i.permanentFaults.Done()
		}
		record.EndSeconds = i.clock.GetElapsed().Seconds()
		i.recordError(errors.Join(undo(), i.addOfflineCounts(fault, nodes, -1)))
		i.waitForRecovery(nodes, record, start)
	})
	return nil
}

// applyAction returns a function that undoes as much as it did, also after an error.
func (i *Injector) applyAction(fault *scenario.Fault, nodes []*cluster.Node) (undo func() error, err error) {
	if fault.Action == scenario.Kill {
		return func() (err error) {
			for _, node := range nodes {
				err = errors.Join(err, i.cluster.ReplaceDisk(node, fault.Disk))
			}
			return errors.Join(err, i.cluster.RestartNodes(nodes))
		}, i.cluster.KillNodes(nodes)
	}
	var steps []func() error
	undo = func() (err error) {
		for _, step := range steps {
			err = errors.Join(err, step())
		}
		return err
	}
	for _, node := range nodes {
		step, err := i.applyActionToNode(fault, node)
		if err != nil {
			return undo, err
		}
		steps = append(steps, step)
	}
	return undo, nil
}

func (i *Injector) applyActionToNode(fault *scenario.Fault, node *cluster.Node) (undo func() error, err error) {
	var restore func()
	switch fault.Action {
	case scenario.Pause:
		return i.cluster.PauseNode(node)
	case scenario.Duplicate:
		return i.cluster.StartDuplicate(node)
	case scenario.Partition:
		restore = i.cluster.Network.Partition(i.cluster.GetHost(node))
	case scenario.SlowDisk:
		restore = i.cluster.DelaySyncs(node, cmp.Or(fault.Delay.ToDuration(), math.MaxInt64))
	case scenario.LossyLink:
		restore = i.cluster.Network.AddLoss(i.cluster.GetHost(node), fault.LossPercent/100)
	case scenario.ThinLink:
		restore = i.cluster.Network.LimitBandwidth(i.cluster.GetHost(node), fault.MegabitsPerSecond)
	default:
		restore = i.cluster.Network.AddDelay(i.cluster.GetHost(node), fault.Delay.ToDuration())
	}
	return func() error { restore(); return nil }, nil
}

// addOfflineCounts also tells the cheaters which operators are offline.
func (i *Injector) addOfflineCounts(fault *scenario.Fault, nodes []*cluster.Node, delta int) error {
	if !slices.Contains([]scenario.Action{scenario.Kill, scenario.Pause, scenario.Partition}, fault.Action) {
		return nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, node := range nodes {
		i.offlineCounts[node] += delta
	}
	return i.cluster.UpdatePlan(func(plan *cheat.Plan) {
		plan.OfflineOperators = nil
		for _, node := range i.cluster.ListNodes(cluster.RoleOperator) {
			if i.offlineCounts[node] > 0 && !i.cluster.IsFixedCheater(node.Name) {
				plan.OfflineOperators = append(plan.OfflineOperators, node.Name)
			}
		}
	})
}

// reserveRefereeDisks keeps the disks intact if the fault would exceed what the referee tolerates.
// Validation counts only the declared durations, and a disk stays damaged until its replica has rejoined.
func (i *Injector) reserveRefereeDisks(fault *scenario.Fault, nodes []*cluster.Node) {
	if !fault.Disk.IsDamaged() || nodes[0].Role != cluster.RoleReferee {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	damaged := maps.Clone(i.damagedReferees)
	for _, node := range nodes {
		damaged[node]++
	}
	if len(damaged) <= scenario.MaxDamagedRefereeDisks {
		i.damagedReferees = damaged
		return
	}
	i.logger.Warn("the kill keeps its disks intact: replicas with damaged disks are still rejoining", "target",
		fault.Target)
	fault.Disk = scenario.Intact
}

// measureRefereeOutage records the time from start until the referee answers a linearizable read.
func (i *Injector) measureRefereeOutage(fault *scenario.Fault, start time.Duration) {
	// The vault does not exist. Any other error means that the referee never recovered, which waitForRecovery reports.
	_, _ = i.cluster.Administrator.GetKey(i.recoveries, "outage-probe")
	var faultEnd time.Time
	if fault.Duration != nil && start+fault.Duration.ToDuration() <= i.clock.GetElapsed() {
		faultEnd = i.clock.GetStartTime().Add(start + fault.Duration.ToDuration())
	}
	i.recordOutage(audit.RefereeService, start, faultEnd)
}

func (i *Injector) recordOutage(name string, start time.Duration, faultEnd time.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.result.Outages[name] = append(i.result.Outages[name], audit.Outage{Start: i.clock.GetStartTime().Add(start),
		FaultEnd: faultEnd, End: time.Now()})
}

// waitForRecovery completes the record of a fault once each of its nodes has been ready.
func (i *Injector) waitForRecovery(nodes []*cluster.Node, record report.Fault, start time.Duration) {
	var violations []string
	for _, node := range nodes {
		if err := i.waitUntilReady(node); err != nil {
			violations = append(violations, fmt.Sprintf("%s did not recover from the %s at %.1f s: %v", node.Name, record.Action,
				record.StartSeconds, err))
		}
		i.recordOutage(node.Name, start, i.clock.GetStartTime().Add(scenario.Seconds(record.EndSeconds).ToDuration()))
	}
	record.RecoverySeconds = i.clock.GetElapsed().Seconds() - record.EndSeconds
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, node := range nodes {
		if record.Disk.IsDamaged() && i.damagedReferees[node] > 0 {
			i.damagedReferees[node]--
		}
	}
	maps.DeleteFunc(i.damagedReferees, func(_ *cluster.Node, count int) bool { return count == 0 })
	i.result.Violations = append(i.result.Violations, violations...)
	index := slices.IndexFunc(i.result.Faults, func(other report.Fault) bool {
		return other.StartSeconds > record.StartSeconds
	})
	if index < 0 {
		index = len(i.result.Faults)
	}
	i.result.Faults = slices.Insert(i.result.Faults, index, record)
}

// waitUntilReady tolerates that a later fault kills the node again. It does not wait for a cheater,
// which stops being ready when it is ejected.
func (i *Injector) waitUntilReady(node *cluster.Node) error {
	if i.cluster.IsFixedCheater(node.Name) {
		return nil
	}
	for {
		err := node.CheckReadiness(context.WithoutCancel(i.recoveries))
		if err == nil || !i.clock.SleepUntil(i.recoveries, i.clock.GetElapsed()+pollInterval) {
			return err
		}
	}
}
