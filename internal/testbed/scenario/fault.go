package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// Action is what a fault does to its targets.
type Action string

// The actions.
const (
	// Kill sends SIGKILL, and restarts the node when the fault ends.
	Kill Action = "kill"
	// Pause sends SIGSTOP, and SIGCONT when the fault ends.
	Pause Action = "pause"
	// Partition blocks all links of the node, including those of clients.
	Partition Action = "partition"
	// Slow delays each message that the node sends.
	Slow Action = "slow"
	// SlowDisk delays each sync of the node. Without a delay, a sync hangs until the fault ends.
	SlowDisk Action = "slow-disk"
	// LossyLink loses some of the packets that the node sends.
	LossyLink Action = "lossy-link"
	// ThinLink limits the rate at which the node sends.
	ThinLink Action = "thin-link"
	// Duplicate runs a second process of an operator, with the same key file and an empty disk.
	Duplicate Action = "duplicate"
)

// Target selects nodes among those that are running when the fault fires.
type Target string

// The targets.
const (
	RefereeLeader   Target = "referee-leader"
	RefereeFollower Target = "referee-follower"
	RefereeAll      Target = "referee-all"
	Coordinator     Target = "coordinator"
	Worker          Target = "worker"
	// Operator selects honest operators.
	Operator Target = "operator"
	// FailureDomain selects all operators of Count failure domains.
	FailureDomain Target = "failure-domain"
	All           Target = "all"
)

// Disk is the data directory, and an operator's witness store, with which a killed node restarts.
type Disk string

// The disk states. The empty string means Intact.
const (
	Intact Disk = "intact"
	// Old is a copy that was taken earlier in the run.
	Old   Disk = "old"
	Empty Disk = "empty"
)

// IsDamaged reports whether the node loses data.
func (d Disk) IsDamaged() bool { return d == Old || d == Empty }

// Fault is one action on some nodes.
type Fault struct {
	At     Seconds `json:"at_s"`
	Action Action  `json:"action"`
	Target Target  `json:"target"`
	// Count is the number of nodes or failure domains. 0 means 1.
	Count int `json:"count,omitempty"`
	// Duration is nil for a fault that lasts until the load has drained.
	Duration *Seconds     `json:"duration_s,omitempty"`
	Disk     Disk         `json:"disk,omitempty"`
	Delay    Milliseconds `json:"delay_ms,omitempty"`

	LossPercent       float64 `json:"loss_percent,omitempty"`
	MegabitsPerSecond float64 `json:"mbit_per_s,omitempty"`
}

// GetCount returns Count or its default.
func (f *Fault) GetCount() int { return max(f.Count, 1) }

// RandomFaults is a sequence of faults that are drawn from Choices. The faults of one sequence do
// not overlap; those of different sequences do.
type RandomFaults struct {
	Start Seconds `json:"start_s"`
	// MeanGap is the mean time from the end of one fault to the start of the next. Gaps and
	// durations are uniform between 0.5 and 1.5 times their mean.
	MeanGap Seconds `json:"mean_gap_s"`
	// Choices are equally likely. Each has a Duration, which is the mean, and no At.
	Choices []Fault `json:"choices"`
}

// ListFaults returns the listed and the random faults in order of time. It depends only on s.
func (s *Scenario) ListFaults() []Fault {
	faults, end := slices.Clone(s.Faults), s.GetDuration()
	for index, sequence := range s.RandomFaults {
		random := rand.New(rand.NewPCG(s.Seed, uint64(index)))
		drawAround := func(mean Seconds) Seconds { return mean * Seconds(0.5+random.Float64()) }
		for at := sequence.Start + drawAround(sequence.MeanGap); at < end && len(faults) <= maxFaultCount; {
			fault := sequence.Choices[random.IntN(len(sequence.Choices))]
			fault.At, fault.Duration = at, new(drawAround(*fault.Duration))
			faults = append(faults, fault)
			at += *fault.Duration + drawAround(sequence.MeanGap)
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// countDamagedRefereeDisks returns the number of referee disks that the fault damages.
func (f *Fault) countDamagedRefereeDisks() int {
	switch {
	case !f.Disk.IsDamaged():
		return 0
	case f.Target == RefereeAll || f.Target == All:
		return refereeCount
	case f.Target == RefereeLeader || f.Target == RefereeFollower:
		return f.GetCount()
	}
	return 0
}
