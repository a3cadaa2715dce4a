package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// drawRetiredOperators sometimes returns the cheaters, which the last resort then retires.
func (s *simulation) drawRetiredOperators() (names []string) {
	if s.drawBool(0.3) {
		for _, n := range s.operators[:len(s.genesis.Operators)] {
			if n.isCheater {
				n.isRetiring, names = true, append(names, n.name)
			}
		}
	}
	return names
}

// acceptLoss forgets what the run has observed beyond view, from which the last resort continues in restartTerm.
func (s *simulation) acceptLoss(view *ledger.View, restartTerm uint64) {
	s.result.LastResorts++
	s.abandonOutputs(view)
	for _, branch := range append(slices.Clone(s.branches), s.history.view) {
		s.markUnsettledKeys(branch)
	}
	s.backups.archive = nil
	if latest := s.backups.latestRecorded; latest != nil && !hasPrefix(view, latest.size, latest.root) {
		s.abortRun(fmt.Errorf("the last resort lacks the recorded backup of %d entries", latest.size))
	}
	s.resetAfterLoss()
	clear(s.rotatedEpochs)
	for _, t := range s.tenants {
		t.hasUnacceptedLoss = true
	}
	s.signingHistory.markRunsBeforeLoss(restartTerm)
	s.requestLostVaults(view)
}

// repairLoss runs the steps that follow the last resort: owners reset their operators, administrators repeat their
// changes of lost, and tenants replace revoked keys and accept the loss.
func (s *simulation) repairLoss(lost *ledger.View) {
	s.resetOperators(s.clock.Now() + convergenceTimeout)
	for _, t := range s.tenants {
		for _, vault := range listVaults(s.history.view, t.name) { // No holder may sign before the tenant accepts the loss.
			if !s.isKeyClosed(vault) {
				s.startSignature(vault.Owner)
			}
		}
	}
	var retirements []record.Retire
	for index := s.countMatchingOutputs(lost, lost.Size); index < lost.Size; index++ {
		body := protocoltest.Require(lost.GetRecord(index)).Body
		s.repeatChange(body)
		if signed, isAction := body.(*record.SignedAction); isAction {
			retirements = append(retirements, record.ListRetirements(signed.Action)...)
		}
	}
	for _, retirement := range retirements {
		s.retryRetirement(&retirement)
	}
	s.advanceBy(s.drawDuration(2 * time.Second))
	s.backups.areStopped = false
	s.runTask("a backup holds the recovery", s.takeBackupBefore)
	for _, t := range s.tenants {
		if active := getEnrollment(s.history.view, t).Active; active != nil && t.findSpendingKey(active) == nil {
			s.runTask("the revoked key is replaced", func(done func()) { s.enrollSpendingKey(t, true, done) })
		}
		s.runTask("the tenant resumes", func(done func()) { s.resumeTenant(t, done) })
	}
}

// runTask calls start, and advances the clock until that calls done.
func (s *simulation) runTask(description string, start func(done func())) {
	isFinished, taskCount := false, len(s.tasks)
	start(func() { isFinished = true })
	started := s.tasks[taskCount:][0]
	s.waitUntil(description, func() error {
		if !isFinished {
			return fmt.Errorf("the task %q is pending: %w", started.name, started.lastError)
		}
		return nil
	})
}

// repeatChange submits the administrators' record again, if it is one, until the ledger accepts or rejects it.
func (s *simulation) repeatChange(body record.Body) {
	var create func(*ledger.View) record.Body
	switch body := body.(type) {
	case *record.Admit:
		create = func(view *ledger.View) record.Body { return s.signAdmission(view, body.Admission.Name) }
	case *record.SignedAction:
		switch body.Action.(type) {
		case *record.ChangeAuthority, *record.RecoverLedger, *record.ResumeTenant, *record.ExemptBranchKeys:
			return
		}
		nonce := s.random.Uint64()
		create = func(view *ledger.View) record.Body { return signAction(view.GetAuthority(), nonce, body.Action) }
	default:
		return
	}
	submit := func(leader *referee.Node, body record.Body, done func(uint64, error)) {
		leader.SubmitAdminAction(body, func(index uint64, err error) {
			if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.Rejected {
				s.logger.Info("repeated change rejected", "error", err)
				err = nil
			}
			done(index, err)
		})
	}
	s.runTask("the change is repeated", func(done func()) { s.commitRecord("repeat a change", submit, create, done) })
}

// retryRetirement submits retirement until its operator is no longer active. The ledger rejects it while the
// replacement, whose admission was also repeated, has not registered an epoch.
func (s *simulation) retryRetirement(retirement *record.Retire) {
	isActive := func(view *ledger.View) bool {
		operator := view.Registry.FindOperatorByName(retirement.Operator)
		return operator != nil && operator.Status == state.StatusActive
	}
	if !isActive(s.history.view) {
		return
	}
	nonce := s.random.Uint64()
	s.runTask("the retirement is repeated", func(done func()) {
		s.commitRecord("retry a retirement", (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
			if !isActive(view) {
				return nil
			}
			return signAction(view.GetAuthority(), nonce, retirement)
		}, done)
	})
}

func (s *simulation) resumeTenant(t *tenant, next func()) {
	submit := func(leader *referee.Node, body record.Body, done func(uint64, error)) {
		if _, isAction := body.(*record.SignedAction); isAction {
			leader.SubmitAdminAction(body, done)
		} else {
			leader.SubmitTenantRecord(body, done)
		}
	}
	s.commitRecord("resume "+t.name, submit, func(view *ledger.View) record.Body {
		t.hasUnacceptedLoss = false
		if protocoltest.Require(view.FindSuspension(t.name)) == nil {
			return nil
		}
		return ledgertest.NewResumption(view, t.name)
	}, next)
}

// resetOperators has the owner of each operator run `keyforge operator reset` once its status asks for that, until the
// time end.
func (s *simulation) resetOperators(end time.Duration) {
	for _, n := range s.operators {
		p := n.process
		if p == nil || !p.operator.GetStatus().NeedsReset {
			continue
		}
		n.markImpaired(s.clock.Now() + time.Second)
		if s.drawBool(0.3) {
			p.Schedule(0, func() { s.logger.Info("reset", "node", n.name, "error", p.operator.ResetCheckpoint()) })
		}
	}
	if s.clock.Now() < end {
		s.clock.Schedule(time.Second, func() { s.resetOperators(end) })
	}
}

// isKeyLost reports whether the last resort has left the vault without a key.
func (s *simulation) isKeyLost(owner log.Owner) bool {
	_, err := readPublicKey(s.history.view, owner, 0)
	return err != nil && s.result.LastResorts > 0
}

// isKeyClosed reports whether any branch of the ledger has closed the vault, after which its holders delete their
// shares.
func (s *simulation) isKeyClosed(vault *state.Vault) bool {
	key := protocoltest.Require(s.history.view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex))
	return vault.Closing.State == state.VaultClosed || s.closedKeys[string(key.PublicKey)]
}
