// Package simulation runs the production state machines of a whole cluster on one thread, with a
// virtual clock, in-memory disks and an in-memory network. A seed determines the faults and every
// other choice, so a run can be replayed. docs/testing.md lists the faults and the checks.
package simulation

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// faultDuration is the virtual time during which faults and client requests start.
	faultDuration = 30 * time.Second
	// convergenceTimeout is the virtual time after the last fault within which the cluster must converge.
	convergenceTimeout = 90 * time.Second
	// repairTimeout is the further time for retirements and rotations, whose scans back off for up to a minute each.
	repairTimeout = 4 * time.Minute
	// monitorInterval separates the comparisons of the replicas' ledgers.
	monitorInterval = 100 * time.Millisecond
)

// startTime is the wall clock time at which every run starts.
var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

var (
	errViolation = errors.New("a check has failed")
	errNoLeader  = errors.New("no current leader is known")
)

// Counters measure what runs have exercised.
type Counters struct {
	Faults, Messages, Reads, Keys, Reshares, Disputed, Aborted, Verdicts, Shares uint64
	// These count relayed key requests, certificates that followers accepted, and abbreviated outcomes.
	// Signatures counts those that clients received, and Partials the partial signatures of honest operators.
	Signatures, Partials uint64
	// ECDSASignatures is part of Signatures.
	ECDSASignatures                 uint64
	Relayed, Delegated, Abbreviated uint64
	// RelayedOutcomes counts those that workers sent, and RelayedSegments their messages with a certificate.
	RelayedOutcomes, RelayedSegments int
	// WorkerDrafts counts the final drafts of separate workers.
	WorkerDrafts uint64
	// Pads counts the signed pads that honest dealers have used.
	Pads uint64
	// Recoveries counts the decryptions of recovery data, Erasures the erased epoch secrets, and Attacks those of lying
	// replicas.
	Recoveries, Erasures, AuthorityChanges, Attacks uint64
	// Actions counts the acknowledged records of administrators and tenants, and Retirements the destroyed key files.
	Actions, Retirements uint64
	// Outputs counts the responses and messages that rely on ledger entries.
	Outputs uint64
	// Disasters counts the losses of the replicas' disks, and RepeatedDisasters those during a recovery.
	Disasters, RepeatedDisasters uint64
	// Restores counts the runs of a restore, Refusals those without a marker, and Returns those of the lost machines.
	Restores, Refusals, ForgedMarkers, Returns uint64
	// Rollbacks counts the disasters that start with three old disks, and Detachments those whose machines keep running.
	Rollbacks, Detachments uint64
	// EmptiedRollbacks counts the Rollbacks beside emptied witness stores, and UpgradeRollbacks those to disks from before
	// an upgrade. StoreReturns counts how often the referee has waited for deleted stores.
	EmptiedRollbacks, UpgradeRollbacks, StoreReturns uint64
	// RescuedKeys counts the keys that a last resort has lost, and that exported shares have yielded.
	LastResorts, RescuedKeys uint64
	// PrunedEntries counts those that replicas have deleted.
	PrunedEntries uint64
	// Each of these is at most 1 per run.
	LyingReplicas, LyingWitnesses, Forks, PoolChanges uint64
}

// Result describes one run.
type Result struct {
	Seed uint64
	// Violation is the first failed check, or nil.
	Violation error
	// TraceDigest covers the time, the link and the content of every message.
	TraceDigest protocol.Digest
	// ConvergenceTime is the virtual time from the end of the faults until all final checks held.
	ConvergenceTime time.Duration
	Counters
}

// simulation is the state of one run.
type simulation struct {
	clock   eventloop.Virtual
	random  *rand.Rand
	logger  *slog.Logger
	trace   hash.Hash
	genesis *protocol.Genesis
	limits  replication.Limits
	result  Result
	// maxOffloadDelay is that of every node without a fault.
	maxOffloadDelay time.Duration
	// utilization is the percentage of its processors that every node reports as used.
	utilization int
	hasPruning  bool
	// changePool is nil unless the run changes its pool.
	changePool poolChange

	// nodes is the concatenation of the four roles.
	nodes, referees, coordinators, workers, operators []*node
	tenants                                           []*tenant
	ending                                            ending
	disasterPlan

	network        network
	coalition      coalition
	history        history
	signingHistory signingHistory
	outputHistory
	recordHistory
	keyHistory
	segmentHistory
	runningMachines
	triggers
	accountability
	// attackCounts is keyed by cheat.Event.Attack.
	attackCounts map[string]int
	// requestTimes holds the start times of the client requests.
	requestTimes []time.Duration
	// pendingRequestCount is the number of requests for a key without an acknowledgement.
	pendingRequestCount int

	tasks     []*task
	nameCount int
	backups   backups
	revoked   revocations
	// These are set during those actions, of which one runs at a time.
	isChangingAuthority, isReplacingNodeKey, isMovingNode bool
	// forkedTimes holds the times of the commands that a lying leader has sent to the two victims of its fork.
	forkedTimes map[record.Timestamp]bool
	// hasSelectedVersion is set once the upgrade of a run that starts with one is acknowledged.
	hasSelectedVersion bool
	// isRecovering is set from a disaster or a fork until the administrators' procedure has ended.
	isRecovering bool
	// branches holds the longest ledger before each recovery, and the second one of a fork.
	branches          []*ledger.View
	latestRestartTerm uint64
	// earliestConvergence is the time before which the run does not end.
	earliestConvergence time.Duration
}

// ending is what happens after the cluster has converged.
type ending int

const (
	endingNone ending = iota
	endingDisaster
	endingFork
)

// Options apply to a run in addition to its seed.
type Options struct {
	// LogOutput, if set, receives the faults and the logs of all nodes.
	LogOutput io.Writer
	// HasLyingReplica adds a lying replica, HasDisaster the loss of the replicas' disks, and HasFork a lying replica that
	// forks the ledger. Otherwise the seed decides.
	HasLyingReplica, HasDisaster, HasFork bool
	// HasWorkers gives replicas separate workers, as some seeds do.
	HasWorkers bool
	// HasPruning adds reshares and backups, and lets the leader prune, as some seeds do.
	HasPruning bool
	// HasPoolChange adds a long outage, a growth or a replacement of the pool, as some seeds do.
	HasPoolChange bool
	// genesisVersion defaults to the latest one. An earlier one starts the run with an upgrade.
	genesisVersion protocol.Version
}

// RunSeed runs the simulation of seed.
func RunSeed(seed uint64, options Options) Result {
	if !options.HasDisaster && !options.HasFork {
		options.HasFork, options.HasDisaster = seed%9 == 0, seed%9 != 0 && seed%7 < 3
	}
	options.HasWorkers = options.HasWorkers || isWorkerSeed(seed)
	options.HasPruning = options.HasPruning || isPruningSeed(seed)
	options.HasPoolChange = options.HasPoolChange || isPoolChangeSeed(seed)
	options.genesisVersion = getGenesisVersion(seed)
	s := newSimulation(seed, options)
	s.scheduleFaults()
	s.scheduleActions()
	return s.runToCompletion()
}

func newSimulation(seed uint64, options Options) *simulation {
	s := &simulation{random: rand.New(protocoltest.NewRandom(fmt.Sprint("simulation-", seed))), trace: sha256.New(),
		result: Result{Seed: seed}, attackCounts: make(map[string]int), earliestConvergence: faultDuration,
		forkedTimes: make(map[record.Timestamp]bool)}
	s.logger = s.newLogger(options.LogOutput)
	s.signingHistory = newSigningHistory()
	s.keyHistory = keyHistory{closedKeys: make(map[string]bool), dealtConstants: make(map[string]int)}
	if options.HasDisaster {
		s.planDisaster()
	} else if options.HasFork {
		s.ending = endingFork
	}
	s.createNodes(options)
	s.drawCheater()
	if options.HasLyingReplica || s.ending == endingFork || seed%3 == 0 {
		s.addLyingReplica()
	}
	s.drawFaultyWitnesses()
	s.segmentHistory = s.newSegmentHistory()
	s.scheduleClients()
	if s.hasPruning = options.HasPruning; s.hasPruning {
		s.schedulePruning()
	}
	if options.HasPoolChange {
		s.changePool = drawElement(s, poolChanges)
	}
	return s
}

func (s *simulation) newLogger(output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, s.clock.Now())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

func (s *simulation) runToCompletion() (result Result) {
	defer func() {
		if cause := recover(); cause != nil { // After errViolation, the first violation stays.
			s.reportViolation(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
		s.result.TraceDigest = protocol.Digest(s.trace.Sum(nil))
		result = s.result
	}()
	for _, n := range s.nodes {
		s.startNode(n)
	}
	s.clock.Schedule(faultDuration, s.endFaults)
	s.clock.Schedule(storeReturnInterval, s.monitorDeletedStores)
	s.scheduleUpgrade()
	isEarly := s.isEarly
	if isEarly {
		s.advanceBy(s.drawDuration(drawElement(s, []time.Duration{5 * time.Second, faultDuration})))
	} else {
		s.waitForConvergence()
		s.runPoolChange()
	}
	switch s.ending {
	case endingNone:
	case endingDisaster:
		if s.runDisaster(); isEarly {
			s.runPoolChange()
		}
		if s.drawBool(0.3+0.3*float64(s.result.LastResorts)) && !s.isSimple {
			s.runDisaster()
		}
	case endingFork:
		s.runFork()
	}
	return s.result
}

// advanceClock ends the run, by a panic with errViolation, once a check has failed.
func (s *simulation) advanceClock() { s.advanceClockWith(s.clock.Advance) }

// advanceClockWith is advanceClock with a function that may advance the clock by less than its argument.
func (s *simulation) advanceClockWith(advance func(time.Duration)) {
	s.updateLinks()
	advance(monitorInterval)
	s.markDurableAccusations()
	s.monitorReferees()
	s.monitorReturns()
	s.destroyKeyFiles()
	s.reportViolation(s.checkEvidenceIsKept())
	if s.result.Violation != nil {
		panic(errViolation)
	}
}

func (s *simulation) advanceBy(duration time.Duration) {
	for end := s.clock.Now() + duration; s.clock.Now() < end; {
		s.advanceClock()
	}
}

func (s *simulation) waitUntil(description string, checkCondition func() error) {
	s.waitWithTimeout(description, convergenceTimeout, checkCondition)
}

// waitWithTimeout advances the clock until checkCondition returns nil, and reports a violation after timeout.
func (s *simulation) waitWithTimeout(description string, timeout time.Duration, checkCondition func() error) {
	for deadline := s.clock.Now() + timeout; ; {
		s.advanceClock()
		err := checkCondition()
		if err == nil {
			return
		}
		if s.clock.Now() >= deadline {
			s.reportViolation(fmt.Errorf("expected within %v that %s: %w", timeout, description, err))
		}
	}
}

func (s *simulation) waitForConvergence() {
	s.advanceBy(s.earliestConvergence - s.clock.Now())
	s.waitUntil("the cluster converges", s.checkConvergence)
	s.result.ConvergenceTime = cmp.Or(s.result.ConvergenceTime, s.clock.Now()-faultDuration)
	s.waitWithTimeout("all keys have moved", repairTimeout, func() error {
		if err := s.checkKeysMoved(); err != nil {
			return err
		}
		return s.checkConvergence()
	})
	s.reportViolation(s.checkFinalState())
}

// reportViolation ends the run at the next advanceClock, unless err is nil.
func (s *simulation) reportViolation(err error) {
	if err != nil && s.result.Violation == nil {
		s.logger.Error("violation", "error", err)
		s.result.Violation = fmt.Errorf("at %v: %w", s.clock.Now(), err)
	}
}

// abortRun is reportViolation for a caller that cannot continue.
func (s *simulation) abortRun(err error) {
	s.reportViolation(err)
	panic(errViolation)
}

// drawDuration returns a uniform duration in [0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

func drawElement[T any](s *simulation, elements []T) T { return elements[s.random.IntN(len(elements))] }

// drawSubset returns about half of elements, and at least one.
func drawSubset[T any](s *simulation, elements []T) []T {
	subset := []T{drawElement(s, elements)}
	for _, element := range elements {
		if s.drawBool(0.5) {
			subset = append(subset, element)
		}
	}
	return subset
}
