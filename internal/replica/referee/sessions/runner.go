package sessions

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

var (
	disputesMetric       = machine.NewMetric("referee_disputes_total", "Disputes that this replica has run.")
	justificationsMetric = machine.NewMetric("referee_justifications_total", "Verified justifications.")
)

// disputeAborted reports that this replica's runner has ended a dispute without a key.
type disputeAborted struct {
	session *protocol.Session
	abort   dispute.Abort
}

// disputeStarted reports that this replica's runner has started a dispute.
type disputeStarted struct{ hasUnresponsiveMember bool }

// StartRunner starts the machine by which every replica runs disputes.
func StartRunner(c *Context) {
	var runner *dispute.Runner
	runner = dispute.NewRunner(dispute.RunnerConfig{
		Genesis: c.Genesis, Loop: c, Sender: c, Verifier: keyVerifier{c}, Logger: c.Logger,
		GetLeader: c.GetLeader, IsBusy: c.IsBusy, ReplicaIndex: c.ReplicaIndex, ApproveRunner: c.approveRunner,
		GetAuthority: func() *protocol.Authority { return c.GetView().GetAuthority() },
		IsConnected:  c.IsConnected, GetRoundTrip: c.GetRoundTrip,
		IsEjected: func(operator signature.PublicKey) bool { return c.GetView().GetRegistry().IsEjected(operator) },
		OnStart: func(session *protocol.Session) {
			c.Publish(machine.SessionStarted{Session: session})
			c.Publish(disputeStarted{runner.HasUnresponsiveMember(session)})
		},
		OnFinish: func(id protocol.SessionID) { c.Publish(machine.DisputeFinished{SessionID: id}) },
		ReportEvidence: func(evidence *protocol.Evidence, culprit signature.PublicKey, done func()) {
			c.Publish(machine.VerdictRequested{Evidence: evidence, Culprit: culprit, Done: done})
		},
		ReportAbort: func(session *protocol.Session, abort dispute.Abort) { c.Publish(disputeAborted{session, abort}) },
		ReportUnchecked: func(id protocol.SessionID, dealings []dispute.UncheckedDealing) {
			c.Publish(machine.DealingsUnchecked{SessionID: id, Dealings: dealings})
		},
	})
	routeMessage[*message.DisputeAssignment](c, machine.RoleReplica, runner.HandleMessage)
	routeMessage[*message.RunnerApprovalRequest](c, machine.RoleReplica, runner.HandleMessage)
	routeMessage[*message.RunnerApprovalResponse](c, machine.RoleReplica, runner.HandleMessage)
	routeMessage[*message.AnswerNotice](c, machine.RoleReplica, runner.HandleMessage)
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, response *message.DealResponse) {
		if !runner.HasDispute(response.SessionID) {
			c.Publish(machine.LateDealingReceived{From: from, Response: response})
		}
		runner.HandleMessage(from.Key, response)
	})
	routeMessage[*message.AcknowledgementSubmission](c, machine.RoleOperator, runner.HandleMessage)
	routeMessage[*message.DealingRejection](c, machine.RoleOperator, runner.HandleMessage)
	routeMessage[*message.JustificationSubmission](c, machine.RoleOperator, runner.HandleMessage)
	machine.HandleEvent(c, func(peer machine.Connected) { runner.HandleConnect(peer.Key) })
	machine.HandleEvent(c, func(event machine.SessionHold) { runner.SetHold(event.SessionID, event.IsHeld) })
	// A leader announces its term in the step in which it resumes the open sessions.
	var announcedTerm uint64
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, announcement *message.LeaderAnnouncement) {
		if c.IsLeader(from.Index) && announcement.Term != announcedTerm {
			announcedTerm = announcement.Term
			runner.HandleLeaderChange()
		}
	})
	machine.HandleEvent(c, func(machine.TermStarted) { c.Schedule(0, runner.HandleLeaderChange) })
	machine.HandleEvent(c, func(event machine.Committed) {
		for index := range event.Results {
			applyResult(runner, c.GetView().GetRegistry(), &event.Results[index])
		}
	})
	machine.HandleEvent(c, func(query *machine.MetricsQuery) {
		statistics := runner.GetStatistics()
		query.Values.RecordValue(disputesMetric, statistics.Disputes)
		query.Values.RecordValue(machine.AccusationsMetric, statistics.Accusations)
		query.Values.RecordValue(justificationsMetric, statistics.Justifications)
	})
}

func (c *Context) approveRunner(context protocol.Digest, runner int) protocol.Approval {
	return protocol.Approval{Signer: uint8(c.ReplicaIndex),
		Signature: c.SigningKey.Sign(protocol.ComputeRunnerDigest(context, runner))}
}

func routeMessage[M message.Message](
	c *Context, role machine.Role, handle func(signature.PublicKey, message.Message),
) {
	machine.HandleMessage(c, role, func(from machine.Peer, received M) { handle(from.Key, received) })
}

func applyResult(runner *dispute.Runner, registry *state.Registry, result *state.Result) {
	if result.Verdict != nil {
		runner.HandleEjection(registry.Operators[result.Verdict.Operator].SigningKey)
	}
	closed := result.ClosedSession
	if closed == nil {
		return
	}
	runner.FinishSession(result.Session.ID)
	issue, isIssue := result.Command.Body.(*record.Issue)
	if !isIssue {
		return
	}
	// The record's signatures show who has answered, whichever node collected them.
	members := protocol.NewIndexRange(len(closed.Members))
	if disputed := issue.Key.Dispute; disputed != nil {
		members = 0
		for _, acknowledgement := range disputed.Acknowledgements {
			members.Add(acknowledgement.Member)
		}
	}
	for index, member := range closed.Members {
		if members.Contains(protocol.Index(index + 1)) {
			runner.RecordAnswer(registry.Operators[member.Operator].SigningKey)
		}
	}
}
