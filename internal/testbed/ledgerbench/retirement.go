package ledgerbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/repair"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// ticksPerMaintenance is as on a leader. A vault closes before each maintenance.
	ticksPerMaintenance = 5
	// maxIdleTickCount ends a retirement that makes no progress.
	maxIdleTickCount = 10_000
)

// Retirement holds the costs of one operator's retirement.
type Retirement struct {
	RepairedCount, ClosedCount uint64
	// FirstReshare is the planner's time until its first request. Pass is that of a separate count of all keys.
	FirstReshare, Pass time.Duration
	// Planning is all of the planner's time, of which PlanningOnLoop is a part. Total adds Apply and the store.
	Planning, PlanningOnLoop, Total time.Duration
}

// leader runs the repair planner on one thread, in virtual time. It commits the requested reshares at once.
type leader struct {
	machine.Host
	*syntheticLedger
	Retirement
	router *machine.Router
	now    time.Duration
	// Each effect waits for the end of the planner's step.
	offloads  []machine.Offload
	proposals []machine.Propose
	requests  []*machine.KeyRequest
	err       error
}

// Now implements machine.Host.
func (l *leader) Now() time.Duration { return l.now }

func (l *leader) executeEffect(effect machine.Effect) {
	switch effect := effect.(type) {
	case machine.Offload:
		l.offloads = append(l.offloads, effect)
	case machine.Propose:
		l.proposals = append(l.proposals, effect)
	case machine.Fail:
		l.err = errors.Join(l.err, effect.Err)
	case machine.Publish:
		if requested, isRequest := effect.Event.(machine.KeyRequested); isRequest {
			l.requests = append(l.requests, requested.KeyRequest)
		}
	}
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// runPlanner adds the time of step to Planning.
func (l *leader) runPlanner(isOnLoop bool, step func()) {
	start := readThreadTime()
	step()
	elapsed := readThreadTime() - start
	if l.Planning += elapsed; isOnLoop {
		l.PlanningOnLoop += elapsed
	}
}

func (l *leader) deliverEvent(event any) { l.runPlanner(true, func() { l.router.DeliverEvent(event) }) }

// runOffloads does not run those that the continuations start, so each tick reads one page of a scan.
func (l *leader) runOffloads() {
	offloads := l.offloads
	l.offloads = nil
	for _, offload := range offloads {
		l.runPlanner(false, offload.Work)
		l.runPlanner(true, func() { l.router.RunStep(offload.Done) })
	}
}

func (l *leader) commitRecord(body record.Body) {
	results, err := l.commitCommands([]*state.Command{state.NewCommand(ledgertest.Now, body)})
	l.err = errors.Join(l.err, err)
	l.deliverEvent(machine.Committed{Results: results})
}

func (l *leader) commitRequests() error {
	for requests := range slices.Chunk(l.requests, batchSize) {
		var sessions []session
		for _, request := range requests {
			vault, err := l.GetView().GetVault(request.VaultHash)
			if err != nil {
				return err
			}
			sessions = append(sessions, newSession(vault, signature.VRFProof{}, l.GetView().Genesis.Threshold))
		}
		results, err := l.commitSessions(sessions)
		if err != nil {
			return err
		}
		l.deliverEvent(machine.Committed{Results: results})
		l.runPlanner(true, func() {
			for _, request := range requests {
				l.router.RunStep(func() { request.Done(nil) })
			}
		})
	}
	l.RepairedCount, l.requests = l.RepairedCount+uint64(len(l.requests)), nil
	return nil
}

// closeVault closes an open vault that no repair is about to reshare, if it finds one.
func (l *leader) closeVault(retiring *state.Operator) error {
	view := l.GetView()
	vault, err := view.GetOwnedVault(getOwner(view.Size * 2654435761 % view.Counters.Keys))
	if err != nil {
		return err
	}
	key, err := view.GetKey(vault.GetCurrentGeneration())
	if err != nil || vault.Closing.State != state.VaultOpen || state.FindMember(key.Session.Members, retiring.ID) != 0 {
		return err
	}
	request := ledgertest.NewClosingRequest(view, key.Record.PublicKey, ledgertest.Tenant, false, ledgertest.Now)
	l.commitRecord(request)
	for number := range uint32(record.LastClosingStep + 1) {
		l.commitRecord(ledgertest.NewClosingStep(l.GetView(), request.ClosingID, number))
	}
	l.ClosedCount++
	return nil
}

// measurePass reads every current key, as the planner does once per departure.
func (l *leader) measurePass(minLiveHolderCount int) error {
	const pageRowCount = 1 << 14
	start := readThreadTime()
	scan, err := plan.NewRepairScan(l.GetView(), plan.ScanOptions{MinLiveHolderCount: minLiveHolderCount,
		PageRowCount: pageRowCount})
	for err == nil && scan.GetCountedSize() == 0 {
		page := scan.PlanPage()
		err = page.ReadKeys()
		scan.AddPage(page)
	}
	l.Pass = readThreadTime() - start
	return err
}

func (l *leader) runTick(tickCount int, retiring *state.Operator) {
	if l.now += liveness.TickInterval; tickCount%ticksPerMaintenance == 0 {
		l.deliverEvent(machine.MaintenanceDue{})
	}
	l.runOffloads()
	if tickCount%ticksPerMaintenance == 0 { // It falls between the planner's decision and its record.
		l.err = errors.Join(l.err, l.closeVault(retiring))
	}
	l.deliverEvent(machine.Tick{})
	if l.FirstReshare == 0 && len(l.requests) > 0 {
		l.FirstReshare = l.Planning
	}
	l.err = errors.Join(l.err, l.commitRequests())
	for _, proposal := range l.proposals {
		l.commitRecord(proposal.Command.Body)
		l.router.RunStep(func() { proposal.Done(l.GetView().Size-1, nil) })
	}
	l.proposals = nil
}

func (s *syntheticLedger) measureRetirement(ctx context.Context) (Retirement, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l, view := &leader{syntheticLedger: s}, s.GetView()
	l.router = machine.NewRouter(l.executeEffect, s.GetView)
	settings, err := machine.Settings{}.ApplyDefaults(view.Genesis)
	if err != nil {
		return Retirement{}, err
	}
	l.router.StartMachines(&machine.Config{Genesis: view.Genesis, WallClock: time.Now, Settings: settings,
		Logger: slog.Default()}, l, func(scope *machine.Scope) { repair.Start(repair.NewContext(scope)) })
	retiring := view.Registry.Operators[slices.IndexFunc(view.Registry.Operators, (*state.Operator).IsDrawable)]
	readStopwatch := startStopwatch()
	l.commitRecord(ledgertest.SignCurrentAction(view.GetAuthority(), &record.Retire{Operator: retiring.Name}))
	for tickCount, progressTick := 0, 0; !l.GetView().Registry.Operators[retiring.ID].IsRemoved(); tickCount++ {
		repairedCount := l.RepairedCount
		if l.runTick(tickCount, retiring); l.RepairedCount > repairedCount {
			progressTick = tickCount
		} else if tickCount-progressTick > maxIdleTickCount {
			l.err = fmt.Errorf("%d keys still name operator %s, and none is reshared", retiring.CountKeys(), retiring.Name)
		}
		if err := cmp.Or(l.err, ctx.Err()); err != nil {
			return Retirement{}, err
		}
	}
	l.Total = readStopwatch()
	err = l.measurePass(settings.MinLiveHolders)
	return l.Retirement, err
}
