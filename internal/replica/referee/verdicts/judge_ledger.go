package verdicts

import (
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// forwardInterval is how long a follower waits for a verdict before it sends the leader the evidence again.
const forwardInterval = 50 * time.Millisecond

// judgeLedger implements dispute.JudgeLedger.
type judgeLedger struct{ *Context }

func (j judgeLedger) IsEjected(key signature.PublicKey) bool {
	return j.GetView().GetRegistry().IsEjected(key)
}

func (j judgeLedger) FindHeader(id protocol.SessionID, dealer protocol.Index) (*protocol.Descriptor, *protocol.Header) {
	descriptor, header, err := findHeader(j.GetView(), id, dealer)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		j.ReportFailure(err)
		return nil, nil
	}
	return descriptor, header
}

func findHeader(
	view Ledger, id protocol.SessionID, dealer protocol.Index,
) (*protocol.Descriptor, *protocol.Header, error) {
	session, err := view.FindSession(id)
	if err != nil || session.State == state.SessionOpen {
		return nil, nil, err
	}
	descriptor, err := view.GetDescriptor(session)
	if err != nil {
		return nil, nil, err
	}
	header, err := view.FindHeader(session, dealer)
	return descriptor, header, err
}

func (j judgeLedger) IsSessionObsolete(id protocol.SessionID) bool {
	isObsolete, err := j.GetView().IsSessionObsolete(id)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		j.ReportFailure(err)
	}
	return isObsolete
}

func (j judgeLedger) ProposeVerdict(evidence *protocol.Evidence, done func(error)) {
	command := j.NewCommand(&record.Convict{Evidence: *evidence})
	if !j.IsLeader(j.ReplicaIndex) {
		j.forwardEvidence(evidence, command, done)
		return
	}
	// The check keeps self-incriminating evidence of keys that were never admitted out of the Raft log.
	j.CheckAndPropose(command, func(_ uint64, err error) {
		if _, isRejected := errors.AsType[*state.Rejection](err); err != nil && !isRejected {
			err = fmt.Errorf("%w: %w", dispute.ErrProposalNotDecided, err)
		}
		done(err)
	})
}

// forwardEvidence stands in for a follower's proposal of command. Only its own ledger tells it the result.
func (j judgeLedger) forwardEvidence(evidence *protocol.Evidence, command *state.Command, done func(error)) {
	view := j.GetView()
	var verdict protocol.Verdict
	var err error
	j.Offload(func() {
		if err = view.CheckCommand(command); err == nil {
			verdict, err = evidence.Judge()
		}
	}, func() {
		if err != nil {
			done(err)
			return
		}
		culprit := verdict.Culprit.SigningKey
		if leader, isKnown := j.GetLeader(); isKnown {
			j.Send(j.Genesis.Referees[leader].Key, &message.EvidenceSubmission{Culprit: culprit, Evidence: *evidence})
		}
		j.Schedule(forwardInterval, func() {
			if !j.IsEjected(culprit) {
				err = dispute.ErrProposalNotDecided
			}
			done(err)
		})
	})
}

func (j judgeLedger) ProposeLateHeader(session *protocol.Session, header protocol.Header, done func(error)) {
	if j.IsLeader(j.ReplicaIndex) {
		j.ProposeRecord(&record.LateHeader{SessionID: session.SessionID, Header: header}, done)
		return
	}
	if leader, isKnown := j.GetLeader(); isKnown {
		j.Send(j.Genesis.Referees[leader].Key, &message.LateHeader{SessionID: session.SessionID, Header: header})
	}
	// The member's next attempt finds the result in this follower's ledger.
	j.Schedule(forwardInterval, func() { done(dispute.ErrProposalNotDecided) })
}
