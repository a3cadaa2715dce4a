package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	maxActionCount = 14
	// pollInterval separates two evaluations of a condition that an administrator or a tenant waits for.
	pollInterval = 200 * time.Millisecond
)

// actionKind is a procedure of the manual. start does nothing if the procedure does not apply.
type actionKind struct {
	name  string
	start func(*simulation)
}

var actionKinds = []actionKind{
	{"take-backup", (*simulation).takeBackup},
	{"replace-operators", (*simulation).replaceOperators},
	{"retire-cheater", (*simulation).retireCheater},
	{"rotate-pool", (*simulation).rotatePool},
	{"exempt-key", (*simulation).exemptKey},
	{"move-node", (*simulation).moveNode},
	{"replace-administrator", (*simulation).replaceAdministrator},
	{"replace-vrf-key", (*simulation).replaceVRFKey},
	{"replace-node-key", (*simulation).replaceNodeKey},
	{"add-and-revoke-observer", (*simulation).addAndRevokeObserver},
	{"add-and-revoke-tenant", (*simulation).addAndRevokeTenant},
	{"rotate-certificate", (*simulation).rotateCertificate},
	{"replace-spending-key", (*simulation).replaceSpendingKey},
	{"cancel-enrollment", (*simulation).enrollAndCancel},
	{"authorize-export", (*simulation).authorizeExport},
	{"close-vault", (*simulation).closeVault},
}

// task is a step of a procedure. The cluster has not converged while one is pending.
type task struct {
	name string
	// lastError is the cause of the latest retry.
	lastError error
}

// scheduleActions enables a random subset of the kinds, as scheduleFaults does.
func (s *simulation) scheduleActions() {
	kinds := drawSubset(s, actionKinds)
	for range s.random.IntN(maxActionCount + 1) {
		s.scheduleAction(s.drawDuration(faultDuration), drawElement(s, kinds))
	}
}

func (s *simulation) scheduleAction(start time.Duration, kind actionKind) {
	s.clock.Schedule(start, func() {
		s.logger.Info("action", "kind", kind.name)
		kind.start(s)
	})
}

// allocateName returns a name that is unique in the run. protocoltest.NewKey derives its key.
func (s *simulation) allocateName(prefix string) string {
	s.nameCount++
	return fmt.Sprint(prefix, "-new-", s.nameCount)
}

// repeatAttempt calls attempt until that calls done with nil, and then calls next, unless that is nil.
// An attempt that does not call done within attemptTimeout has failed.
func (s *simulation) repeatAttempt(name string, attempt func(done func(error)), next func()) {
	pending := &task{name: name}
	s.tasks = append(s.tasks, pending)
	var startAttempt func()
	startAttempt = func() {
		isFinished := false
		done := func(err error) {
			if isFinished {
				return
			}
			isFinished, pending.lastError = true, err
			if err != nil {
				s.clock.Schedule(s.drawDuration(2*pollInterval), startAttempt)
				return
			}
			s.logger.Info("task finished", "name", name)
			s.clock.Schedule(0, func() {
				s.tasks = slices.DeleteFunc(s.tasks, func(other *task) bool { return other == pending })
				if next != nil {
					next()
				}
			})
		}
		s.clock.Schedule(attemptTimeout, func() { done(fmt.Errorf("no response within %v", attemptTimeout)) })
		attempt(done)
	}
	startAttempt()
}

// waitForCondition calls next once checkCondition returns nil.
func (s *simulation) waitForCondition(name string, checkCondition func() error, next func()) {
	s.repeatAttempt(name, func(done func(error)) { done(checkCondition()) }, next)
}

// delayStep calls next after a random delay of at most maxDelay.
func (s *simulation) delayStep(maxDelay time.Duration, next func()) {
	s.repeatAttempt("delay", func(done func(error)) { s.clock.Schedule(s.drawDuration(maxDelay), func() { done(nil) }) },
		next)
}

// callLeader runs call in the loop of a leader whose ledger holds every known entry, or passes an error to done.
func (s *simulation) callLeader(done func(error), call func(*process)) {
	p := s.findLeader().process
	if p == nil {
		done(errNoLeader)
		return
	}
	p.Schedule(0, func() {
		s.monitorReferees()
		if !p.referee.IsLeading() || p.getView().Size < uint64(len(s.history.entries)) {
			done(errNoLeader)
			return
		}
		call(p)
	})
}

// submitFunction is referee.Node.SubmitAdminAction or referee.Node.SubmitTenantRecord.
type submitFunction func(*referee.Node, record.Body, func(uint64, error))

// submitOnce makes one attempt to commit an administrator's record.
func (s *simulation) submitOnce(body record.Body) {
	s.callLeader(func(error) {}, func(leader *process) {
		leader.referee.SubmitAdminAction(body, func(_ uint64, err error) {
			if err == nil {
				leader.releaseOutput(outputRecord, func(*ledger.View, error) {})
			}
		})
	})
}

// commitRecord submits the result of create until a leader acknowledges it, or until create returns nil.
func (s *simulation) commitRecord(
	name string, submit submitFunction, create func(*ledger.View) record.Body, next func(),
) {
	s.repeatAttempt(name, func(done func(error)) {
		s.callLeader(done, func(leader *process) {
			respond := func() { leader.releaseOutput(outputRecord, func(_ *ledger.View, err error) { done(err) }) }
			body := create(leader.getView())
			if body == nil {
				respond()
				return
			}
			submit(leader.referee, body, func(_ uint64, err error) {
				s.logger.Debug("record", "task", name, "error", err)
				if err != nil {
					done(err)
					return
				}
				s.result.Actions++
				respond()
			})
		})
	}, next)
}
