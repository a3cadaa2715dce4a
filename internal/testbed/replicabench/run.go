// Package replicabench measures what a key costs the replicas once separate workers run the sessions. The replicas,
// their stores, the links and the witnesses are real. The workers answer with precomputed drafts, so no key is usable.
// See journal/light-leader.md.
package replicabench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// replicaCoreCount is the size of the machines for which the replicas are designed.
const replicaCoreCount = 2

// Options configures Run.
type Options struct {
	Cluster       localcluster.Options
	OperatorCount int
	// WorkerCount is at least protocol.RefereeCount, so that no replica runs a session itself.
	WorkerCount int
	// IsDisputed selects the record of a committee with the most faulty members, instead of a unanimous one.
	IsDisputed bool
	// HasOwnCores gives each replica two cores on which no other node runs.
	HasOwnCores bool
	// Concurrency bounds the outstanding creates, and CreatesPerSecond, unless it is 0, their rate.
	Concurrency      int
	CreatesPerSecond float64
	Warmup, Duration time.Duration
	Logger           *slog.Logger
}

// Result covers the time after the warmup.
type Result struct {
	KeysPerSecond float64
	Latency       report.Percentiles
	FailureCount  int
	Replicas      []ReplicaCost
}

// ReplicaCost holds one replica's totals, divided by the number of keys.
type ReplicaCost struct {
	Name                              string
	IsLeader                          bool
	CPUMilliseconds, LoopMilliseconds float64
	SentKB, ReceivedKB, AllocatedKB   float64
	// Messages counts both directions, and Writes the batches of frames that the replica has sent.
	Messages, Writes, Allocations float64
	// PeakRSSMB is not divided.
	PeakRSSMB float64
}

// Run measures a new local cluster.
func Run(ctx context.Context, options Options) (_ *Result, err error) {
	prefixes, err := buildAffinityPrefixes(options.HasOwnCores)
	if err != nil {
		return nil, err
	}
	s := scenario.NewBenchmark("bench-replicas", "mixed")
	s.Cluster.Operators, s.Cluster.Workers = options.OperatorCount, options.WorkerCount
	options.Cluster.PrepareCommand = func(node *cluster.Node, command *exec.Cmd) {
		options.prepareCommand(node, command)
		prefix := prefixes[protocol.RefereeCount]
		if node.Role == cluster.RoleReferee {
			prefix = prefixes[node.Name[len(node.Name)-1]-'1'] // Their names end with 1 to 5.
		}
		command.Args = slices.Concat(prefix, command.Args)
	}
	c, err := localcluster.Start(ctx, s, options.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Stop()) }()
	return measureCluster(ctx, c, &options)
}

func (o *Options) prepareCommand(node *cluster.Node, command *exec.Cmd) {
	switch node.Role {
	case cluster.RoleReferee:
		command.Env = append(command.Env, fmt.Sprint("KEYFORGE_MAX_PROCS=", replicaCoreCount))
	case cluster.RoleOperator, cluster.RoleWorker:
		command.Args = []string{o.Cluster.Programs.Testbed, stubCommandName, string(node.Role), "--config", node.Config}
		if node.Role == cluster.RoleWorker && o.IsDisputed {
			command.Args = append(command.Args, "--disputed")
		}
	case cluster.RoleCoordinator:
	}
}

// buildAffinityPrefixes returns what precedes the command of each replica, and then that of all other nodes.
func buildAffinityPrefixes(isPinned bool) (prefixes [protocol.RefereeCount + 1][]string, err error) {
	cpus, err := usage.ListAllowedCPUs()
	if err != nil || !isPinned {
		return prefixes, err
	}
	if minCount := replicaCoreCount*protocol.RefereeCount + 1; len(cpus) < minCount {
		return prefixes, fmt.Errorf("pinning needs %d cores, and the process may use %d", minCount, len(cpus))
	}
	for index := range prefixes {
		assigned := cpus[index*replicaCoreCount:]
		if index < protocol.RefereeCount {
			assigned = assigned[:replicaCoreCount]
		}
		if prefixes[index], err = localcluster.BuildAffinityPrefix(assigned); err != nil {
			break
		}
	}
	return prefixes, err
}

func measureCluster(ctx context.Context, c *localcluster.Cluster, options *Options) (*Result, error) {
	var followerEndpoints []string
	replicas, initial := c.ListNodes(cluster.RoleReferee), c.TakeSample()
	for _, node := range replicas {
		if initial.MetricsByNode[node.Name][leaderMetric] == 0 {
			followerEndpoints = append(followerEndpoints, node.APIAddress)
		}
	}
	creates, err := newCreator(c.ListTenantProfiles(), followerEndpoints)
	if err != nil {
		return nil, err
	}
	defer creates.closeLinks()
	var load sync.WaitGroup
	defer load.Wait()
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var firstFailure sync.Once
	load.Go(func() {
		creates.sendLoad(loadContext, options.Concurrency, options.CreatesPerSecond, func(err error) {
			firstFailure.Do(func() { options.Logger.Warn("a create has failed", "error", err) })
		})
	})
	eventloop.SleepUnlessDone(ctx, options.Warmup)
	first, startTime := c.TakeSample(), time.Now()
	creates.takeResults()
	eventloop.SleepUnlessDone(ctx, options.Duration)
	last, duration := c.TakeSample(), time.Since(startTime)
	latencies, failureCount := creates.takeResults()
	result := &Result{KeysPerSecond: float64(len(latencies)) / duration.Seconds(), FailureCount: failureCount,
		Latency: report.ComputePercentiles(latencies)}
	for _, node := range replicas {
		result.Replicas = append(result.Replicas, computeCost(node.Name, first, last, len(latencies)))
	}
	return result, ctx.Err()
}

const leaderMetric = "keyforge_referee_leader"

func computeCost(name string, first, last *localcluster.Sample, keyCount int) ReplicaCost {
	getPerKey := func(metric string) float64 {
		return report.ComputeRatio(last.MetricsByNode[name][metric]-first.MetricsByNode[name][metric], keyCount)
	}
	cpuTime := last.UsageByNode[name].CPUTime - first.UsageByNode[name].CPUTime
	return ReplicaCost{Name: name, IsLeader: last.MetricsByNode[name][leaderMetric] == 1,
		CPUMilliseconds:  report.ComputeRatio(report.ToMilliseconds(cpuTime), keyCount),
		LoopMilliseconds: getPerKey("keyforge_referee_loop_busy_seconds_total") * 1000,
		SentKB:           getPerKey("keyforge_transport_sent_bytes_total") / 1000,
		ReceivedKB:       getPerKey("keyforge_transport_received_bytes_total") / 1000,
		AllocatedKB:      getPerKey("go_memstats_alloc_bytes_total") / 1000,
		Allocations:      getPerKey("go_memstats_mallocs_total"),
		PeakRSSMB:        float64(last.UsageByNode[name].PeakRSSBytes) / 1e6,
		Writes:           getPerKey("keyforge_transport_sent_batches_total"),
		Messages: getPerKey("keyforge_transport_sent_messages_total") +
			getPerKey("keyforge_transport_received_messages_total")}
}
