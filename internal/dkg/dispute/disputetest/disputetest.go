// Package disputetest joins an arbiter and a judge without a replica, for tests.
package disputetest

import (
	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Leader is the session logic of a referee leader. It implements message.Handler.
type Leader struct {
	*dispute.Arbiter
	*dispute.Judge
}

// NewLeader sets config.ReportEvidence and config.Verifier. config.Ledger must also implement dispute.JudgeLedger.
func NewLeader(config dispute.ArbiterConfig, vrfKey *signature.PrivateKey) *Leader {
	l := new(Leader)
	l.Judge = dispute.NewJudge(dispute.JudgeConfig{
		Loop: config.Loop, Sender: config.Sender, Ledger: config.Ledger.(dispute.JudgeLedger), Logger: config.Logger,
		HoldSession:    func(id protocol.SessionID) { l.HoldSession(id) },
		ReleaseSession: func(id protocol.SessionID) { l.ReleaseSession(id) },
	})
	config.ReportEvidence, config.Verifier = l.ProposeVerdict, localVerifier{config.Loop, vrfKey}
	l.Arbiter = dispute.NewArbiter(config)
	return l
}

// StartSession starts the session in the arbiter and the judge.
func (l *Leader) StartSession(signed *protocol.SignedDescriptor, allowRedraw bool) error {
	session, err := dkg.NewSignedSession(signed)
	if err == nil {
		l.Judge.StartSession(session.Session)
		l.Arbiter.StartSession(session, allowRedraw)
	}
	return err
}

// FinishSession finishes the session in the arbiter and the judge.
func (l *Leader) FinishSession(id protocol.SessionID) {
	l.Arbiter.FinishSession(id)
	l.Judge.FinishSession(id)
}

// HandleMessage implements message.Handler.
func (l *Leader) HandleMessage(from signature.PublicKey, received message.Message) {
	l.Arbiter.HandleMessage(from, received)
	l.Judge.HandleMessage(from, received)
}

// Close ends the leader's term.
func (l *Leader) Close() {
	l.Arbiter.Close()
	l.Judge.Close()
}

// AnswerQuery returns the answer of any other replica to a member's message, or nil.
func (l *Leader) AnswerQuery(received message.Message) message.Message {
	if query, isQuery := received.(*message.SessionQuery); isQuery {
		if _, isOpen := l.GetSessionStatus(query.SessionID); isOpen {
			return &message.SessionConfirmation{SessionQuery: *query}
		}
	}
	return nil
}

// localVerifier implements dispute.KeyVerifier without a second replica.
type localVerifier struct {
	loop   eventloop.Loop
	vrfKey *signature.PrivateKey
}

func (localVerifier) PrepareCertificate(*protocol.Session, signature.PublicKey) {}

func (localVerifier) PrepareKey(*protocol.Session, *protocol.KeyDraft, *protocol.DisputeInputs) {}

func (v localVerifier) VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
	done func(*protocol.VerifiedKey, error),
) {
	var key *protocol.VerifiedKey
	var err error
	v.loop.Offload(func() { key, err = session.BuildKey(draft, inputs, v.vrfKey) }, func() { done(key, err) })
}
