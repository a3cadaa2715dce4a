package possession

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// maxWindowSize limits the checks of all tenants that lack a threshold of proofs. It bounds the work that any other
	// message waits behind, on the leader and on each operator. See journal/bugs/key-checks-collapse-the-cluster.md.
	maxWindowSize = 16
	// maxRunningCount also counts the checks that wait only for their slowest members.
	maxRunningCount = 256
	maxQueueTime    = 10 * time.Second
)

var errBacklog = refusal.NewWithDelay(refusal.Overloaded, refusal.UnavailableRetryDelay,
	"the key's holders are busy with other possession checks, so the result is unknown")

// admission starts the tenants' checks, in turn, as fast as the holders complete them.
type admission struct {
	*checker
	// queues holds the waiting checks of each tenant that has any. The first tenant is served next.
	queues [][]queuedCheck
	// windowSize halves after a check has timed out behind a backlog.
	windowSize int
}

type queuedCheck struct {
	*machine.TenantCheck
	deadline time.Duration
}

func startAdmission(p *checker) {
	a := &admission{checker: p, windowSize: maxWindowSize}
	p.onProgress = func() { p.Defer(a.startChecks) }
	machine.HandleEvent(p, a.enqueueCheck)
	machine.HandleEvent(p, func(event machine.TenantCheckCanceled) {
		a.removeChecks(func(queued queuedCheck) bool { return queued.TenantCheck == event.TenantCheck })
	})
	machine.HandleEvent(p, func(machine.MaintenanceDue) { a.refuseChecks(a.Now(), errBacklog) })
	machine.HandleStop(p, func() { a.refuseChecks(a.Now()+maxQueueTime, refusal.ErrNotLeader) })
}

func (a *admission) enqueueCheck(event machine.TenantCheckRequested) {
	index := slices.IndexFunc(a.queues, func(queue []queuedCheck) bool { return queue[0].Tenant == event.Tenant })
	var queue []queuedCheck
	if index >= 0 {
		queue = a.queues[index]
	}
	if len(queue)+a.countChecks(event.Tenant) >= maxCheckCount {
		a.reportError(event.TenantCheck, errCheckLimit)
		return
	}
	if queue = append(queue, queuedCheck{event.TenantCheck, a.Now() + maxQueueTime}); index >= 0 {
		a.queues[index] = queue
	} else {
		a.queues = append(a.queues, queue)
	}
	a.startChecks()
}

func (a *admission) reportError(request *machine.TenantCheck, err error) {
	a.Defer(func() { request.Done(machine.CheckResult{}, err) })
}

func (a *admission) removeChecks(isSelected func(queuedCheck) bool) {
	for index := range a.queues {
		a.queues[index] = slices.DeleteFunc(a.queues[index], isSelected)
	}
	a.queues = slices.DeleteFunc(a.queues, func(queue []queuedCheck) bool { return len(queue) == 0 })
}

// refuseChecks ends the waiting checks whose deadline is at most maxDeadline.
func (a *admission) refuseChecks(maxDeadline time.Duration, err error) {
	a.removeChecks(func(queued queuedCheck) bool {
		if queued.deadline <= maxDeadline {
			a.reportError(queued.TenantCheck, err)
		}
		return queued.deadline <= maxDeadline
	})
}

func (a *admission) canStartCheck() bool {
	runningCount, unprovedCount := 0, 0
	for _, check := range a.checks {
		if check.isForTenant {
			if runningCount++; !a.isProved(check) {
				unprovedCount++
			}
		}
	}
	return runningCount < maxRunningCount && unprovedCount < a.windowSize
}

func (a *admission) startChecks() {
	for len(a.queues) > 0 && a.canStartCheck() {
		queue := a.queues[0]
		if a.queues = a.queues[1:]; len(queue) > 1 {
			a.queues = append(a.queues, queue[1:])
		}
		if err := a.startTenantCheck(queue[0].TenantCheck); err != nil {
			a.reportError(queue[0].TenantCheck, err)
		}
	}
}

// startTenantCheck reads the generation only now, because an earlier one may be pruned.
func (a *admission) startTenantCheck(request *machine.TenantCheck) error {
	vault, err := a.GetView().GetVault(request.VaultHash)
	if err != nil {
		return err
	}
	return a.startCheck(machine.CheckRequested{Requester: request.Tenant, Generation: vault.GetCurrentGeneration(),
		ClientNonce: request.ClientNonce, Done: func(result machine.CheckResult, err error) {
			if result.IsBacklogged {
				a.windowSize, err = max(a.windowSize/2, 1), errBacklog
			} else if result.Proved.Count() >= int(a.Genesis.Threshold) {
				a.windowSize = min(a.windowSize+1, maxWindowSize)
			}
			request.Done(result, err)
		}}, true)
}
