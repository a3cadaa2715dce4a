package signingservice

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxPendingJudgments bounds one peer's evidence that is being judged. It resends the rest.
	maxPendingJudgments = 4
	// evidenceRetryInterval separates a replica's attempts to get one verdict committed.
	evidenceRetryInterval = time.Second
)

// judge keeps valid evidence until its verdict is applied, because the coordinator that found it has no disk.
type judge struct {
	*Context
	pendingCounts map[signature.PublicKey]int
	// isHeld lists the culprits against which the replica holds evidence.
	isHeld map[signature.PublicKey]bool
}

// StartJudge starts a replica's machine for evidence of invalid partial signatures.
func StartJudge(c *Context) {
	j := &judge{c, make(map[signature.PublicKey]int), make(map[signature.PublicKey]bool)}
	machine.HandleMessage(c, machine.RoleCoordinator, j.handleEvidence)
	machine.HandleMessage(c, machine.RoleReplica, j.handleEvidence)
}

func (j *judge) handleEvidence(from machine.Peer, m *message.SigningEvidenceSubmission) {
	switch culprit := m.Evidence.SigningKey; {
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
func (j *judge) checkEvidence(m *message.SigningEvidenceSubmission, done func(isValid bool)) {
	view, command := j.GetView(), j.NewCommand(&record.ConvictSigner{Evidence: m.Evidence})
	var err error
	j.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err != nil {
			j.Logger.Debug("refused evidence", "culprit", m.Evidence.SigningKey, "error", err)
		}
		done(err == nil)
	})
}

// submitEvidence proposes the verdict or sends the leader the evidence, for as long as the verdict is valid.
func (j *judge) submitEvidence(m *message.SigningEvidenceSubmission) {
	retrySubmission := func() {
		j.checkEvidence(m, func(isValid bool) {
			if isValid && !j.GetView().GetRegistry().IsEjected(m.Evidence.SigningKey) {
				j.submitEvidence(m)
			} else {
				delete(j.isHeld, m.Evidence.SigningKey)
			}
		})
	}
	if j.IsLeader(j.ReplicaIndex) {
		j.ProposeRecord(&record.ConvictSigner{Evidence: m.Evidence}, func(error) {})
	} else if leader, isKnown := j.GetLeader(); isKnown {
		j.Send(j.Genesis.Referees[leader].Key, m)
	}
	j.Schedule(evidenceRetryInterval, retrySubmission)
}
