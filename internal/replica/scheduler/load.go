// Package scheduler decides when the referee starts work, and on which node. It knows nothing about the protocol.
//
//   - Load is the measured state of the cluster: whether cores are idle, and how far apart the nodes are.
//   - Limiter admits sessions and signatures, by priority and fairly among tenants.
//   - Pool chooses the node for a task, and says when to hedge it with another one.
//
// It is deterministic, and its methods must be called inside the event loop. See journal/scheduler.md.
package scheduler

import (
	"slices"
	"time"
)

// The cluster is busy from a CPU utilization of BusyPercent, until that is below idlePercent.
const (
	BusyPercent = 80
	idlePercent = 70
)

// Load is what the limiter and the pools know about the cluster.
type Load interface {
	// IsBusy reports whether most operators, or most replicas, have no idle cores.
	IsBusy() bool
	// GetDistance returns the round trip between the cluster's nodes without queueing.
	GetDistance() time.Duration
}

// FindMedianUtilization takes the CPU utilization of each node of one role, in percent, and sorts percents. It returns
// 0 if there is none.
func FindMedianUtilization(percents []int) int {
	if len(percents) == 0 {
		return 0
	}
	slices.Sort(percents)
	return percents[(len(percents)-1)/2]
}

// IsSaturated reports whether a node with a CPU utilization of percent has no idle cores. wasSaturated is the previous
// result.
func IsSaturated(percent int, wasSaturated bool) bool {
	return percent >= BusyPercent || wasSaturated && percent >= idlePercent
}
