package referee

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// executeEffect performs all I/O of the state machines. Each continuation runs as a step of the router.
func (n *Node) executeEffect(effect machine.Effect) {
	loop, router := n.options.Loop, n.router
	switch effect := effect.(type) {
	case machine.Send:
		if effect.To == n.GetIdentityKey() {
			self := machine.Peer{Key: effect.To, Role: machine.RoleReplica, Index: n.config.ReplicaIndex}
			router.DeliverMessage(self, effect.Message)
		} else {
			n.sender.Send(effect.To, effect.Message)
		}
	case machine.Publish:
		router.DeliverEvent(effect.Event)
	case machine.Resume:
		router.RunStep(effect.Continuation)
	case *machine.StartTimer:
		if effect.Done != nil {
			effect.Running = loop.Schedule(effect.Delay, func() { router.RunStep(effect.Done) })
		}
	case machine.Offload:
		loop.Offload(effect.Work, func() { router.RunStep(effect.Done) })
	case machine.Propose:
		router.DeliverEvent(machine.Proposed{Body: effect.Command.Body})
		n.proposeCommand(effect)
	case machine.RequestReadBarrier:
		n.RequestReadBarrier(func(err error) { router.RunStep(func() { effect.Done(err) }) })
	case machine.RecordMetric:
		n.metrics.RecordValue(effect.Metric, effect.Value)
	case machine.Fail:
		n.handleFailure(effect.Err)
	default:
		panic(fmt.Sprintf("effect %T has no executor", effect))
	}
}

func (n *Node) proposeCommand(proposal machine.Propose) {
	finishProposal := func(untyped any, err error) {
		n.router.RunStep(func() {
			if err != nil {
				proposal.Done(0, convertReplicationError(err))
				return
			}
			result := untyped.(state.Result)
			proposal.Done(result.Index, result.Rejection)
		})
	}
	if err := cmp.Or(n.checkPendingRecovery(proposal.Command.Body), n.checkUpgrade(proposal.Command.Body)); err != nil {
		n.options.Loop.Schedule(0, func() { finishProposal(nil, err) })
	} else if err := n.submitCommand(proposal.Command, finishProposal); err != nil {
		n.options.Loop.Schedule(0, func() { finishProposal(nil, err) })
	} else if isClientRecord(proposal.Command.Body) && n.isExpediting() {
		n.replica.FlushProposals()
	}
}

// submitCommand omits the record of a key from the messages to the followers that have signed it.
func (n *Node) submitCommand(command *state.Command, done func(any, error)) error {
	n.commandBuffer = wire.Append(n.commandBuffer[:0], command)
	var short replication.Abbreviation
	if issue, isIssue := command.Body.(*record.Issue); isIssue {
		short.Command, short.Checksum = state.AbbreviateIssue(command, issue, n.commandBuffer)
		for _, approval := range issue.Verifications {
			short.Holders = append(short.Holders, getReplicaID(int(approval.Signer)))
		}
	}
	return n.replica.ProposeAbbreviated(n.commandBuffer, short, done)
}

func (n *Node) expandCommand(prefix, abbreviated []byte, checksum uint32) []byte {
	return state.ExpandIssue(prefix, abbreviated, checksum, n.signedRecords.TakeRecord)
}

func convertReplicationError(err error) error {
	switch {
	case errors.Is(err, replication.ErrNotLeader), errors.Is(err, replication.ErrLeadershipLost):
		return refusal.ErrNotLeader
	case errors.Is(err, replication.ErrUnavailable):
		return refusal.New(refusal.NoQuorum, "%v", err)
	case errors.Is(err, replication.ErrCommandFailed):
		return fmt.Errorf("%w: %w", ledger.ErrRow, err)
	case errors.Is(err, replication.ErrOverloaded):
		return refusal.NewWithDelay(refusal.Overloaded, refusal.MinRetryDelay, "%v", err)
	}
	return err
}
