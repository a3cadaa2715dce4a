package operator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// referralDelay is how long the stream asks the replica itself after a referral, and relayRetryDelay after a worker
	// has timed out or has sent an invalid batch.
	referralDelay   = time.Second
	relayRetryDelay = 30 * time.Second
)

// streamRelay is the part of an outcomeStream that asks a worker in place of its replica. Nothing that a worker sends
// counts against the replica, except for an omission that the audit finds.
type streamRelay struct {
	// relay is the worker that has the current request, or zero.
	relay        signature.PublicKey
	relayRetryAt time.Duration
}

// findRelay returns the worker that serves the stream in place of its replica, or zero.
func (s *outcomeStream) findRelay() signature.PublicKey {
	if s.node.loop.Now() < s.relayRetryAt || s.failureCount > 0 || s.checkReplica(s.replica) != nil {
		return signature.PublicKey{}
	}
	worker, _ := s.node.findWorker(s.replica, message.DutyFanOut)
	return worker
}

func (s *outcomeStream) usesRelay() bool { return s.relay != signature.PublicKey{} }

// leaveRelay repeats the request to the replica itself, and asks no worker for delay.
func (s *outcomeStream) leaveRelay(delay time.Duration) {
	s.relayRetryAt = s.node.loop.Now() + delay
	s.sendRequest()
}

func (s *outcomeStream) isAwaitingRelay() bool {
	return s.usesRelay() && s.request != nil && !s.isProcessing
}

// handleRelayChange must follow each change of the workers' duties or links.
func (s *outcomeStream) handleRelayChange() {
	if s.isAwaitingRelay() && s.findRelay() != s.relay {
		s.sendRequest()
	}
}

func (s *outcomeStream) handleReferral(worker signature.PublicKey, referral *message.OutcomeReferral) {
	if s.isAwaitingRelay() && worker == s.relay && referral.OutcomeRequest == *s.request {
		s.leaveRelay(referralDelay)
	}
}

// handleRelayedBatch leaves a conflicting checkpoint to the replica, since a worker may have missed a recovery.
func (s *outcomeStream) handleRelayedBatch(worker signature.PublicKey, batch *message.CertifiedOutcomeBatch) {
	if !s.isAwaitingRelay() || worker != s.relay || batch.Request != *s.request {
		return
	}
	pin := s.getPin()
	checkpoint, err := s.node.verifyCheckpoint(&batch.Checkpoint)
	if err == nil {
		err = pin.verifyExtension(checkpoint, batch)
	}
	if err != nil {
		s.refuseRelayedBatch(err)
		return
	}
	s.processBatch(batch)
}

func (s *outcomeStream) refuseRelayedBatch(cause error) {
	s.node.logger.Warn("refused the outcomes of a worker", "replica", s.node.options.Genesis.Referees[s.replica].Name,
		"error", cause)
	s.leaveRelay(relayRetryDelay)
}
