package dispute

import (
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// justificationBatchSize balances the saving of a batch against the use of several cores (journal/dispute-cost.md).
	justificationBatchSize = 7
	// maxBatchDelay is how long a justification waits for others.
	maxBatchDelay = 50 * time.Millisecond
)

// addJustification verifies at most one justification per dealer. One for other recipients is stale, and ignored.
func (d *dispute) addJustification(from signature.PublicKey, justification *protocol.Justification) {
	s, receipt := d.session, &justification.Receipt
	if receipt.Dealer == 0 || receipt.Dealer != protocol.FindIndex(s.GetDealers(), from) {
		return
	}
	state := &d.dealers[receipt.Dealer-1]
	if state.stage != stageRequested || state.recipients&^receipt.Recipients != 0 {
		return
	}
	state.stage = stageAnswered
	d.arbiter.statistics.Justifications++
	if len(d.unverified) == 0 {
		d.batchStartTime = d.arbiter.config.Loop.Now()
	}
	d.unverified = append(d.unverified, &protocol.JustificationCheck{Dealing: state.dealing, Justification: justification})
	d.evaluateRounds()
}

// verifyDueJustifications starts to verify the batch once it is full, has timed out, or can grow no further.
func (d *dispute) verifyDueJustifications() {
	checks := d.unverified
	isAwaited := func(state dealerState) bool { return state.stage == stageRequested }
	if len(checks) == 0 || len(checks) < justificationBatchSize && slices.ContainsFunc(d.dealers, isAwaited) &&
		d.now < d.batchStartTime+maxBatchDelay {
		return
	}
	d.unverified = nil
	d.offloadVerification(func() { d.session.VerifyJustifications(checks) }, func() {
		for _, check := range checks {
			d.recordJustification(check)
		}
	})
}

func (d *dispute) recordJustification(check *protocol.JustificationCheck) {
	if receipt := check.Justification.Receipt; check.Err == nil {
		d.dealers[receipt.Dealer-1].stage = stageJustified
		d.dealers[receipt.Dealer-1].justification = &protocol.JustifiedDealing{Dealing: check.Dealing, Receipt: receipt,
			Ciphertext: check.Ciphertext}
	} else if errors.Is(check.Err, protocol.ErrInvalidJustification) {
		evidence := d.session.NewDealingEvidence(check.Dealing.Dealing)
		evidence.Justification = check.Justification
		d.arbiter.convictDealer(d.session, evidence)
	}
}
