package signingservice

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// maxPendingJudgments bounds one peer's evidence that is being judged. It resends the rest.
	maxPendingJudgments = 4
	// evidenceRetryInterval separates a replica's attempts to get one verdict committed.
	evidenceRetryInterval = time.Second
)

// judge keeps valid evidence until its verdict is applied, because a coordinator keeps it only in memory.
type judge struct {
	*Context
	pendingCounts map[signature.PublicKey]int
	// isHeld lists the culprits against which the replica holds evidence.
	isHeld map[signature.PublicKey]bool
}

// StartJudge starts a replica's machine for evidence against signers.
func StartJudge(c *Context) {
	j := &judge{c, make(map[signature.PublicKey]int), make(map[signature.PublicKey]bool)}
	handleFROSTEvidence := func(from machine.Peer, m *message.SigningEvidenceSubmission) { j.handleEvidence(from, m) }
	handleECDSAEvidence := func(from machine.Peer, m *message.ECDSAEvidenceSubmission) { j.handleEvidence(from, m) }
	for _, role := range []machine.Role{machine.RoleCoordinator, machine.RoleReplica, machine.RoleOperator} {
		machine.HandleMessage(c, role, handleFROSTEvidence)
		machine.HandleMessage(c, role, handleECDSAEvidence)
	}
}

func (j *judge) handleEvidence(from machine.Peer, m message.SignerAccusation) {
	switch culprit := m.GetAccusedKey(); {
	case j.GetView().GetRegistry().IsEjected(culprit):
		if from.Role == machine.RoleCoordinator {
			j.Send(from.Key, &message.EvidenceSettled{Culprit: culprit})
		}
	case !j.isHeld[culprit] && j.pendingCounts[from.Key] < maxPendingJudgments:
		j.pendingCounts[from.Key]++
		j.checkEvidence(m, func(isValid bool) {
			j.pendingCounts[from.Key]--
			if isValid && !j.isHeld[culprit] {
				j.isHeld[culprit] = true
				j.submitEvidence(m)
			}
		})
	}
}

// checkEvidence tells done whether the ledger would accept the verdict now.
func (j *judge) checkEvidence(m message.SignerAccusation, done func(isValid bool)) {
	view, command := j.GetView(), j.NewCommand(m.BuildConviction())
	var err error
	j.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err != nil {
			j.Logger.Debug("refused evidence", "culprit", m.GetAccusedKey(), "error", err)
		}
		done(err == nil)
	})
}

// submitEvidence proposes the verdict or sends the leader the evidence, for as long as the verdict is valid.
func (j *judge) submitEvidence(m message.SignerAccusation) {
	retrySubmission := func() {
		j.checkEvidence(m, func(isValid bool) {
			if isValid && !j.GetView().GetRegistry().IsEjected(m.GetAccusedKey()) {
				j.submitEvidence(m)
			} else {
				delete(j.isHeld, m.GetAccusedKey())
			}
		})
	}
	if j.IsLeader(j.ReplicaIndex) {
		j.ProposeRecord(m.BuildConviction(), func(error) {})
	} else if leader, isKnown := j.GetLeader(); isKnown {
		j.Send(j.Genesis.Referees[leader].Key, m)
	}
	j.Schedule(evidenceRetryInterval, retrySubmission)
}
