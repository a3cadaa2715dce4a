// Package upgrade lets an operator or a coordinator install this release before the referee does. Until the ledger is
// at protocol.LatestVersion, the node runs whichever program the replicas speak: this one, or the one
// that the setting previous_program names. See journal/upgrade-to-version-6.md.
package upgrade

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// probeInterval is the mean time between two probes of all replicas. It bounds what the switch adds to the outage.
	probeInterval = 2 * time.Second
	// replicaQuorum replicas decide at once, whatever the others respond.
	replicaQuorum = protocol.RefereeCount/2 + 1
	// Fewer replicas decide after minorityProbeCount consecutive probes in which none has responded with the running
	// release. So a restore reaches every operator, and so do two replicas whose peers have moved.
	minorityProbeCount = 3
	// minPreviousCount keeps one compromised replica from starting the previous program on data of the latest version.
	minPreviousCount = 2
	// maxUndecidedProbeCount consecutive probes without a quorum cause a warning.
	maxUndecidedProbeCount = 5
)

// RunNode calls runCurrent, which serves until its context ends, while the node must run this release, and otherwise
// runs the previous program. It returns once ctx has ended or either has exited by itself.
// settings points to the node's loaded configuration.
func RunNode(ctx context.Context, settings any, logOutput io.Writer, runCurrent func(context.Context) error) error {
	if err := checkSupervisorVersion(); err != nil {
		return err
	}
	previous, err := newPreviousProgram(settings, logOutput)
	if err != nil {
		return err
	} else if previous == nil {
		return runCurrent(ctx)
	}
	logger, err := telemetry.NewLogger(previous.node, logOutput)
	if err != nil {
		return err
	}
	prober, err := newRefereeProber(previous.node, previous.referees)
	if err != nil {
		return err
	}
	s := &supervisor{logger: logger, probeReplicas: prober.probeReplicas,
		runCurrent: runCurrent, runPrevious: previous.runProgram,
		storeSelection: func() error { return storeSelection(previous.node) }}
	return s.superviseNode(ctx)
}

// supervisor runs one of the two programs at a time.
type supervisor struct {
	logger                  *slog.Logger
	probeReplicas           func(context.Context) probeCounts
	runCurrent, runPrevious func(context.Context) error
	storeSelection          func() error
	// undecidedProbeCount counts the consecutive probes in which neither release had replicaQuorum replicas.
	undecidedProbeCount int
}

// warnIfUndecided logs once per series of undecided probes, after more of them than a restart of the replicas causes.
func (s *supervisor) warnIfUndecided(counts probeCounts) {
	if max(counts.previousCount, counts.currentCount) >= replicaQuorum {
		s.undecidedProbeCount = 0
	} else if s.undecidedProbeCount++; s.undecidedProbeCount == maxUndecidedProbeCount {
		s.logger.Warn("fewer than three replicas respond with one release, so this node may run the wrong program; "+
			"if replicas have moved, correct their addresses in the configuration and restart",
			"failed_addresses", counts.failedAddresses)
	}
}

// superviseNode starts with this release unless a quorum speaks the previous one, because the node may have stored data
// of the latest version.
func (s *supervisor) superviseNode(ctx context.Context) error {
	counts := s.probeReplicas(ctx)
	for isPrevious := counts.previousCount >= replicaQuorum; ctx.Err() == nil; isPrevious = !isPrevious {
		run := s.runCurrent
		if isPrevious {
			run = s.runPrevious
		}
		s.logger.Info("starting a program", "is_previous_program", isPrevious,
			"replicas_on_previous_release", counts.previousCount, "replicas_on_this_release", counts.currentCount)
		programContext, stopProgram := context.WithCancel(ctx)
		exited := make(chan error)
		go func() {
			err := run(programContext)
			stopProgram()
			exited <- err
		}()
		var mustSwitch bool
		counts, mustSwitch = s.waitForSwitch(programContext, isPrevious)
		stopProgram()
		if err := <-exited; err != nil && mustSwitch {
			s.logger.Warn("the replaced program did not stop cleanly", "error", err)
		} else if !mustSwitch {
			return err
		}
	}
	return nil
}

// waitForSwitch returns the probe that selects the other program. mustSwitch is false if ctx ends first.
func (s *supervisor) waitForSwitch(ctx context.Context, isPrevious bool) (counts probeCounts, mustSwitch bool) {
	for unopposedCount := 0; eventloop.SleepUnlessDone(ctx, probeInterval/2+rand.N(probeInterval)); {
		counts = s.probeReplicas(ctx)
		s.warnIfUndecided(counts)
		ownCount, otherCount, minOtherCount := counts.currentCount, counts.previousCount, minPreviousCount
		if isPrevious {
			ownCount, otherCount, minOtherCount = counts.previousCount, counts.currentCount, 1
		}
		if unopposedCount++; ownCount > 0 || otherCount < minOtherCount {
			unopposedCount = 0
		}
		switch {
		case ctx.Err() != nil:
		case otherCount >= replicaQuorum, unopposedCount >= minorityProbeCount:
			return counts, true
		case counts.selectedCount >= replicaQuorum:
			if err := s.storeSelection(); err != nil {
				s.logger.Error("cannot store the protocol version; retrying", "error", err)
				continue
			}
			s.logger.Info(fmt.Sprintf("the ledger is at protocol version %d, so previous_program is no longer used",
				protocol.LatestVersion))
			<-ctx.Done()
		}
	}
	return counts, false
}
