// Package verdicts turns evidence and late headers into verdicts.
package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Start starts the machine of every replica. A follower judges evidence and late headers, and forwards them.
func Start(c *Context) {
	v := &evidenceHandler{Context: c}
	v.judge = dispute.NewJudge(dispute.JudgeConfig{
		Loop: c, Sender: c, Ledger: judgeLedger{c}, Logger: c.Logger,
		SetHold: func(id protocol.SessionID, isHeld bool) {
			c.Publish(machine.SessionHold{SessionID: id, IsHeld: isHeld})
		},
	})
	machine.HandleEvent(c, func(event machine.SessionStarted) { v.judge.StartSession(event.Session) })
	machine.HandleEvent(c, v.handleCommit)
	machine.HandleEvent(c, func(event machine.RunFinished) {
		if !c.IsLeader(c.ReplicaIndex) {
			v.judge.FinishSession(event.SessionID)
		}
	})
	machine.HandleEvent(c, func(request machine.VerdictRequested) {
		v.judge.ProposeVerdict(request.Evidence, request.Culprit, func() { c.Defer(request.Done) })
	})
	machine.HandleEvent(c, func(event machine.EvidenceForwarded) {
		v.judge.HandleEvidence(dispute.EvidenceSource{Accuser: event.Accuser, Worker: event.Worker}, event.Submission)
	})
	machine.HandleEvent(c, func(query *EvidenceAllowanceQuery) {
		query.IsExempt = v.judge.HasEvidenceAllowance(query.Source, query.Submission)
	})
	machine.HandleMessage(c, machine.RoleOperator, v.handleEvidence)
	machine.HandleMessage(c, machine.RoleCoordinator, v.handleEvidence)
	machine.HandleMessage(c, machine.RoleReplica, v.handleEvidence)
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, late *message.LateHeader) {
		v.judge.HandleMessage(from.Key, late)
	})
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, late *message.LateHeader) {
		if c.IsLeader(c.ReplicaIndex) {
			v.judge.HandleForwardedHeader(from.Key, late)
		}
	})
}

type evidenceHandler struct {
	*Context
	judge *dispute.Judge
}

func (v *evidenceHandler) handleEvidence(from machine.Peer, submission *message.EvidenceSubmission) {
	if from.Role == machine.RoleOperator && submission.Evidence.Complaint != nil && v.IsLeader(v.ReplicaIndex) {
		v.RecordMetric(machine.AccusationsMetric, 1)
	}
	v.judge.HandleMessage(from.Key, submission)
}

func (v *evidenceHandler) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession != nil {
			v.judge.FinishSession(result.Session.ID)
		} else if verdict := result.Verdict; verdict != nil {
			v.Logger.Warn("ejected an operator", "operator", v.GetView().GetRegistry().Operators[verdict.Operator].Name,
				"offense", verdict.Offense.String(), "session", verdict.SessionID, "ledger_index", result.Index)
		}
	}
}
