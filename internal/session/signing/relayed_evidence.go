package signing

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// relayedEvidenceDelay precedes the verification of a coordinator's evidence. The verdict usually arrives first.
	relayedEvidenceDelay = 3 * time.Second
	// maxRelayedEvidenceCount limits the unverified evidence of one coordinator.
	maxRelayedEvidenceCount = 64
	// relayedEvidenceCost is charged to that coordinator for each verification.
	relayedEvidenceCost = 25 * time.Millisecond
)

// handleRelayedEvidence submits a coordinator's evidence in its place, unless the verdict arrives. Only evidence
// against an operator counts, because a coordinator can convict any number of its own keys.
func (s *Signer) handleRelayedEvidence(coordinator signature.PublicKey, submission message.SignerAccusation) {
	runs, culprit, proof := s.runsByCoordinator[coordinator], submission.GetAccusedKey(),
		submission.BuildConviction().GetProof()
	if clusterID, _ := proof.GetSession(); clusterID != s.accuser.genesis.ClusterID || !s.config.IsOperator(culprit) ||
		runs.relayedEvidenceCount == maxRelayedEvidenceCount {
		return
	}
	runs.relayedEvidenceCount++
	var verifyEvidence func()
	verifyEvidence = func() {
		switch now := s.config.Loop.Now(); {
		case s.config.IsEjected(culprit) || s.accuser.accusations[culprit] != nil:
			runs.relayedEvidenceCount--
		case !s.workMeter.HasCredit(coordinator, now):
			s.config.Loop.Schedule(relayedEvidenceDelay, verifyEvidence)
		default:
			s.workMeter.ChargeWork(coordinator, relayedEvidenceCost, now)
			var err error
			s.config.Loop.Offload(func() { _, err = proof.Judge() }, func() {
				if runs.relayedEvidenceCount--; err != nil {
					s.logIgnoredMessage(coordinator, err)
				} else {
					s.accuser.reportEvidence(submission, nil)
				}
			})
		}
	}
	s.config.Loop.Schedule(relayedEvidenceDelay, verifyEvidence)
}

// RestoreAccusation takes what an earlier process has passed to SignerConfig.StoreAccusation.
func (s *Signer) RestoreAccusation(submission message.SignerAccusation) {
	s.config.Loop.Schedule(0, func() { s.accuser.reportEvidence(submission, nil) })
}
